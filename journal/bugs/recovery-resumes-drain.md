# A recovery of etcd resumes a cancelled drain

**How it shows.** etcd is backed up during a drain. The drain is cancelled, and the node restarts. After a recovery from that backup the node is drained again, until `kvtarn drain --cancel` is repeated.

**Found by** a tester of the operator's tools.

**Cause.** [A drain is noted in etcd](drain-forgotten.md), and a node that has restarted knows of no order. So the backup is the only witness, as it is of a Clear or a quota.

**Why it stayed open.** `kvtarn recover` could erase those notes. But `kvtarn up` recovers after every power cut, and a node that had been called empty would then take Puts again, which is the worse bug.
The node could keep its last order on its drive, if it has one. That was not tried.

**Fix.** `kvtarn up` no longer recovers after a power cut. A drain is [an order in etcd](../orders.md), and a recovery cancels it.

**Test.** `tests/bugs/recovery_resumes_drain.py`.
