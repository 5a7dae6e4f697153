# Fan-out's plan travels with the reader

**Problem.** Each reader of a popular prompt drew an order to a node for every piece of every chunk. Three servers fell behind at 120,000 reads a second, and
[a lost order stalled its readers](bugs/lost-plan.md).

**Design.** A lookup's answer carries one plan for all the object's pieces. Readers and relays pass it up the tree, so a node keeps no table of plans. For a narrow token it is
signed. It expires by the stamp of each relay's own heartbeat, as a ticket does, which also ties it to that life of that node. A plan for each piece would have been
smaller in each read, but four signatures for the server. That was not built.

## What it gained

`kvtarn bench meta --nodes=1800 --objects=3000000 --seconds=5`, with three servers on a quiet machine of 32 cores. The first two rows took turns. The third ran 45 minutes later, by itself.

| With `--bare --plain-keys`, which was the old default | Reads a second, thousands | Lookup p50, ms | p99, ms |
|---|---|---|---|
| dc91797: 179,000 to 235,000 orders for fan-out a second | 90; 117; 117 | 842; 139; 26 | failed; 1,652; 438 |
| 1aa4b28: plans in answers, and no such order | 117; 119; 119 | 136; 43; 34 | failed; 1,652; 842 |
| b25cfaf: also the three changes below, and [whole calls](whole-lookups.md) | 120; 119; 123 | 8.5; 4.9; 8.9 | 39; 26; 34 |

**The guess that the orders were the cost was wrong.** They had shared frames with other items, and the servers took 81,000 frames a second either way. The cost was in making the trees.
The figures below are from `perf` of one server at 20,000 reads a second, in the `check` build on shared cores. Each is one run.

| Change | Before, ms of each second | After |
|---|---|---|
| A tree's members are flat, and name only their parents (9b1eb05) | `FanOut::Direct` 101, its sweep 26, the allocator 227 | 84, 9, 153 |
| Demand is in a hash table that is swept in bulk (0858fc2) | At most 23 | Not measured by itself |
| The locations of sent answers are used again (3c98df5) | Five allocations a lookup | None. Its time was not measured by itself. |

With the HMAC's state kept, signing 5,000 plans and 5,000 tickets a second took 12 ms of each second, or 1.2 µs each.

## What is left

The aim was a p99 of 5 ms, and 3cd7f4d had 5 to 9. [The deployment's load](results/metadata.md) is twice the lookups, and is nearer the servers' limit.

**Fixed layouts and nodes by number were not built.** Sizing, encoding and parsing all messages were 53 of the deciding thread's 637 ms, and the allocator was 153. What nodes
send was 187, most of it changes of tier, at an order, a report and a tombstone for each piece. That wants one record for a run of chunks, or a second thread.

**The stand-ins do not match a small real pool within a tenth.** In one run of `./dev measure stand-ins` on the `check` build, lookups, claims, publishes and heartbeats were within 6%.
But they sent twice the proposals to evict, half as many copy items again, and 31% more in all. Before they obeyed a KEEP's `retry_after_us`, the 2 s leases of the engine's lookup made
that about a hundred times the proposals. The runs above are from before that fix, which matters to nodes that do not wait for their heartbeat.
