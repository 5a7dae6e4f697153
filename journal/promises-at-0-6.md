# The promises, checked before 0.6.0

An independent check of [the frozen list](promises-at-9484a8c.md), whose ids are used here. It ran on four cores of a busy machine, at e8649735 unless a row says 91844734.
The wording was read at 91844734, which has the rewritten manual.

**No record has a wrong byte, a second winner, an unexplained loss, or anything read after its Remove, its Clear or its greatest age.**
One bug was found and has been fixed. One run reported evictions that are not fully explained.

## Findings

### A starting node could join no pool

A node had kept memory, and another pool's server at one of its three addresses. Its own servers were silent for half a second, so it began to prepare its memory for the other pool.
Its own pool then won the choice, but `Joiner::MayJoin` allowed only the first. The node sent heartbeats to both, so neither gave it up, and neither was `ready`. Its 10 objects could not be read 45 s later.

3bd2802e fixes that, and `tests/bugs/starting_node_joins_nothing.py` passes there. If the silence lasts 0.7 s or more, nodes still join the other pool, although their images name their own.
That happened in five trials of five. A restart with the right addresses brought back all 100 objects each time. It is a known issue, and has no test.

### Evictions beside nodes that had just restarted

One run at 91844734 reported 202 keys evicted while the gauges showed no full pool (D104). All went within 0.7 s, a second after five of eight nodes had been killed and started again.
The five had room, since objects had been lost. The leaders' logs show Puts going mostly to the three full nodes for 1.5 s, and then almost only to the five. The evictions stopped at that moment.

The likely cause is that a writer avoids a node that has just failed it. The leader then lets it evict, unless the avoided node is far larger. That was not proved, and the run was not repeated.
The check of 9484a8c had a report like it, which was laid to the gauges. Nothing unleased is promised to stay, but the list of causes of eviction does not name this one.

### A paused relay can cost a restore its default timeout

With two relays paused, the slowest of 48 readers took 5.1 s, where the median was 1.3 s. Those readers had 10 s. In the other 15 crowds of that run the slowest took 3.2 s.

## The 27 that were broken at 0.5.0

Five are mended, five are met only under weaker wording, and 17 are still broken. Scripts are in `tests/bugs`, and each ran once unless its row says otherwise.

| Ids | Fate | Evidence | Listed in |
|---|---|---|---|
| D58 | Mended | `busy_port_keeps_memory` and `late_roll_leaks_old_folder` pass. | |
| D110 | Mended | `crash_loop_blocks_puts` passes. | |
| D142 | Mended | `readers_pass_memory_bound 12` and `drives_pass_memory_bound` pass. | |
| D214 | Mended | `upgraded_pool_holds_for_nothing` passes. | |
| D170 | Said to be mended | The engines' `moved_model_shares_no_image` is marked fixed. **Not run.** | |
| B2, P2 | Weakened | Their bug is that of D214. But a Put now replaces an object whose nodes are away. | The changelog |
| D37 | Weakened | `drain_cannot_end` and the drain from six nodes to four in `test_drain.py` pass. That drain ends with parity left on the node. | Known issues; no failing test |
| D76, D198 | Weakened | `false_report_holds_gate` and `writer_holds_gate` pass. A writer still holds the gate for a minute, and P13 gave way. | Known issues; no failing test |
| P11 | Broken | `unreached_stranger` passes. `wrong_guess_outlives_remove` shows. So does `old_drive_missed_remove`, which is now called a limit. | README; upgrade notes |
| B3 | Broken by another bug | `unpackable_object_stays` shows: the key is listed, reads as `corrupt`, and a Put says "exists". | Known issues |
| D111 | Broken | `quota_leaves_holes first` shows: 16 of 80 chunks. | Known issues |
| D207, D210 | Broken | `old_drive_opens_late` shows: 17 of 140 keys. | Known issues |
| P17, D19 | Broken | `full_links_say_unavailable` shows: 11 of 1,100 restores. | Known issues |
| B7, P7, D148 | Broken | `late_without_memory` shows. | Known issues |
| D124 | Broken | `starved_client_overloaded` needs luck, and did not show. | Known issues |
| D217 | Broken, more rarely | `slow_late_witness_holds_again` passes. Over 16 lost eras still cause a second hold. | Known issues; **no test** |
| D140 | Broken, more rarely | `small_node_reads_twice` passes. Three drives, or very many objects, still shorten the sharing. | Known issues; **no test** |
| D176, D183 | Broken | The engines' `decoder_saves_no_answer`. Not run. | Known issues |
| B8, D101 | Broken | `failover_at_full_load`, which needs 32 idle cores. Not run. | Known issues |

