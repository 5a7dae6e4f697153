# Repairs and drains evicted while a node was about to return

**How it showed.** With no Put, a pool lost 23 of 149 objects when a node restarted during a rebuild, 16 of 62 when its only roomy node restarted during a drain, and a sixth after `recover --from-ssd`.

**Found by** a tester of the operator's tools.

**Cause.** A repair may evict in a full pool whose nodes have all reported. Fullness left out awaited nodes. A node that had sent one heartbeat and no inventory counted as having reported. And a restored etcd may not list a node at all.

**Fix.** `Fleet::Tick` counts the room of every node that may return, and a young server awaits every absent one. Going by the last heartbeat failed, since a node with an old map says that it is attached. In a server's first ten minutes, a hold counts as a node that has yet to report.

**Test.** `tests/bugs/restart_in_rebuild_evicts.py`, `drain_evicts_in_restart.py` and `from_ssd_evicts.py`.

**Cost.** Repairs that must evict wait for those nodes.

**Later: a node that starts after the release.** At first the release ended the wait, on the guess that an operator releases last. Nothing makes them. `from_ssd_evicts late` releases first, and lost 34 of 217 objects with no Put.
Now a server that has seen a hold waits out its first ten minutes, as it does for any absent node that it knows of. At first nothing ended that wait, so in a full pool a node that really died in those minutes would have been repaired only as far as Puts evict. Now a crash or a node that is given up ends it.

A node that starts later than that, or after the metadata servers have restarted once more, is in no list and under no hold. Nothing tells it from a dead one, and the repair then evicts as in any full pool.
A flag in etcd would cover the restart. It was not added, since no event could clear it.
