# Keeping a bar for every Remove

**Problem.** At 7bf192d a shard remembered 4,096 to 16,384 Removes. Before it forgot one, every node withdrew the key again and noted a horizon on each drive. A drive
that was away meanwhile lost all its older objects ([20 of 20](bugs/given-up-node-loses.md)), and one that 0.2.0 had written could bring removed objects back. Each patch for that added
a rule about whom to wait for or trust. The cause of all of them is that Removes were forgotten.

## What gives

Memory is bounded and a drive can return at any time, so something must.

| Option | Outcome |
|---|---|
| Forget, and free what may have been removed (7bf192d) | Loses saved objects. |
| Let bars expire | A drive that returns later gives a wrong answer. Not built. |
| Keep old bars in a Bloom filter | A false positive frees a saved object, and so does every key that was put again. Not built. |
| **Keep all, and refuse Removes at 8 million** | The caller is told, nothing is lost, and a Clear makes room. |

With every bar in etcd, no node need be asked. The price is that a Remove fails while etcd is down. A tenant may take as much room as it leaves free. A fixed share would need the number of
tenants, and the Clears' rule of a sixteenth would give a lone tenant under half a million.

## Storing them

| Option | For each Remove that comes alone | At 8 million |
|---|---|---|
| One key for each bar (calculated) | About 130 bytes written | 8 million keys, and 16,000 pages to read |
| Rewrite one of many packs of 512 (calculated) | 6 KB written on average, so 40 a second at the archive's pace of 256 KB/s. A late write undoes later ones. | 16,000 keys |
| **Append, and merge the last 512** | Under 150 bytes written, and under 25 kept | 16,000 keys, and 213 MiB of etcd |

Every write has a new key, even a retry. In the first sketch a merge went to a key that sorted before its parts. A reader pages through the keys without a fixed revision, so it could
have passed that key before the merge and found the parts gone after it. Bars therefore move only to later keys. [`remove.pml`](../spec/remove.pml) reads one key at a time for this reason.

A rewrite at first began while a Clear was still being swept. It copied a pack of bars that were about to go, and left 11 KB for one bar. It now waits for the sweep.

## Measurements

Three metadata servers, three etcd members and four nodes shared five cores of a busy machine. The old build was a release build, and the new one had its checks on. They took turns.

| | 7bf192d | Now |
|---|---|---|
| Median of 1,000 Removes in turn, ms | 4.6, 4.2, 4.7 | 3.2, 4.4, 3.8 |
| Removes a second, from 32 threads | 2,093, 2,308, 2,171 | 2,971, 2,935, 2,822 |
| etcd's growth for each lone Remove, until it compacts, bytes | 188, 197, 193 | 311, 328, 377 |

The new build also swaps the pool's record after writes to the archive, so that a restore of etcd is noticed. The two changes were not measured apart.

With 8 million bars written straight into etcd, all three servers were killed, once. A key was readable after 7.3 s, and the pool was ready after 13.2 s, so the reading hides within the 12 s of a rebuild. Each server then took
at most 515 MB. The next Remove was refused.

## What earlier versions stored

The packs of 7bf192d parse as format 0 of the same message, under the same prefix. So there is no step of conversion for a kill to interrupt, and an ordinary rewrite erases them.
The first pack of format 1 also records that the shard's first rebuild is over.

A new pool at first wrote no pack until its first Remove, and so took its first rebuild for an upgrade. It now writes an empty one for each shard.

| Where a replica in doubt waits | Outcome |
|---|---|
| In the index, with a flag | Lookups, claims, repairs and quotas must all heed it. A release must be a fact in etcd, which would also cover the next old drive in that node. Not built. |
| **On its node, unlisted** | No other part of a leader sees it. A release marks the drives that the node has at that moment. |

Such a replica is evicted when its space is needed, and one in memory is not moved to SSD first.
