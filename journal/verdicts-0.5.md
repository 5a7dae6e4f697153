# Verdicts on the promises of 9484a8c, at commit 829d608c

The ids are those of [the frozen list](promises-at-9484a8c.md). The checker is an independent one, and is not in the repository. It runs the release build as separate processes, records what clients send and get back under faults, and judges that record.
It takes the servers' word only for what they evicted or gave up, for the gauges of `status`, and for what was on SSD before a power cut.

**The record:** 10 runs of one pool, of 8 shapes, made 1,163,934 calls and verified 856,572 chunks, under 171 faults and operator's acts. The checker reported no violation, and caught all 100 planted ones.
The calls: 735,734 restores and Gets, 75,130 restores through shared buffers, 212,414 publishes, 41,730 Removes, 1,725 Clears, 27,295 lookups, 22,721 lookups of `versions`,
33,905 probes, 10,810 prefetches and 2,470 keeps. Among the faults: 29 losses that `status` or the gate allowed, 16 kills or pauses of metadata servers, 25 slow, lossy or congested links,
4 spells of a node that kept restarting, 9 ailing drives, and 2 restores of etcd, of which a metadata server missed 1.

**In these records no wrong byte was read, no loser's bytes were read, nothing that was removed or cleared came back, and no call of a running client outlasted its timeout by over 0.5 s.**

**Direct checks:** 42 of 43 held, in one run. One of them made 144,997 Removes through 23 more faults. Also, 5,404 first calls of new clients were all answered rightly through 36 faults of metadata servers, most with a name, or a dead, hung or other pool's address, in their lists.

**The earlier check,** at 0c0b2663, had 21 runs, 3,284,146 calls, 2,785,906 verified chunks and 506 faults; none of those is counted above.
**Only D45 rests wholly on that check,** since no power was cut in this one. These cases too were run only then: recorded pools with single copies, with seven shards (D116) and with five metadata servers (P9), and disks that were cloned, rolled back or torn (D61).

"Held" means that these checks found nothing, on small pools and a busy machine. Most test only part of a row's wording. An id is "broken" if any open bug breaks it, however rare its trigger.
Of 261 promises, 140 held, 26 are broken and 95 were not checked. Below, the record's checks are in backticks, and direct checks and bugs' scripts are in lower case.

## Broken

"Shown" means that the bug's script showed it at this commit. "Listed" means that it is counted from the README's "Known issues", and was not run.

| Ids | Evidence | Bug |
|---|---|---|
| D58 | Shown; new | busy_port_keeps_memory: `down` succeeds and leaves all kept memory, if another program has one of a stopped pool's ports. |
| D37 | drain_of_a_small_pool; not in the README | A drain from six nodes to four cannot end, since five pieces need five nodes. `status` says so, and no drain lost an object. If nodes that already hold a piece are no "place with room", the row is held. |
| P11 | Listed | old_drive_missed_remove |
| P11 | Shown | unreached_stranger, once a new node has joined it. A Clear (P10) was not tried there. |
| D76, D198 | Shown | false_report_holds_gate |
| B3, D110 | Shown | crash_loop_blocks_puts |
| D176, D183 | Listed | decoder_saves_no_answer |
| D170 | Listed | moved_model_shares_no_image |
| D111 | Shown | quota_leaves_holes |
| D207, D210 | Listed | old_drive_opens_late |
| D217 | Shown | slow_late_witness_holds_again |
| B2, P2, D214 | Listed | upgraded_pool_holds_for_nothing: saved objects miss until a release, though etcd lost nothing. |
| D140, D142 | Listed | readers_pass_memory_bound, and the shorter sharing of a disk read |
| B8, D101 | Listed | failover_at_full_load |
| P17, D19 | Shown | full_links_say_unavailable: 8 of 1,126 restores |
| B7, P7, D148 | Shown | late_without_memory |

None of the README's bugs was reported in the records. Their checks found nothing against B2, B3, B7, P2, P7, P11, D110, D214 or D217.

Five more of the README's bugs are open, and the promises are worded round them, so they change no verdict. Four were shown: silent_restore_has_no_witness (the first exception of P10 and P14),
unsaved_bar_revives_member (P16, X8; on a strict reading it breaks D114 and D121), sole_server_needs_etcd (D44, X15) and rebuild_has_no_bound (P9, D43, X18). The pool that fills only to 94% (X39) was not run.

B6, P5, P10, P14, D20, D52, D53, D66, D71, D86, D104, D114 and D121 were broken in the earlier check, and are now held. Their bugs' scripts passed at this commit, once each: late_payment_hides_objects, old_payment_counts_again,
one_name_leads_to_neighbour, needless_bars_free_runs, one_name_wrong_etcd, gate_failing_writes and original_dir_clears_copy.

Since that commit, `busy_port_keeps_memory` has been fixed, and the README lists the drain. D58 stays broken by `late_roll_leaks_old_folder`, and `starved_client_overloaded` breaks D124 too.

## Held

