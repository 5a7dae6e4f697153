# The wrong nodes counted towards half of the witnesses

**Found by** a tester of restores, in four ways, each after a restart of all metadata servers.

| What showed | Cause | Fix |
|---|---|---|
| After four of seven nodes were drained, every object was unavailable for an hour, and `status` was silent. | etcd still lists drained nodes. | Nodes with an order to leave do not count. `status` names the wait. |
| The same after the loss of one rack that had most nodes. | Racks were not weighed. | After 12 s, all nodes outside one rack are enough. |
| Removed keys were read after etcd's disks went back, once a new node joined. | Any node that reported counted. | Only listed nodes count, and no node is added to the list during the wait. |
| Objects stayed unavailable after all nodes had reported, while etcd was down. | Only a swap ended the wait. | A server that has checked enough nodes ends it for its own shards. |

**Cost.** If only one rack has recorded a loss, and it is silent for 12 s, the loss is undone until it reports, as in 0.6.0. That cannot be told from the loss of the rack.

**Tests.** `Restore.NodesThatWereDrainedAreNotAwaited`, `Restore.NorIsOneRackForLongThoughItHasMostNodes`, `Restore.ANodeThatTheBackupLacksIsNoWitness` and `Restore.WitnessesThatReportWhileEtcdIsDownEndTheWait`.
