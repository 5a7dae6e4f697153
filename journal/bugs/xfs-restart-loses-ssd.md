# On XFS, a restarted node lost its SSD

A node that donated over half of an XFS drive counted it as failed at every start but the first.

**Cause.** Each start called `fallocate` on the whole of each segment. XFS wants free space for the range, even if it is allocated already.

**Fix.** A node allocates only what a file lacks, and a lack of space does not fail the drive. The catalogue's log stays in place at a stop, since a
full XFS could not create it again. See [stored formats](../stored-formats.md#file-systems).

**Test.** `tests/cluster/test_file_systems.py`, on ext4, XFS and btrfs.

**Cost.** None known. Not measured.
