# The promises of 0.3, checked from outside

This holds the system to [the frozen list](promises-list.md) of 113 promises. Whoever ran it wrote none of the system, and changed nothing in it.
**Everything here is of commit 84f2e6b,** but for [what a developer has added](#after-the-last-fixes). So a bug that is called known or new was so there, and may have been fixed or listed since.
[Earlier checks](#earlier-checks) are at the end.

**84 rows held, 19 are broken, and 10 were not checked.** Of those that held, 78 rest on this check's own record, 5 only on the project's tests, and D28 is carried over.
No wrong byte was read. No known issue covered D1, D14, D37, D39, D52, D53, D65 and D73, nor all that breaks D19 and D84. 7 of the 23 histories reported violations.
No seed was run twice on one pool. It all ran on eight cores of a shared machine.

## After the last fixes

The same recorder and checker ran once more at 17fc515, which has every fix to the servers and the client library. A developer started them. All 27 direct checks held.

| Pool | Seed | Calls | Faults | Violations |
|---|--:|--:|--:|---|
| `pieces-drives` | 144190454 | 73,330 | 20 | none |
| `pieces-budget` | 837432223 | 77,106 | 18 | none |
| `pieces-racks` | 187423155 | 79,952 | 27 | none |
| `three-full` | 778899309 | 76,445 | 18 | **71 of `P2 evicted with room`** |
| `pieces-secure` | 687904391 | 80,559 | 23 | none |
| `pieces-full` | 154692909 | 94,271 | 19 | none |
| `pieces-reckless` | 718523579 | 79,868 | 32 | none |

Those 71 were that pool's first evictions, 3 s after its first Put, and all were from SSD. By the leaders' logs, each SSD of 96 MiB had by then been sent 68 to 89 MiB. So the pool was full, and the check
seems to have judged by samples from before it filled. That is the developer's reading, and nobody else has checked it.

Every row that is broken in [the table](#the-verdicts) with no known issue has since been fixed or listed:

| Rows | Now |
|---|---|
| D1 | [Fixed](bugs/full-drive-empties-pool.md) |
| D39, D52, D53 | [Fixed](bugs/drained-bad-ssd-ends-wait.md) |
| D14 | Broken. Known issue "Readers of a hot prompt can time out" |
| D19, D65 | ["Corrupt" is fixed](bugs/io-error-called-corrupt.md). Broken by the known issue "A client that gets very little processor time" |
| D37 | [`retire` is fixed](bugs/retire-loses-its-witness.md). Broken by the known issue "Where every drive is slow" |
| D73 | Broken. Known issue "A node that is started on a copy of another node's SSD" |
| D84 | [The Puts are fixed](bugs/honest-puts-all-refused.md). Broken by the known issue "At three times the links' capacity" |

Two more rows should count as broken: B5, by the known issue "After all metadata servers have restarted", and D88, by "If two requests to vLLM give different images the same `uuid`".
That leaves **87 held, 17 broken and 9 not checked.**

## How

- **Histories.** Three etcd members, three metadata servers, 5 to 12 nodes and five clients are each a process in a network namespace of its own. The
  clients record every call, with payloads that name their Put. Meanwhile processes are killed, paused, cut off and slowed, and disks are swapped and
  damaged. *Stories* act as an operator does. Whenever `status` or the restart gate allows a loss, that loss may follow at once, and everything is then read.
  The recorder and checker use only the `kvtarn` command and the Python client, are not in this tree, and must first catch 71 planted violations, or 73 from run 3 on.
- **The wider faults** are lost packets, servers that crash again and again, a supervisor that restarts what exits after etcd went back, etcd's alarm for
  a full quota, 3,000 Removes that a node misses, staggered restarts of an idle pool, and drives that hang, fail, fill, flush slowly or turn read-only.
  A preloaded library stands in for those drives, and turns io_uring off.
- **From run 3 on,** signals interrupt calls. A tenant floods its own namespace and sends garbage to the servers, but for run 21. An eviction while no node is 70% full is a
  violation, unless a drive ails or is behind. So is any loss in a graceful restart with no calls. Neither an absent node nor an old disk excuses the return of a removed object.
- **Direct checks** try commands, limits, times, tokens and TLS.
- **The project's own tests:** 36 cases of `tests/bugs/`, 16 of the upgrade suite and 8 of the cluster suite.

## Every run

In all: 2,222,037 calls, 1,436,607 chunks verified, and 645 faults. Runs took 85 to 316 s. A *roomy* pool never has to evict: those of runs 1, 3, 6, 8, 10, 12, 14 and 19 to 23.
`pieces-reckless` loses more nodes than it can spare, so its misses are not judged. `pieces-budget` has the default write budget.

| Run | Pool | Kinds of fault | Seed | Calls | Faults | Violations |
|--:|---|---|--:|--:|--:|---|
| 1 | `pieces-racks` | the first set | 497823470 | 133,285 | 52 | none |
| 2 | `pieces-full` | the first set | 497823470 | 168,924 | 37 | **1 of `D19 corrupt`** |
| 3 | `pieces-drives` | all, the wider first | 207610206 | 118,879 | 32 | **102 of `P2 saved`, 8 of `D53 gate`, 7 of `P5 winners`, 935 of `P2 evicted with room`** |
| 4 | `pieces-capped` | a slow relay | 902728390 | 18,956 | 4 | **2 of `D14 own relay`** |
| 5 | `pieces-budget` | all, the wider first | 736789138 | 122,051 | 38 | none |
| 6 | `pieces-secure` | all, the wider first | 436019774 | 89,035 | 34 | **795 of `P2 evicted with room`** |
| 7 | `three-full` | all | 912304412 | 143,249 | 38 | none |
| 8 | `pieces-racks` | all, the wider first | 385505331 | 101,901 | 34 | none |
| 9 | `pieces-reckless` | all | 1051270175 | 102,637 | 61 | none |
| 10 | `pieces-drives` | all, the wider first | 991322277 | 67,797 | 13 | **33 of `P2 saved`, 12 of `D49 status`, 5 of `D53 gate`, 3 of `P5 winners`** |
| 11 | `pieces-budget` | all, the wider first | 492247644 | 87,226 | 17 | none |
| 12 | `pieces-racks` | all | 497111790 | 77,546 | 11 | none |
| 13 | `three-full` | all | 805995803 | 71,704 | 15 | none |
| 14 | `pieces-secure` | all, the wider first | 483915568 | 63,318 | 17 | none |
| 15 | `pieces-full` | all, the wider first | 412577061 | 84,032 | 18 | none |
| 16 | `pieces-reckless` | all | 682121072 | 74,872 | 24 | none |
| 17 | `pieces-full-racks` | restarts and drains | 861027514 | 115,601 | 17 | **3 of `D49 status`** |
| 18 | `pieces-capped` | all | 643830419 | 131,574 | 21 | **4 of `D49 status`** |
| 19 | `pieces` | drains, retirements, recoveries | 1062374896 | 111,728 | 25 | none |
| 20 | `roomy-single` | all | 18616790 | 104,610 | 59 | none |
| 21 | `pieces-secure` | restarts and a new token, with servers of 0.2.0 mixed in | 288535655 | 42,641 | 15 | none |
| 22 | `pieces-racks` | labels, damage, a gate beside a cut | 596404503 | 94,069 | 31 | none |
| 23 | `pieces-drives` | the same, and other disks | 388112535 | 96,402 | 32 | none |

| Run | What its record shows |
|--:|---|
| 2 | A garbled catalogue brought back an object that had been evicted, and whose space had been reused. It did fail its checksum, so "corrupt" was true. |
| 3, 10 | A bug: [one full file system](#the-new-bugs). Every object that missed was evicted while it was full, or within 1.5 s after. |
| 3, 6 | `P2 evicted with room` was the new check's mistake. It counted 1,709 evictions by a quota, which are logged like any other, and 21 in the second after that drive had room again. Later runs leave both out. |
| 4 | A bug: [a reader's own slow node](#the-new-bugs). |
| 17, 18 | The auditor was told "overloaded" three times running, for seven objects. Another test had starved it, for up to 1.9 s at a time. Where the record was looked into, other clients read the same object in 30 ms. That is [the starved client](#the-new-bugs). |

| Other runs | Result |
|---|---|
| The 24 first direct checks | 23 held. **`replayed_login` failed:** it needs a proxy, which [a fix](bugs/port-squatter.md) forbids. One that replays from a packet tap took its place |
| Four new direct checks, and later all 27 | All held |
| 7 cases of open bugs | All showed their bug |
| 29 cases of fixed bugs | 28 passed. **`overloaded_after_pause` [failed](#other-failures)** |
| 16 tests of the upgrade suite | 13 passed, two failed as expected, and **[one failed](#other-failures)** |
| 8 tests of several drives | All passed |
| A first start of run 3 | It broke on a mistake in the script, before any process began |

## The new bugs

None was among the README's known issues. Each has a script that shows it, and passes without its trigger.

- **One node's full file system has objects evicted from a nearly empty pool (D1).** 164 and 160 of 400 objects went, with no SSD over 6% full. A piece that
  leaves that node's memory takes its whole object along, where under a failed drive it goes alone. [ssd.md](../docs/ssd.md#bad-disks) and `status` do say that a full drive evicts.
- **A node that starts on a copy of another's drive makes that one leak (D73),** as at 624c336. The replicas move to the copy in the index. The original kept 70 after a Clear, and `status` said nothing.
- **Readers time out on their own node's copy of a hot chunk, if that node is slow and they are not (D14).** In run 4, 12 of 138 such restores timed out, and none of 7,294 elsewhere.
  With the node held to 1 MB/s, 3 of 21 and 4 of 19 did. A first script, which slowed only what the node sends, had slow restores and no timeout.
- **A client that gets little CPU is turned away by an idle pool (D19, D65).** Stopped for 0.5 s after every 10 ms, it gave up 16 of 94 and 446 of 467 calls before their timeout, Gets among them.
  By the code, pauses under 2 s still count as a slow link. [client.md](../docs/client.md) does allow "overloaded" where the client could not have delivered in time.

## Bugs that others found

Other testers wrote these scripts at the same commit. Each was run once here, without its control, and showed its bug. No known issue covered them.

| What | Rows |
|---|---|
| A node restarts in mid-drain, and dies before it has read its SSD. Without etcd, 40 Removes were confirmed, and all 40 objects came back. | P11 as it is worded now |
| A node whose SSD has failed is drained and stopped. The gate then allows a rack's restart, which kept 501 of 597 objects. | D39, D52, D53 |
| A drive that was out for 300 Removes, after 4,400 that it had obeyed, lost all 60 of its objects. The known issue says 4,096. | B2, P2 |
| Tenants that together exceed a link had all 48 of their Puts refused. | D84 |
| Two metadata servers are retired together. One command failed although its server had left. | D37 |

They reported more, about upgrades, retirements and LMCache, which was not run here.

## Other failures

| Case | Runs |
|---|---|
| `repair_outruns_budget drain` (D37) | On starved cores it lost 7 of 1,014 objects, which it allows; at 624c336 it lost 8. Five more runs lost none: two plain, one on a busy core, and two with nodes that were stopped again and again. The cause is not known. |
| `ssd_readers_deadlock` (D65) | It passed on eight cores. On two busy ones, 200 of its 400 Gets gave up in one run of two. That is probably the starved client. |
| `overloaded_after_pause` (D19) | 1 of 36 restores said "overloaded", on starved cores. It was not run again. |
| `test_an_upgrade_and_a_rollback_fail_no_call[metadata first-old]` | One restore said "overloaded", within seconds of the failures of runs 17 and 18. It was not run again. |

## What the check cannot see

- It believes the leaders' log about evictions. In a full pool it would not notice that the wrong objects went, or too many, unless no node was 70% full.
- "Overloaded" is a violation only if the auditor gets it three times running. A timeout is none in a crowd, on a slow or lossy link, or in a client that stalled.
- Most stories came up only a few times. Only one history mixes releases, and it has new clients only.
- No packet is delayed or reordered, and no history changes a clock or has more than 12 nodes.
- No engine, GPU, Kubernetes, sanitizer or second machine was used.

## The verdicts

*Held* means only that the named check ran and found nothing. *Histories* and *direct* are this check's own record, and *a script* is one that was run here and was not in this tree.
A known issue is named by words from its line. A name in backticks is a case in `tests/bugs/`.
Two known issues break no row's bound: a healthy node that is marked as slow, and a pool that fills to 94%.

| Row | Verdict | Rests on | Notes |
|---|---|---|---|
| B1 | held | histories | |
| B2 | **broken** | project's tests | Known issues "A node that was given up" and "while every node that ran since that disk is away": `given_up_node_loses`, `put_while_etcd_behind away`. Also "In an upgrade from 0.2.0". [The first takes fewer Removes than it says](#bugs-that-others-found). In the histories no object was lost without its eviction |
| B3 | held | histories | |
| B4 | held | histories | |
| B5 | held | direct | 300 leases outlived two leaders, and ended after 2.1 s. `rebuild_endless` passes |
| B6 | held | histories | Five clients race for a key. In runs 3 and 10 a second Put won after an eviction |
| B7 | held | histories | After a fast clock a pool can need a second recovery, as a known issue says |
| B8 | not checked | nothing | It needs a whole large machine |
| B9 | not checked | nothing | It needs a whole large machine. The full shape failed on saturated cores at d29fd84 and 534f031. Crowds of 60 broke no check |
| P1 | held | histories | |
| P2 | **broken** | project's tests | Known issues "A node that was given up" and "while every node that ran since that disk is away": `given_up_node_loses`, `put_while_etcd_behind away`. Also "In an upgrade from 0.2.0". [The first takes fewer Removes than it says](#bugs-that-others-found). In the histories no object was lost without its eviction |
| P3 | held | histories | |
| P4 | held | direct | 300 leases outlived two leaders, and ended after 2.1 s. `rebuild_endless` passes |
| P5 | held | histories | Five clients race for a key. In runs 3 and 10 a second Put won after an eviction |
| P6 | held | histories | |
| P7 | held | histories | With forks and interrupted calls. `token_file_blocks_calls` passes |
| P8 | held | histories, direct | |
| P9 | held | histories, direct | A lookup waited 0.05 s after a kill, 0.32 s after a pause, and 0.69 s after two, with a swap in etcd and a resend |
| P10 | **broken** | project's tests | Known issue "If etcd comes back with an older disk, and the metadata servers are started on it": `fast_clock_undoes_clear unrecovered`. Held in the histories, also with a supervisor |
| P11 | held | histories | Also with no excuse for absent nodes or old disks. As worded (X26), it does not cover the known issue "A drive that was last used by release 0.2.0", nor [a node that restarts in mid-drain](#bugs-that-others-found). Both break the present wording |
| P12 | held | histories | |
| D1 | **broken** | histories, a script | **No known issue covers it.** [One full file system](#the-new-bugs) |
| D2 | held | direct | Only the quick start |
| D3 | not checked | nothing | |
| D4 | not checked | nothing | No engine was run |
| D5 | held | direct | |
| D6 | held | direct | |
| D7 | held | direct | For a watcher. No attacker in the middle of TLS was tried |
| D8 | held | direct | |
| D9 | held | direct | |
| D10 | held | direct | With 600 stalled handshakes. The limit of 4,096 was not tried |
| D11 | held | direct | `kept_memory` and `catalogue_gives_prompts` pass |
| D12 | **broken** | project's tests | Known issue "In an upgrade from 0.2.0". Run 21 mixed the releases, and held. [One rolling upgrade failed on starved cores](#other-failures) |
| D13 | held | project's tests | Only `test_protocol.py` and `test_quota_rollback.py` of the upgrade suite. No two processes were too far apart |
| D14 | **broken** | histories, a script | **No known issue covers it.** [A reader's own slow node](#the-new-bugs). Held for every other reader |
| D15 | held | histories, project's tests | `client_no_descriptors` passes |
| D16 | held | histories, direct | |
| D17 | held | histories, direct | |
| D18 | held | histories | |
| D19 | **broken** | project's tests, a script | Known issue 'A restore says "corrupt"': `io_error_called_corrupt`. **None covers** [a starved client's "overloaded"](#the-new-bugs) |
| D20 | held | histories | |
| D21 | held | histories | |
| D22 | held | direct | |
| D23 | held | histories | |
| D24 | held | histories | |
| D25 | held | direct | |
| D26 | held | direct | |
| D27 | held | histories | What `status` names was not checked |
| D28 | held | **carried over from 624c336** | The order of turns on a link has changed since |
| D29 | held | histories | With forks and interrupted calls. `fork_child_hangs` and `ctrl_c_call_lives_on` pass |
| D30 | held | histories | With forks and interrupted calls. `fork_child_hangs` and `ctrl_c_call_lives_on` pass |
| D31 | held | histories, direct | |
| D32 | held | direct | |
| D33 | held | direct | |
| D34 | held | direct | |
| D35 | **broken** | project's tests | The same known issue, since it takes clocks that disagree. Direct: with 1% of packets lost, nobody was taken for dead |
| D36 | held | histories | |
| D37 | **broken** | project's tests, a script | **No known issue covers it.** [A drain on starved cores lost 7 objects](#other-failures), once. [`retire` can fail though its server has left](#bugs-that-others-found). `slow_flush_drain_evicts` passes |
| D38 | held | histories, direct | |
| D39 | **broken** | a script | **No known issue covers it.** [A restart after the drain of a node whose SSD had failed](#bugs-that-others-found). Held in the histories |
| D40 | held | histories | `slow_flush_drain_evicts kill` and `repair_outruns_budget` pass |
| D41 | held | direct | |
| D42 | held | histories, direct | |
| D43 | held | histories | `rebuild_endless` passes |
| D44 | **broken** | project's tests | Known issue "A pool with only one metadata server": `sole_server_needs_etcd`. With three it held |
| D45 | held | histories, direct | |
| D46 | held | histories | By the book, and with a supervisor |
| D47 | held | direct | |
| D48 | held | direct | |
| D49 | held | histories | But see runs 17 and 18 |
| D50 | held | histories | |
| D51 | not checked | nothing | It needs a whole large machine. The full shape failed on saturated cores at d29fd84 and 534f031. Crowds of 60 broke no check |
| D52 | **broken** | a script | **No known issue covers it.** [A restart after the drain of a node whose SSD had failed](#bugs-that-others-found). Held in the histories |
| D53 | **broken** | a script | **No known issue covers it.** [A restart after the drain of a node whose SSD had failed](#bugs-that-others-found). Held in the histories |
| D54 | held | direct | |
| D55 | held | histories, direct | `roll_retried` passes |
| D56 | held | histories | |
| D57 | held | histories | Only three spoilt or interrupted images, and one stale one |
| D58 | held | direct | `image_outlives_upgrade` passes |
| D59 | held | direct | |
| D60 | held | histories | Also with the default budget. As worded, it does not cover a drive whose file system is full |
| D61 | held | histories | With drives that hung, failed, filled, were slow or were read-only |
| D62 | held | direct | |
| D63 | held | project's tests | `test_several_drives.py` |
| D64 | held | direct | |
| D65 | **broken** | project's tests, a script | **No known issue covers it.** [The Gets of a starved client](#the-new-bugs) |
| D66 | held | histories | |
| D67 | not checked | nothing | It needs a whole large machine |
| D68 | held | histories | What the servers said was not checked |
| D69 | held | histories | |
| D70 | held | histories | |
| D71 | **broken** | project's tests | Known issue "A node that was given up": `given_up_node_loses`. Held in the histories. In a full pool, X4 lets a fragment be evicted |
| D72 | held | histories | |
| D73 | **broken** | a script | **No known issue covers it.** [A copied drive](#the-new-bugs). Held in the histories, which copied none |
| D74 | held | direct | |
| D75 | held | project's tests | `quota_aimed` passes. Which of its own chunks a tenant loses is the known issue "A quota evicts a prompt from its head" |
| D76 | **broken** | project's tests | Known issues "A thousand Clears" (`etcd_growth`), and "Tenants that keep a node's link full", whose test was not run here |
| D77 | held | histories | `revoked_pool_token_holds_on` passes |
| D78 | held | direct | `etcd_new_authority` passes |
| D79 | held | direct | |
| D80 | held | histories | `quota_lost_names` passes |
| D81 | **broken** | project's tests | Known issue "If etcd comes back with an older disk, and the metadata servers are started on it": `fast_clock_undoes_clear unrecovered`. Held in the histories, also with a supervisor |
| D82 | held | direct | `doubt_tells_of_others` passes |
| D83 | held | project's tests | `link_file` |
| D84 | **broken** | a script | Known issue "At three times the links' capacity", whose tests were not run here. **None covers** [tenants whose Puts are all refused](#bugs-that-others-found) |
| D85 | held | direct | `readyz_stale` passes |
| D86 | held | histories, direct | |
| D87 | held | direct | |
| D88 | not checked | nothing | No engine was run |
| D89 | not checked | nothing | No engine was run. Another tester reports wrong answers behind LMCache at this commit |
| D90 | not checked | nothing | No engine was run |
| D91 | not checked | nothing | No engine was run |
| D92 | held | project's tests | Only `roll_retried`. The chart's suite was not run |

## Earlier checks

This file's history has them in full.

| Commit | Held | Broken | Not checked | Runs |
|---|--:|--:|--:|---|
| b8c7176 | 63 | 37 | 13 | |
| d29fd84 | 76 | 27 | 10 | 19 histories, with 1,563,643 calls and 533 faults |
| 534f031 | 92 | 17 | 4 | 16 histories, with 1,562,315 calls and 496 faults |
| 624c336 | 85 | 17 | 11 | 16 histories, with 747,334 calls and 235 faults |

At d29fd84, eight histories reported violations, four of them of a Clear that was confirmed while etcd was behind. At 534f031 three did. That check found a gate that
said yes beside a bad drive, a repair that evicted after a power cut, and a large publish that collapsed; their cases pass now. In both, hundreds of 900 readers of
a hot prompt failed on saturated cores.

At 624c336, on starved cores, seven histories reported violations. That check found [drains that evicted beside slow drives](bugs/slow-flush-drain-evicts.md),
[an I/O error that is called "corrupt"](bugs/io-error-called-corrupt.md), and the copied drive. It also lost one object of 253 in the graceful restart of an idle pool, once.
That did not recur here, in eight such restarts.
