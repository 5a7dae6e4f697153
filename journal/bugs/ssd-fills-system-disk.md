# An SSD's folder took all but 2% of the system's disk

The chart's default is 2 TB in `/var/lib/kvtarn`, and the kubelet evicts pods from a machine whose disk is that full. A space after a comma in `dir` did the same,
since it made the second folder a relative one.

**Cause.** A node whose `--ssd` did not fit took all but the catalogue's room.

**Fix.** A size that does not fit now leaves a sixth of the room. One that fits is honoured, and files that exist do not shrink for this. Spaces around a folder's name are dropped.

**Test.** `tests/cluster/test_file_systems.py`.

**Cost.** A new drive of its own with too large an `--ssd` is 83% used, not 98%, until the setting is corrected.
