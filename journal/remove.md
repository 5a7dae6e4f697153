# Making Remove final, and making it act once

Nodes are no longer asked: [a shard keeps every bar](keeping-every-bar.md) instead. The cutoff is as described here.

**Problem.** A Remove took the key's record out of the index and was confirmed. But nodes are the memory from which an index
is rebuilt, and they could hold more than it listed. The fault suite showed it: a promoted object's spare had left the index under
a lease, unknown to its node. The key was removed, every metadata server died 0.29 s later, and the rebuild adopted the spare. Two
more holes were known and documented. A repeated Remove acted again at a new leader, and could take a later Put. And the order of
two objects of a key wrapped round, so a rebuild could free the saved one.

## Who must be told

| Option | Why not, or what it costs |
|---|---|
| Tell a node whenever a replica leaves the index under a lease (07a0a7c). | Fixes that execution. Leaves a lost FREE, a demotion whose ticket died with its leader, and the moment before the node hears. |
| Wait for the listed holders, as a Put does. | The same, but for the last. In the model it is `ASKS_EVERY_NODE`, and fails. |
| Track every copy: a logged tombstone and an answer for each eviction, and logged copy tickets. | Not built. It taxes every eviction and demotion for the sake of a call that no engine adapter makes. |
| **Ask every present node, and confirm when all have answered** (c9f5c23). | Needs no knowledge of who holds what, and no log entry. A Remove costs a message to each node. |

The median of 500 Removes in turn, from Python, was 0.9 ms with 4 nodes and 7 ms with 64. Those pools had no SSD, and shared
24 cores with a load average of 140, so take the growth and not the figures. At 1,800 nodes one Remove is 3,600 messages, and 500
at once stalled the pool ([bugs/early.md](bugs/early.md#overload-and-scale)). So Removes now share their messages: a shard has one batch of keys
out at a time, all the shards of a server go round the nodes together, in one frame for each, and they do so as background work.
The price is that a node whose disk hangs on one key delays the other Removes of that batch, [by up to 3 s](bugs/one-key-holds-batch.md). A workload that removes as often as it
writes would still need the third option.

A node answers once its catalogue has no entry for the key, nor one on its way. To find a key's replicas it keeps its index of each
shard in the order of keys, which costs 8 bytes for each.

## Acting once

| Option | Why not, or what it costs |
|---|---|
| Remember recent tags, as before. | A new leader has not heard of them. |
| Log the tags. | A rebuild loses them, and no bound on their number is safe against a late duplicate. |
| Look the object up, then remove that id. | Says nothing of the key's *earlier* objects, which a node may still hold, and must start again if an inventory brings one back. |
| **Fix a cutoff, then remove what was claimed before it.** | One more round trip. The same test makes a late Withdrawal harmless at a node. |

A claim from before the cutoff is ended, or it could be published after the nodes had withdrawn its replicas.

## Clear

A Clear had the same hole. It gave its namespace a new, random generation in etcd, and the record kept the ids of the last four
requests, so that a repeat would be recognised. A fifth Clear in between made it forget.

| Option | Why not, or what it costs |
|---|---|
| Keep more ids. | No number is safe against a late duplicate, and each costs 8 bytes of the record for every namespace. |
| Read the generation through etcd's log, then replace it only if it is still the same. | Acts once, with one swap. But a call that timed out could act at any later time, and take Puts that began after it. |
| Count generations for the whole pool, and give the count as the cutoff. | The index has a table row for each namespace and generation in use. One client that clears often would multiply everybody's rows. |
| **Begin a new generation of the namespace, then void the earlier ones.** | Two swaps in place of one. The second request names a fixed set of objects, so nothing need be remembered. |

Generations are now ordered: each is the version of the record in which it began, and a recovery of etcd raises versions as it does
epochs. That also mends a loss. A recovery from a disk that lacked a Clear used to void everything that was stored *after* the
Clear, since its generation no longer matched.

## The order of objects

A cutoff needs an exact order. The 64-bit id packed an era, the end of the epoch and a count, and was right only within 2,048
epochs and 134 million tickets: under a week of one leader at the target's rate of writes. An object now carries its whole epoch, and
ids count up from a random start, so nothing wraps. The index does not grow, because the epoch joins the namespace and generation in
the table that records refer to by number. A node's record of a replica grows by 8 bytes.

**What is left.** The order is as good as the epochs. A recovery of etcd raises each to the greater of its value plus 2^24 and the
clock in 128ths of a second. So epochs go back only if the recovered disk predates an earlier recovery, and either the clock is wrong
or recoveries had outrun it, by coming faster than one in 36 hours. Until they catch up, a rebuild can prefer the earlier of two
objects, and a Remove takes the object in the index but does not reach unlisted copies from the lost epochs. Closing that needs a
counter that survives the loss of every etcd disk, and there is none.

## Why a million seeds missed it

The simulator's `removed` check had been written to fit the code. It excused any object whose shard had been rebuilt, that had been
proposed for eviction, or that had a replica on the move: this execution twice over. The new check
([`removes.cc`](../tests/sim/removes.cc)) is written from the promise, and the workload did not have to change.

| Logic | Check | Seeds that fail |
|---|---|---|
| Before | Before | 0 of 1,000,000 |
| Before | A removed object is shown, or offered in an inventory | 762 of 10,000 |
| After, but spares that left under a lease are not withdrawn | The same | 1 of 30,000 |
| The same | Also: a node *could* offer it, at the moment of confirmation | 8 of 10,000 |

Waiting for an inventory was a wrong guess: it needs a second fault within a lease. Looking at the nodes needs none. The new check had
one false alarm, in 1 seed of 10,000: a heartbeat from an earlier life makes a leader disbelieve a node until it is absent, and the
check took that to be over too soon. With that corrected, the new logic passed seeds 1 to 150,000.
