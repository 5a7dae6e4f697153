# Cleared objects stayed in the drives' files

**How it showed.** A minute and a restart after `kvtarn clear`, the bytes of every object that had been on SSD could still be found in the segments.

**Cause.** Freeing a replica deleted only its row.

**Fix.** [Nodes wipe their free space](../erasure.md).

**Tests.** `tests/cluster/test_erasure.py`, and `test_removed_objects_are_erased_from_a_full_drive`.
