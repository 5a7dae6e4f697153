# `kvtarn recover --from-ssd` recovers another pool

**How it shows.** A metadata server that its supervisor restarts on an empty etcd makes a new pool. `kvtarn recover --from-ssd` then ignores the drive,
holds the new pool, and says "Recovered". No node can join it.

**Found by** reading the code, in a check by somebody who did not write it.

**Cause.** The notebook was used only if etcd was empty, and was not compared with what etcd held.

**Fix.** If their pools differ, the command changes nothing, and says what to do.

**Test.** `test_recovery_from_a_drive_refuses_an_etcd_that_holds_another_pool`, in `tests/cluster/test_holds.py`.
