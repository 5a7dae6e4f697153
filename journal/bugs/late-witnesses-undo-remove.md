# Witnesses that took over 12 s did not stop a Remove from being undone

**Found by** a review of the known limits. etcd's disks went back to older copies. Most nodes knew, and were slow to start. The one that did not know had its removed key served.

**Cause.** A rebuild went on after 12 s without half of the notebooks.

**Fix and cost.** [Older objects wait until that half has reported](../unwitnessed-rebuilds.md). A loss that no node has heard of remains, in `tests/bugs/older_disks_have_no_witness.py`.

**Test.** `Restore.ARebuildWaitsForHalfOfTheNotebooks`.
