# After many Removes, `kvtarn up` could not recover etcd from its last disk

**How it showed.** After 60,000 Removes, and the loss of two of etcd's three disks, every `kvtarn up` failed after a minute.

**Found by** a tester of the core and the operator's tools.

**Cause.** An earlier fix keeps Removes in etcd. `up` read all of etcd in one call, which has one second and 8 MiB.

**Fix.** It reads pages of 500 keys, and writes them back 128 at a time.

**The fix had a worse bug.** `up` keeps the keys in a file meanwhile, and took one that it could not read for none. It reads at most 16 MiB by default, which paging had made possible to exceed. So with 70,000 Removes
it wiped the last disk and made a new pool. A tester of the fix found that before it was released. The file is now read whole, and any error ends `up` before it wipes anything.

**Tests.** `tests/bugs/up_after_removes.py`, with 40,000, and `up_wipes_large_salvage.py`.

**Cost.** None.
