# A drive that did not answer kept its node from starting

**How it showed.** The node logged nothing for 45 s, and none of 60 objects could be read, though 48 were in its memory or on a sound drive.

**Found by** a tester of the data path and the storage node.

**Cause.** The main thread resolved and locked each folder, with no time limit.

**Fix.** Other threads do that. A drive that has not answered in 30 s counts as failed.

**Test.** `tests/bugs/hung_drive_blocks_start.py`.

**Cost.** Such a start takes half a minute.
