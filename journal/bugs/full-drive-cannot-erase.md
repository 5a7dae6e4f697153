# A full drive could erase nothing

**How it showed.** On a full file system a drain never ended, and a Clear left 38,600 replicas, after which the SSD took nothing new. With 400,000 rows, the node kept going absent.
The node's own catalogue can fill the file system.

**Found by** a tester of the data path and the storage node.

**Cause.** An erasure needs room in SQLite's log, and none was kept. Every failed erasure was tried again each second, in one turn.

**Fix.** The log has 2 MiB allocated beyond its end, also while the node is stopped. No row is added until the database has the blocks for it, so the log can always be emptied.
A commit that finds no room empties the log and tries again, and erases in parts that fit. Failed erasures are repeated 4,096 at a time.
A spare file to delete in need would not do: whoever filled the disk would take that room too.

**Test.** `tests/bugs/catalogue_fills_drive.py`, `full_drive_never_drains.py` and `clear_stalls_full_drive.py`.

**Cost.** 2 MiB a drive, and a query and at times an `fallocate` for each commit. A drive that is full when this release first opens it has no reserve.
A file system that copies on write may not honour it. A catalogue that has filled its file system still takes no more rows until some are erased.
