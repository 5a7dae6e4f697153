# A running node never learned of a quota

A tester of near copies found it. Under a quota of 100 MiB, a tenant's near copies earned 432 MiB, and a protected tenant lost 38 of 1,424 objects.

**Cause.** A node copied only its first shard map whole. From later ones it never took `has_quotas`. The only test restarted the node first.

**Fix.** It takes that from every newer map. The same run earns nothing and loses nothing.

That exposed a second bug, which a reader of the code had foreseen. Ranks that had joined the node before the quota lost their room and stayed, so each fetched the same bytes.
The node now hangs up on them, and they meet in buffers of their own, as ranks that start later do. Clients of 0.6.0 do so too.

**Cost.** Those buffers are the engine's memory.

**Tests.** `NearLoanTest.ARunningNodeLearnsWhetherThePoolHasAQuota` and `test_ranks_go_on_sharing_when_a_quota_takes_their_room`.
