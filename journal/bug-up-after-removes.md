# After many Removes, `kvtarn up` could not recover etcd from its last disk

**How it showed.** After 60,000 Removes, and the loss of two of etcd's three disks, every `kvtarn up` failed after a minute.

**Found by** a tester of the core and the operator's tools.

**Cause.** An earlier fix keeps Removes in etcd. `up` read all of etcd in one call, which has one second and 8 MiB.

**Fix.** It reads pages of 500 keys, and writes them back 128 at a time.

**Test.** `tests/bugs/up_after_removes.py`.

**Cost.** None.
