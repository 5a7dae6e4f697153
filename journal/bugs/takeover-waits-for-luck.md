# A server without etcd lost its shards only by luck

**Found by** a developer who repeated `server_without_etcd_keeps_shards`. In 28 runs on busy cores, its calls were confirmed 4.8 to 13.5 s after the cut. The docs say 4 to 6 s, and the test allows 15.

**Cause.** Since [an earlier fix](takeover-stalls-etcd-outage.md), a backup may take over only in the turn in which a call through etcd's log has ended. But nothing asked for a plan in that turn.
So it took over only if something else had asked for one during the call, such as a heartbeat.

**Fix.** That turn always makes a plan, if a leader has lacked etcd for long enough. Twenty runs then took 4.7 to 6.2 s, which includes the test's own 31 calls.

**Test.** `Failover.AServerThatAloneLacksEtcdLosesItsShardsWheneverTheOthersCallsEnd`. Without the fix, two of its four cases took 8.3 and 10.9 s. **Cost.** Each turn looks at every peer once more.
