# A rebuild that too few nodes have witnessed

[Older copies of all etcd's disks](slack-and-fences.md#the-limits-and-their-proofs) look like a power cut, until a node's notebook shows a later version.
A rebuild waited 12 s for half of the nodes, and then served whatever the rest offered. So a removed key was read if the witnesses were only slow.

## Older objects wait for that half

The swap that empties the last shard notes its epoch in the record. Objects from before it are held, until any server has checked half of the listed nodes and found no loss.
It is in the record so that it outlives the server that began the rebuild. Puts go on after 12 s as before, but for the keys of held objects.
A read of those says "unavailable". At first it said "miss", and a Put replaced the object. The simulator rejected both (seeds 174 and 2332), since the object is saved and may be read again.

**Cost.** After a power cut that over half of the nodes do not survive, the survivors' objects are unavailable until the dead are retired or forgotten. Few of those could be read anyway, unless they are whole copies.
No operator is needed. A cold start makes one more swap.

`spec/fences.pml` no longer excuses late nodes. It holds in 580,706 states, and fails without `HIDE_TILL_HALF`.

## A Remove that waits for most notebooks

That would close the rest: a loss that too few nodes had heard of. It was modelled and timed, and not built.

| | |
|---|---|
| `-DCOUNTERSIGNED` | Holds in 500,830 states, for any restore that no server outlives. |
| With `-DFORGETFUL` | Fails. A node without an SSD loses its notebook in the same power cut, and then reports none. If such nodes did not count, a pool that has many would never serve an older object. |
| A Remove today | 7 ms, and 12 at most |
| Until three of five nodes have written their notebooks | 142 ms, and 218 at most. A leader would hear of that up to a heartbeat later. |

The times are of 25 Removes on five busy cores, with the drives in memory. They are mostly the heartbeat's period, so asking the nodes at once would shorten them. But a node writes its notebook four times a second at most.

Such a Remove would also fail while half of the nodes are away. `older_disks_have_no_witness` removes a key while the only node is stopped, which the promises allow. It stays open.
What is left to try is a disk for each metadata server, flushed before a Remove is confirmed.