## What is stated more weakly than at 0.5.0

| Ids | Now | Does the changelog give the reason? |
|---|---|---|
| B2, B6, P2, P5, P16, D71 | A Put replaces an object whose nodes are away, and the old bytes can return. | Yes |
| P9, D43 | After all metadata servers restart, reads wait up to 12 s. | Yes |
| P13, D39, D53 | The gate's yes does not cover every client that is cut off. | Yes |
| P18 | A Remove also fails while a server is unfenced, or if the pool has too few of the caller's addresses. `promises.md` omits the second. | Yes |
| D68, D214 | Nothing says that all was given back. A copy of the keys in a new etcd begins a hold. | Yes for the first. The second has no reason. |
| D112 | The writer's node takes a piece only if it is in the group. | Yes |
| D37 | A drain may exit with 0 while its node still holds pieces. | It gives the change, and no reason. |
| D93 | A slow metadata server is replaced at 0.5 s, and not at 60 to 90 ms. | It gives the change, and no reason. |
| D155 | All clients of one token share memory, whatever their namespaces. | It gives the change, and no reason. |
| D131 | A server's readers share a fetch only through near copies. | It gives the change. |
| D140 | A reader that stalls may be hung up on. The bound of 1 s and 48 MiB is gone. | Yes for the first. **The second is not mentioned.** |
| D66 | With 500 callers, a partition after packet loss can make nodes absent. | **No.** It says only that callers ask less often. |
| D35 | A network that drops most packets can have a sound node given up. | **No.** It is a known issue. |
| D135 | "Reading evicts nothing" is gone. It is said only of a prefetch. | **No** |
| D153 | "Never makes a whole copy" is gone. Packing and near copies make one. | **No,** though it gives packing's memory. |
| D105, D109, D138 | The pages no longer say what a full file system does to eviction, that a duplicate goes within seconds, or that a drive recovers within 10 s. | **No.** These are details that the shorter pages leave out. |

The pages on engines, Python, Kubernetes, monitoring and formats were not compared row by row.

## Records of calls under faults

The outside checker is that of [0.5.0](verdicts-0.5.md), with these additions. It catches all 109 planted violations, of which nine are new. Nobody else has read the additions.

- Half of the keys have bytes that pack, and most of their Puts give a layout.
- Each machine has a boot id and a folder of links. Three clients and the ranks are pods beside a node, one client has no node, and one has two.
- One namespace has a greatest age of 6 s. No hit may be older, and no younger object may miss.
- A replacement needs a Put under way, and too many nodes away or a hold. It excuses a second winner, and only a miss that overlaps it.
- With two parities, two nodes that are away excuse nothing.
- A quarter of the nodes depart and are destroyed, or a third die for good.
- One workload has its near hits lent, and unpacks them by [the documented format](../docs/packing.md).

| Pool | Seed | Build | Calls | Chunks verified | Faults | Violations |
|---|--:|---|--:|--:|--:|--:|
| Two parities, with room | 610001 | e8649735 | 166,388 | 170,416 | 28 | 0 |
| Full, in five racks | 610002 | e8649735 | 156,227 | 94,951 | 17 | 0 |
| Shrinking | 610003 | e8649735 | 170,267 | 199,352 | 15 | 0 |
| Two parities, full, in six racks | 620000 | e8649735 | 113,624 | 60,771 | 10 | 0 |
| Shrinking | 620002 | e8649735 | 75,608 | 87,809 | 8 | 0 |
| Two parities, with room | 630006 | 91844734 | 121,715 | 140,726 | 30 | 0 |
| Two parities, crowds on capped links | 630007 | 91844734 | 95,666 | 74,437 | 14 | 0 |
| TLS and narrow tokens | 630008 | 91844734 | 112,955 | 123,688 | 22 | 0 |
| Losing any number of nodes | 630009 | 91844734 | 105,268 | 58,987 | 17 | **202, above** |
| All | | | 1,117,718 | 1,011,137 | 161 | |