| Ids | By which check |
|---|---|
| B1, P1, P6, D18, D21, D23, D29, D72, D114, D122, D130, D156 | `P1 bytes`, `P6 losers`, `P7 buffers`, `D18`, `D21`; runs, wild_runs, wild_runs_on_ssd |
| P12, P16, D1, D36, D40, D70, D71, D109, D121 | `P2 saved`, `P2 superseded`, `P2 readable`: 699,034 reads of saved objects |
| B4, P3, D20, D151 | `P3 lease` (77,939 leases), `D151 guards` |
| B5, P4, P8 | lease_ends, dead_writer, `P8 writer` |
| D15, D22, D26 | `P7 deadline`, `B7`, `crash`; no_metadata_server |
| P9, D38, D42, D43, D66, D94, D99 | `P9 answers` when servers were lost, and no miss in a rebuild; failover_times. One run had two metadata servers. |
| P10, D56, D69, D81, D96, D120, D158 | `P10 cleared`, `P11 removed` (38,726 Removes and 1,607 Clears confirmed, with no excuse), `D69 twice`; remove_with_no_node, bars_outlive_rewrites. The room for bars was never filled. |
| P13, D39, D49, D50, D52, D53, D55 | `D49 status`, `D52 restart`, `D53 gate`; commands, memory_outlives_mistakes |
| P14, D46, D68, D213, D215, D216, D218 | `D213 hold`, `D216 held`, `D68 etcd`, and nothing undone across 2 restores; holds |
| P18, D44 | `P18 remove fails`, `P9 answers`; etcd_without_quorum |
| D35 | `D35 given up`: no node was given up for a lossy or full link. In the earlier check, metadata servers on overfull links did drop each other, which the row's bound on round trips may excuse. |
| D60, D104, D105, D106, D107, D108, D135, D138 | `D104 room`, `D105 drive evicts`, `D135 reads evict`, `D106 put fails`; room_elsewhere |
| D45 | **Only the earlier check:** `D45 power` (138 objects) |
| D57, D61, D62, D63 | Bytes and saved objects under faults of disks and images; unclean_start |
| B6, P5, D16, D17, D27, D48, D86, D103, D113, D115, D116, D117, D118, D119 | `P5 winners`, `P5 exists`, `P5 told`, `D27 no way round`; one_rack, buffer_changes, runs, awkward_runs, true_reasons. Seven shards were recorded only in the earlier check. |
| D124, D128, D129, D132, D144, D150 | `P2 readable`, 5,477 relayed reads (but see the timeouts in crowds, below); idle_capped_link, too_many_calls. The first and last were checked for direct restores only. |
| D145, D146 | `D145`, `D146`; waits, waits_in_a_hold |
| D154, D155, D157, D159 | The ranks' records; shared_buffers (D155 for namespaces only) |
| D160, D161, D163, D164, D165, D166, D167, D168 | `D160 phantom`, `D163 wish` (7,032 wishes); probe_and_prefetch, wishes |
| D24, D73, D80, D226 | No object lost to overlapping buffers; `D73`, `D80` (at rest only), `D226 refused` |
| D25, D31, D32, D33, D34, D47, D54, D59, D64, D85, D87 | limits, names, local_pool_ends, down_and_up, foreign_folder, commands, kept_memory_ends, too_much_memory, write_budget, probes |
| D196, D199, D200, D203 | orders_and_leave |
| D2 | quick_start (not the wheel) |
| D5, D6, D7, D8, D9, D11, D74, D77, D78, D79, D82 | `D6 trespass`, with 2 changes of the token; tokens, replayed_login, secrets, tls, listens_on_loopback, kept_memory_ends |

## Not checked

| Ids | Why |
|---|---|
| B9, D14, D51, D67, D95, D102, D131, D133, D134 | Need scale |
| P15, D212, D219, D220 | Other recoveries of etcd |
| D28, D41, D83, D84, D93, D97, D98, D112, D125, D126, D127 | Times, shares and placement that the record does not judge |
| D65, D136, D137, D139, D141, D143, D162 | Details of the SSD |
| D30, D147, D149, D152, D153 | The client's process |
| D4, D88, D89, D90, D91, D169, D171-D175, D177-D182, D184-D193 | Engines |
| D3, D92, D194, D195, D197, D201, D202, D204, D221-D225 | Tools and deployment |
| D12, D13, D205, D206, D208, D209, D211 | Upgrades and formats |
| D10, D75, D100, D123, D227-D234 | Tenants and hostile clients |
| X1-X41, C1-C29 | Exceptions and disagreements, not promises |

## Every report of this check

| Report | Why |
|---|---|
| drain_of_a_small_pool failed | D37, above. |
| 49 of 1,227 restores in crowds timed out, which the checker notes and excuses | The harness has the readers of one host name random nodes of other hosts as `local_node`, which no sound set-up does. Four more runs, not counted above, varied that. With no failure in the crowd, 9 of 691 still timed out. With no failure and one node for each host, 0 of 714 did. With no `local_node`, 0 of 1,212 did. So it is laid to the harness. Why those readers stall, while others take under a second, was not traced. |
| 19 misses of saved objects, excused | They lie in the one spell in which two nodes were cut off until they were given up. That is more than the pool promises to outlive. |
| 4,008 misses of held objects | They followed a restore of etcd, before its release, as P14 says. |
| 6 guards fired under a lease, excused | Each followed a node's death or damage that was done on purpose, as D151 allows. |
