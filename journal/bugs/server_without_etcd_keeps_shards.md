# A server that had lost etcd alone kept its shards

**Found by** a tester, as a lead.

**How it showed.** Its shards confirmed no Remove, for as long as the cut lasted. If two servers lost etcd and each other, their shards stalled, though the third
reached everything.

**Cause.** A backup replaced a leader without etcd only if it found another backup dead itself.

**Fix.** It also does so if the leader says that it misses a backup, or has lacked etcd for 3 s in which the backup has had it.

**Cost.** It is a failover: Puts in mid-copy start again, and the old leader copies its shards anew. Calls are confirmed again 4.5 s after the cut.

**Test.** `tests/bugs/server_without_etcd_keeps_shards.py`, also with `two`.
