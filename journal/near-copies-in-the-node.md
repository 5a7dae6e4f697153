# Near copies in the node

Shipped in 0.6.0. An agent's turn pulled nearly its whole history over the link again, though it mostly returned to the same server. The shared buffers already served such turns in 40 ms
against 435, but they died with their engine, took memory beside the node's, and had a fixed size. In a model, a fixed quarter of the memory halved the hits of a pool without SSDs.
This entry is about the node's side: where the memory comes from, how much, and for whom.

## Where the memory comes from

| Option | Why not, or why |
|---|---|
| Map the arena into clients | Every token would see every replica. |
| Beside `--memory` | The node's one promise to the inference server beside it would be gone. |
| Shrink `memory_bytes` as regions grow | Leaders refuse an object that is larger than that figure, and plan fan-out by it. Scripts read it as `--memory`. |
| **A loan of pages from the arena, reported as memory in use** | Chosen. The records already borrow pages in this way. `RoomOf`, placement, `status` and the alerts needed no change. |

The loan has two parts. Free memory is lent to anybody and still counts as free, so a pool with room has near copies from the first restore and evicts nothing for them.
Only the *earned* part leaves the capacity, one page ahead of the loan, and the evictor then restores its headroom by its usual rules. So near copies add no cause for an eviction.

A discarded part of a huge page stays allocated until the machine is short, though it leaves the resident size. `MADV_COLD` before the discard splits the page.
While any page is on loan the arena gets no new huge pages, so what comes back is in small ones. What that costs a Put was not measured.

**Two mistakes.** The fault suite's audit failed in seven pools of nine: after a Clear, one node still had memory in use. Part was the earned memory, and part the ragged ends of loans.
A node with no replica now cedes nothing, and the ends count as lent. And one prompt of 4 MiB, restored twenty times before the first page had been made, earned 40 MiB and evicted 31 objects of 58.
Misses now earn no more than the region can use.

## How much

The rule came from a model: remember what last left the near copies and what last left the pool, grow on a hit in the first, and shrink eight times as much on a hit in the second.
These are single runs of `bench replay --workload=coding`, seed 1, with packing: 24 servers of 47 MB, on four busy cores, in the `check` build. All were valid. The warm-up ends 12 s after the agents begin.

| 80% sticky, with SSDs | Memory taken at the end of the warm-up; 45 s after it began; at the end | From near copies | p50, ms | p99 | Hits, %; ideal |
|---|--:|--:|--:|--:|--:|
| A step of half a miss | 0.14; 0.5; 0.85 | 62% | 21 | 1,114 | 95.0; 96.1 |
| **A step of a quarter, times the square of capacity over memory, up to 36** | 0.67; 0.87; 0.88 | 73% | 8 | 930 | 95.5; 96.1 |

The model had hours to settle, and the benchmark has seconds. A large step is cheap where memory is a sixth of the capacity, and dear where it is all of it, hence the factor. Its square is a fit to this one run.
With the small step, at full size on 32 idle cores, `agents` had a p99 of 667 ms and a mean of 64, against 1,111 and 212 with packing alone.

| Where they should stay small | Memory taken | p99, ms | Hits, % |
|---|--:|--:|--:|
| No SSDs, with near copies (90 s) | None | 891 | 92.1 |
| The same, without | | 909 | 91.8 |
| Not sticky, with SSDs and near copies | None | 971 | 95.4 |

A page is a 23rd of these nodes, and they never earned one. A large node earns in finer steps, so its cost may differ.

The model's rule never shrinks in a pool that has room on its SSDs, however little the copies are read. So there is a second bound, a credit that hits fill, and that Puts and reads from SSD use up.
It needs no clock while the pool is busy: once reads stop, the Puts that would have evicted objects take the copies' memory. Its prices are judgements.
One limit is left. A replica is not demoted under a lease, so ten prompts that were restored in a tight loop held their replicas in memory, and the copies stopped at 158 MiB of the 160 that they needed.
The nodes share no evidence, though the model's did. No run has needed that yet.

## For whom

The node cannot check a client's claims of hits and misses, and knows no quota. So in a pool with any quota, narrow tokens only borrow free memory. That is strict: tenants of such a pool
get no near copies once it is full. Charging each tenant's earned pages to its quota would lift that, and was not built.

A first draft proved the token on the socket and then sent the region there. But anybody on the machine can listen under the node's name and pass both proofs on, and would then hold the region.
Binding the proof to the peer's user fails across user namespaces. So the client sends one end of a socket pair, its proof names that end's inode, and the region goes only there.

## The relay for one server

Two readers on one server used to share a fan-out copy in their node. Near copies do that without a leader, so it is gone. A server whose clients have no region now fetches a chunk once for each of them, unless they use `share_with` or are part of a crowd.
Eight tests had used that relay as the easy way to make a copy, and several of them still passed with no copy made at all. They now make a real crowd.
