# A hung drive held up the rest of its node

**How it showed.** A drive was frozen, and a namespace was cleared. Six seconds later memory was still full of cleared objects, and 16 of 32 Puts failed.
And a node with one frozen and one sound drive took no more small objects once its memory was full.

**Found by** a tester of the fixes, who ran the first and read the second from the code.

**Cause.** In both, work that waited for one drive filled a limit that the whole node shares. A FREE was answered only after the erasure, so it kept its place in the leader's window.
A demotion kept its place among the 256 proposals.

**Fix.** If a drive takes no writes, or has kept an operation waiting for 250 ms, the node answers LINGERING. The replica stays condemned and gives up its place.
The leader asks again about one such replica for each node and shard, and about the rest once that one has gone. Demotions to a drive that is held up no longer count as proposals.

**Options that lost.** To answer MISSING would let a restart bring the replica back. To repeat every such FREE would send millions of them again and again while a large drive is emptied.

**Tests.** `tests/bugs/hung_drive_blocks_frees.py`, `hung_drive_takes_proposals.py`, and `ThoseThatLingerTakeNoPlaceAndOneIsAskedAboutForAll`.

**Cost.** A new value in the protocol. If two of a node's drives are ill, the tombstones of the first to recover may stay until the other recovers or fails.
