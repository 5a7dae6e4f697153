# How the metadata is replicated

**Problem.** The index has 30 million entries, takes 135,000 operations a second, and must survive a leader's death
within a second with every lease intact. A lookup grants a lease, so nearly every operation is a write.

## Options

These figures come from throw-away experiments before the design, on a shared 32-core VM over loopback. Their
code is not in this tree.

| Option | Result |
|---|---|
| Keep the index in etcd 3.4 | 5.7 k conditional writes and 15-16 k reads a second, at 650-775 bytes a key. Twenty times too slow. |
| Raft, with Debian's libraft 0.15 | 578 k entries a second in batches, and failover in 0.1-0.7 s. But that version lacks known safety fixes, it could not read back a 2.4 GB snapshot, and a member with an old disk voted away a committed write. |
| etcd's leases for leadership | The shortest is 1-2 s, which is already over the budget, and safety would rest on clocks. |
| **etcd names each shard's in-sync set; the log goes to all of that set, in memory** | A swap takes 1.5 ms. No disk, no vote, and two of three copies may die. The price is that this code is ours, and that one silent backup stops a shard for 0.3 s. |

[docs/metadata.md](../docs/metadata.md) describes what was built (d404a19). These choices were argued, not measured:

- **One value in etcd, not a key for each shard.** A failover of 64 shards is then one swap. Better, a swap that timed
  out is decided by *any* later version, so nobody tracks outcomes: a server proposes what it wants of the record it has,
  and obeys the next one. The cost is a limit on the record's size, hence on cleared namespaces. Swaps compare the value,
  since a restored etcd reuses revisions.
- **Fence first, then swap.** The first draft let an outsider take a shard at once and wait for an old member to accept
  it. But if an old member comes back to accept, it has a good copy, and taking the shard has thrown that away. So the
  outsider waits until a member is known to be gone, and the "taken but unfenced" state does not exist.
- **A challenge through etcd before a rebuild.** Without it, the two sides of a partition that both reach etcd would
  take each other's shards, empty, in turn.
- **The snapshot travels inside the log.** One stream, one way to resend, and the learner applies only what is committed.
- **The server draws a namespace's generation.** If the client's value were used, a late repeat of an earlier clear
  would bring back the objects of that generation.
- **Greedy balance on the shared record, not a placement function.** Servers that disagree about who is up would compute
  different placements, and pass shards back and forth.

## What it costs a client

The slowest call, in three trials of each event, while one Python client looked up 256 keys and another thread published
16, back to back. Three servers, a nearly empty index, and a 32-core VM that was busy with other work (815e030). A
throw-away script took these; `kvtarn bench meta --fault kill` or `pause` measures the same under load.

| Event | Slowest lookup | Slowest publish | Wrong, missed or refused |
|---|---|---|---|
| None | 15 ms | 22 ms | 0 |
| SIGTERM | 31-59 ms | 36-81 ms | 0 |
| SIGKILL | 49-62 ms | 54-71 ms | 0 |
| SIGSTOP | 335-381 ms | 338-387 ms | 0 |
| The server comes back and takes its share | 32-113 ms | 38-128 ms | 0 |

An idle pool costs 0.02 of a core in each metadata server, and 0.17 in three etcd members. With the servers paused, etcd
still takes 0.13: that is the 30 ms heartbeat that its quick elections need. So polling it a third as often (bb1849b) can
save little. Under a light load, a server's time goes to wake-ups and sends; the code here is about 7% of it.

## Wrong guesses

- That handing shards to existing backups is enough to even out leaders. Growing a pool from one server to nine, it
  stuck at seven. Now a leader first makes the poorest server a backup (66a7e1e).
- That libfaketime can move only the wall clock. It also shifts absolute timers on the monotonic clock, which stopped a
  node's loop for six hours. The test now preloads thirty lines of its own.
- Two bugs in joining, which are in [bugs/early.md](bugs/early.md).
