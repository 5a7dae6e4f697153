# A drive at its quota was given up as failed

**How it showed.** Another program used up a btrfs quota. After 7 s the drive had failed, and its 80 objects missed, though all could be read.

**Found by** a tester of the data path and the storage node.

**Cause.** SQLite reports `EDQUOT` as an I/O error, and eight of those fail a drive.

**Fix.** An I/O error of the catalogue counts as a full disk if the system's error was `EDQUOT` or `ENOSPC`.

**Test.** `tests/bugs/disk_quota_fails_drive.py`.
