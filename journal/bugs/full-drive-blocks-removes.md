# One full file system stopped every Remove of a shard

**How it showed.** From a shard's 4,352nd Remove on, 30 of 30 failed, of keys that had never existed. No release had this bug.

**Found by** a tester of [the fix for Removes](removed-returns-for-good.md), which caused it.

**Cause.** Each batch then carried a new horizon, and a node answered only once its catalogues had taken that.

**Fix.** A node whose drive takes no write answers all the same, and says so. The Removes are confirmed, and the horizon stays where it is.
The same goes for an old key that such a drive cannot withdraw, and that is in the batch only to be forgotten. A second tester found that case, and a third
that the node then still waited for its other drive.

**Test.** `tests/bugs/full_drive_blocks_removes.py`, `full_drive_one_key_blocks.py` and `two_drives_one_key_blocks.py`.

**Cost.** The shard remembers more Removes meanwhile. If the drive stays full for 20,000 more, they fail until it has room.