They include 867,755 reads of saved objects, 84,113 leases, 34,879 confirmed Removes, 1,481 confirmed Clears, 1,236 replaced keys, 41,392 hits under a greatest age and 11,192 misses past it.
Clients packed 20 GB, and read 164 GB from near copies. In the crowds, 25 restores timed out and 2 were shed, which the checker excuses on capped links.

The project's own check found no violation in `harsh` (seed 620001), `racks` (620004), `rolled` (640001) or, at 91844734, `ssd` (630010). They made 132,459 calls, with 324,454 hits. `test_two_nodes.py` passed at 91844734.

## What had not been attacked on real processes

| What | How | Result |
|---|---|---|
| The writer's own node takes a piece | Twelve nodes in six racks, with one parity and with two. Writers on the node's address, in a pod, and with no node. The node was sound, draining, cut off, paused and dead. | All 342 publishes were stored, and no rack had too many pieces. A node that was not sound got none. Conversations on sound nodes kept to their groups. All 312 restores were whole, also without the writer's rack. |
| A starting node and another pool's server | 160 starts, half with data. The other pool had nodes of the same names. The own servers were silent for up to 0.3 s. | No hold, and none of 12,000 reads missed in either pool. A longer silence found the bug above. |
| Relays with two parities | 24 crowds of 48 readers on 24 nodes, raw and packed. Two holders or relays were killed or paused in 21 of them. | All 1,152 restores were whole, through 9,110 relayed reads. |
| `CallOptions::lend` | 7,780 loans under the faults above. 1,135 were read 1.5 s late. | No crash, no loan after its call, and no lent buffer written. A slot that was read at once never held a removed Put. 94 slots held other bytes by then, as a loan may. |
| A partition just after packet loss | 510 nodes. One metadata server was cut off for 6 s, six times: twice each after no loss, 10% and 25%. | All 1,967 restores were whole, and the slowest after a cut took 1.7 s. All 2,868 second Puts were told "exists". No node was given up. |

The test of loans compares bytes, and does not compute the loan's checksum as a GPU would.

## Second reading

| Test | Is it as strict as it should be? |
|---|---|
| The simulator's `PackerOf` | Yes. It reads the header past a short piece, and so relies on the writer's staging being contiguous. The header has the raw bytes' checksum, so a wrong read finds no Put, and fails the run. |
| `TwoParities.ANewReaderDoesNotGoBackToASilentNode` | Yes. Its 1.3 s lies between two waits of half a second and three. With d4af8058 undone, it fails for two of its six pairs. No listed mutant keeps that so. |
| `test_adapter_files.py` | **It was not.** Eight of 13 faults planted in `_files.py` passed it, among them a kept hash that never changes, and `tokenizer.json` left out. With two new tests, two pass: a second write within one tick of the clock, and a model named on Hugging Face. |
| `sharing_test.cc` | Mostly. It went with its mechanism. By their names, the `Near` scenarios and the keeper's tests cover most of its nine tests. None is named for a shared restore that is declined, which three covered. |
| `leader_fan_out_test.cc`, `restore_call_test.cc` | Yes. What went tested the relay for one server and the old keeper's fetches, which are gone. |
| `restore_test.cc` | Yes. Three tests of "all was given back" went with that claim, and seven are new. |
| `pod_has_no_node.py` | **No.** It was the test on real processes that a pod's node takes a piece. 807c0956 brought that back with unit tests alone. |
| `schedule_test.cc`, `test_checker.py` | Stricter: tighter bounds, and fewer excuses for a refused Put. |
| `leader_session_test.cc`, `publish_test.cc` | Yes. They now see a grace period by a read, since a Put is no longer refused. |
| `test_vllm_accepted.py`, `test_vllm_fleet.py`, `test_vllm_models.py` | Yes, by their changed lines. Hits are still exact numbers, and answers are compared as before, or bit for bit. Not run. |

## Not checked

Engines, GPUs, upgrades, the chart, real drives, wall clocks that jump, erasure, and any load above that of twelve busy nodes. The outside checker's direct checks were not run.
The runs were short, and drew only 161 faults, so many kinds were never drawn.
