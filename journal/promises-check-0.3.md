# The promises of 0.3, checked from outside

This holds the system to [the frozen list](promises-list.md) of 113 promises. Whoever ran it wrote none of the system, and changed nothing in it.
**Everything here is of commit 624c336.** So a bug that is called known or new was so there, and may have been fixed since.
[Earlier checks](#earlier-checks) are at the end.

**85 rows held, 17 are broken, and 11 were not checked.** Of those that held, 81 rest on this check's own record, and 4 only on the project's tests.
No wrong byte was read. No known issue covers D14, D19, D37, D40, D52, D65 and D73. 7 of the 16 histories that ended reported violations. No seed was run twice.

**The machine was starved.** Its host took up to half of each core, and clients stalled for up to 3.5 s. So the histories made half as many calls as
the last check's, with far fewer faults, and times are poor evidence.

## How

- **Histories.** Three etcd members, three metadata servers, 4 to 12 nodes and five clients are each a process in a network namespace of its own. The
  clients record every call, with payloads that name their Put. Meanwhile processes are killed, paused, cut off and slowed, and disks are swapped and
  damaged. *Stories* act as an operator does. Whenever `status` or the restart gate allows a loss, that loss may follow at once, and everything is then read.
  The recorder and checker use only the `kvtarn` command and the Python client, are not in this tree, and must first catch 71 planted violations.
  In every run a tenant attacks, and signals interrupt calls.
- **The wider faults** are lost packets, servers that crash again and again, a supervisor that restarts what exits after etcd went back, an etcd that
  fills, drives that hang, fail or fill, and Removes that a node misses. A preloaded library stands in for those drives, and turns io_uring off.
- **The newest** are staggered restarts of all nodes, a gate that is asked beside a slow or read-only drive, a drive that fails during another
  node's restart, and thousands of Removes while a node is away. From run 7 on, two clients also publish the same 1,100 keys at once.
- **More checks.** An eviction while no node is 70% full is a violation. So is a patient Put that fails in a roomy pool with no fault, and any loss in a
  graceful restart with no calls. Neither an absent node nor an old disk excuses the return of a removed object.
- **Direct checks** try commands, limits, times, tokens and TLS.
- **Quiet pools,** 70% to 85% full, have no calls, while nodes stop gracefully or stall and metadata servers die, in any overlap. Nothing may be lost.
- **The project's own tests:** 54 cases of `tests/bugs/`, and no other suite.

## Every run

In all: 747,334 calls, 397,343 chunks verified, and 235 faults. A *roomy* pool never has to evict: those of runs 1, 3, 4, 7, 10, 11, 13 and 15.
`pieces-reckless` loses more nodes than it can spare, so its misses are not judged. The `budget` pools have the default write budget.

| Run | Pool | Kinds of fault | Seed | Seconds | Calls | Faults | Violations |
|--:|---|---|--:|--:|--:|--:|---|
| 1 | `pieces-drives` | the wider | 248592440 | 361 | 49,435 | 16 | none |
| 2 | `pieces-budget-small` | the wider | 446613111 | 323 | 56,459 | 25 | none |
| 3 | `pieces-racks` | the first set | 947043070 | 288 | 36,209 | 8 | **1 of `P9 answers`** |
| 4 | `pieces-secure` | the first set, and the wider | 718262176 | 281 | 15,090 | 11 | **1 of `P2 readable`** |
| 5 | `pieces-full` | the first set, and the wider | 687480936 | 407 | 55,634 | 15 | none |
| 6 | `pieces-reckless` | the first set | 998731426 | 301 | 34,507 | 28 | none |
| 7 | `pieces-drives` | the newest | 135921802 | 393 | 54,999 | 8 | **1 of `B7 refused`** |
| 8 | `pieces-budget-racks` | the newest | 1047841316 | 326 | 53,506 | 9 | none |
| 9 | `three-full` | all | 452612961 | 415 | 62,810 | 21 | **1 of `P7 deadline`** |
| 10 | `roomy-ssd` | all | 269146862 | 365 | 53,967 | 16 | **1 of `D19 corrupt`** |
| 11 | `pieces-small` | the newest, and restarts | 751296030 | 246 | 44,489 | 7 | none |
| 12 | `pieces-capped` | all | 199062867 | 195 | 43,374 | 15 | **27 of `D53 gate`, 18 of `P2 saved`** |
| 13 | `pieces-drives` | the wider, and the newest | 789480953 | 327 | 44,172 | 11 | none |
| 14 | `pieces-budget-small` | the wider, and the newest | 747533636 | 324 | 49,854 | 10 | none |
| 15 | `pieces-racks` | the first set | 731469968 | 468 | 61,806 | 18 | **1 of `D73 leak`** |
| 16 | `pieces-reckless` | the first set | 113047453 | 344 | 31,023 | 17 | none |
| 17 | `pieces-secure` | all | 950914941 | | | | **No verdict:** it ran out of time |
| 18 | `roomy-single` | no stories | 469691736 | | | | **No verdict:** it ran out of time |

| Run | What its record shows |
|--:|---|
| 3 | One read said "unavailable" after 1.6 s, with a node dead and two metadata servers just killed. Starved etcd had not answered for the two seconds before, and the client stalled. The cause is not proven. |
| 4 | One Get gave nothing after 27 ms, just after every client had stalled for 3 s. Restores beside it said "overloaded", and the object was read 0.7 s later. It was probably shed, but a Get does not say. |
| 7 | One Put ended as "unknown", in a failover that a starved server caused. No row forbids that. |
| 9 | One Put ended 0.8 s after its timeout, while all five clients stalled. |
| 10 | A bug: [an I/O error is called "corrupt"](#the-new-bugs). |
| 12 | All nodes and metadata servers of a full pool had restarted. The nodes came back over 4 s, Puts began, and 23 objects were evicted while only some of their pieces had been reported. X4 allows that. The log has no line for such an object as a whole, so the checker saw no eviction. |
| 15 | A bug: [a copied drive](#the-new-bugs). |

| Other runs | Result |
|---|---|
| 35 direct checks | 32 held. **`replayed_login`, `slow_node` and `slow_relay` [failed](#other-failures)**. 17 were run again, and held; ten more ran out of time |
| 8 quiet pools, with 43 rounds of faults | **One lost an object** |
| Three pools, with two staggered restarts each | None lost an object. A first try of that script broke on a mistake in it |
| The 7 cases of open bugs | 5 showed their bug. `surge_wasted` and `turn_liars pool` did not |
| 47 cases of fixed bugs | 41 passed. **Four [showed their bug](#other-failures), and two reached no verdict** |

## The new bugs

None was among the README's known issues.

- **A drain or a repair evicts if the SSDs are slow to flush (D37, D40).** Each flush took 0.7 s, nobody put, and the SSDs were 80% full. 61 to 64 of 1,020 objects went, in six runs of six.
  All of those restarted the nodes first; two runs without that, one of them with a third of the objects, lost nothing. Nor did flushes of 0.4 s or less. By the code, the repairs themselves make their targets
  lag, and an object is evicted when no target is left to mend it.
- **A node that starts on a copy of another's drive makes that one leak (D73).** The replicas move to the copy in the index, and the originals are never freed, even
  by a Clear. A script showed it in two runs of two, and not with an empty drive.
- **An I/O error is called "corrupt" (D19),** if no other replica is in reach, though nothing has failed a checksum. A script showed it in two runs of two, and not with a sound drive.
- **One object of 253 was evicted in a restart (D52), once.** Six of eight nodes of 24 MiB had stopped gracefully, the pool was 85% full, and nobody put. It went as the third
  came back. Repairs that stand in for restarting nodes may have overfilled one. No later try repeated it.

## Other failures

| Case | Runs |
|---|---|
| `ssd_readers_deadlock` (D65) | On two or three busy cores, 133 to 321 of its 400 Gets gave up, in four runs of four. Where that was counted, they ended as "overloaded". On eight calm cores all 400 were read in 9 s. |
| `overloaded_after_pause` (D19) | 3, 12 and 11 of 12 restores failed on starved cores, some by timeout. On calmer cores none of 36 did. |
| `repair_outruns_budget` (D37) | It lost 14 of 999 objects on starved cores, and its `drain` 8, which it allows. On calm cores it lost none. That is probably the slow flushes. |
| `link_file` (D83) | One restore timed out on starved cores. Of three more runs, two passed and one reached no verdict. |
| `drive_changes_node`, `idle_client_stranded unused` | Their set-up failed on starved cores. Each passed in a second run. |
| `rebuild_cut_short` | It passed, but could not yet read 43 objects. A second run waited for the rebuild, and found all 200,000. |
| `slow_relay` (D14) | 5 of 138 restores timed out. The last check saw that only on the slow relay's own machine; this one did not tell them apart. |
| `slow_node` (D41) | No restore failed, but the median was 0.3 s where the check allows 0.2. On calmer cores it held. |
| `replayed_login` (D7) | It needs a proxy, which [a fix](bug-port-squatter.md) forbids. Its replacement held. |

## What the check cannot see

- It believes the leaders' log about evictions. In a full pool it would not notice that the wrong objects went, or too many, unless no node was 70% full.
- "Overloaded" is never a violation, nor is a timeout in a crowd, on a slow or lossy link, or in a client that stalled. A patient Put that fails during a fault is only counted.
- Many stories never came up in a run that ended: whole drains, retirements, crowds, two holders away for long, a new token, reading alone, and a stall of etcd in a handover.
- No packet is delayed or reordered, and no clock was changed. No history has more than 12 nodes, or mixes releases.
- No engine, GPU, Kubernetes, sanitizer or second machine was used.

## The verdicts

*Held* means only that the named check ran and found nothing. *Histories*, *direct* and *a script* are this check's own record. *The README* means that the
verdict is taken from its known issues, and was not seen here. A known issue is named by words from its line. A name in backticks is a case in `tests/bugs/`.

Others have reported bugs at this commit that this check did not meet, and did not run: wrong state behind LMCache (D89, D90), removed objects that return from a
half-drained node (P11), and losses after an upgrade or a rollback (D12, D46). Two known issues break no row's bound: a healthy node that is marked as slow, and a pool that fills to 94%.

| Row | Verdict | Rests on | Notes |
|---|---|---|---|
| B1 | held | histories | |
| B2 | **broken** | the README | Known issue "In an upgrade from 0.2.0", whose test was not run here. In the histories no object was lost without its eviction |
| B3 | held | histories | |
| B4 | held | histories | |
| B5 | held | direct | 300 leases outlived two leaders, and ended after 2.1 s. `rebuild_endless` passes |
| B6 | held | histories | Five clients race for a key |
| B7 | **broken** | the README | Known issue "If a metadata server's clock is ahead", by which a recovery at times does not mend the pool. Held in the histories |
| B8 | not checked | nothing | It needs a whole large machine |
| B9 | not checked | nothing | It needs a whole large machine. The full shape failed on saturated cores in the last two checks |
| P1 | held | histories | |
| P2 | **broken** | the README | Known issue "In an upgrade from 0.2.0", whose test was not run here. In the histories no object was lost without its eviction |
| P3 | held | histories | |
| P4 | held | direct | 300 leases outlived two leaders, and ended after 2.1 s. `rebuild_endless` passes |
| P5 | held | histories | Five clients race for a key |
| P6 | held | histories | |
| P7 | held | histories | With forks and interrupted calls. But see run 9 |
| P8 | held | histories, direct | |
| P9 | held | histories, direct | But see run 3. A lookup waited 0.13 to 0.26 s after a kill, 0.32 to 0.43 s after a pause, and 0.72 to 0.86 s after two; the check allows busy cores 0.6 s more than the bound |
| P10 | **broken** | project's tests | Known issue "If a metadata server's clock is ahead": `fast_clock_undoes_clear`. Held in the histories |
| P11 | held | histories | Also with no excuse for absent nodes or old disks. As worded (X26), it does not cover the known issue "A drive that was last used by release 0.2.0" |
| P12 | held | histories | |
| D1 | held | histories | |
| D2 | held | direct | Only the quick start. The wheel was not built |
| D3 | not checked | nothing | |
| D4 | not checked | nothing | No engine was run |
| D5 | held | direct | |
| D6 | held | direct | |
| D7 | held | direct | For a watcher. No attacker in the middle of TLS was tried |
| D8 | held | direct | |
| D9 | held | direct | |
| D10 | held | direct | The limit of 4,096 was not tried |
| D11 | held | direct | `kept_memory` and `catalogue_gives_prompts` pass |
| D12 | **broken** | the README | Known issue "In an upgrade from 0.2.0", whose test was not run here. No history mixed releases |
| D13 | not checked | nothing | |
| D14 | **broken** | direct | **No known issue covers it.** [`slow_relay` failed again](#other-failures) |
| D15 | held | histories, project's tests | `client_thread_no_memory` and `client_no_descriptors` pass |
| D16 | held | histories, direct | |
| D17 | held | histories, direct | |
| D18 | held | histories | |
| D19 | **broken** | histories, a script | **No known issue covers it.** [An I/O error is called "corrupt"](#the-new-bugs). See also [`overloaded_after_pause`](#other-failures) |
| D20 | held | histories | |
| D21 | held | histories | |
| D22 | held | direct | |
| D23 | held | histories | |
| D24 | held | histories | |
| D25 | held | direct | `big_publish_lapses` passes |
| D26 | held | direct | |
| D27 | held | histories, direct | |
| D28 | held | direct | |
| D29 | held | histories | With forks and interrupted calls. `fork_child_hangs` and `ctrl_c_call_lives_on` pass |
| D30 | held | histories | With forks and interrupted calls. `fork_child_hangs` and `ctrl_c_call_lives_on` pass |
| D31 | held | histories, direct | |
| D32 | held | direct | |
| D33 | held | direct | |
| D34 | held | direct | |
| D35 | **broken** | project's tests | Known issue "If a metadata server's clock is ahead". Direct: with 1% of packets lost, nobody was taken for dead |
| D36 | held | histories | |
| D37 | **broken** | a script | **No known issue covers it.** [Slow flushes](#the-new-bugs) |
| D38 | held | histories, direct | |
| D39 | held | histories | Also beside drives that were dead, read-only or slow. But see run 12. `gate_failed_ssd`, `gate_empty_hung_ssd` and `gate_cut_off` pass |
| D40 | **broken** | a script | **No known issue covers it.** [Slow flushes](#the-new-bugs) |
| D41 | held | direct | [`slow_node` failed once](#other-failures) on starved cores, by its median alone |
| D42 | held | histories, direct | |
| D43 | held | histories | `rebuild_endless`, `rebuild_cut_short` and `younger_freed` pass |
| D44 | **broken** | project's tests | Known issue "A pool with only one metadata server": `sole_server_needs_etcd`. With three it held |
| D45 | held | histories, direct | |
| D46 | held | histories | With a supervisor. `recovery_restores_small_quota` passes |
| D47 | held | direct | |
| D48 | held | direct | |
| D49 | held | histories | |
| D50 | held | histories | |
| D51 | not checked | nothing | It needs a whole large machine. The full shape failed on saturated cores in the last two checks |
| D52 | **broken** | a script | **No known issue covers it.** [One object, once](#the-new-bugs). Held in the histories |
| D53 | held | histories | Also beside drives that were dead, read-only or slow. But see run 12. `gate_failed_ssd`, `gate_empty_hung_ssd` and `gate_cut_off` pass |
| D54 | held | direct | |
| D55 | held | direct | `roll_retried` passes |
| D56 | held | histories | |
| D57 | held | histories | Only one spoilt or interrupted image, and one stale one |
| D58 | held | direct | `image_outlives_upgrade` passes |
| D59 | held | direct | |
| D60 | held | histories | Also with the default budget. As worded, it does not cover a drive that is slow to flush |
| D61 | held | histories | With drives that hung, failed, filled or were read-only |
| D62 | held | direct | |
| D63 | held | direct | |
| D64 | held | direct | |
| D65 | **broken** | project's tests | **No known issue covers it.** [`ssd_readers_deadlock` fails on two or three busy cores](#other-failures) |
| D66 | held | histories | |
| D67 | not checked | nothing | It needs a whole large machine |
| D68 | held | histories | The servers stopped in three rollbacks of etcd. What they said was not checked |
| D69 | held | histories | |
| D70 | held | histories | |
| D71 | held | histories, a script | Only for short absences. In a full pool, X4 lets a fragment be evicted: run 12 |
| D72 | held | histories | |
| D73 | **broken** | histories, a script | **No known issue covers it.** [A copied drive](#the-new-bugs), in run 15 |
| D74 | held | direct | |
| D75 | held | project's tests | `quota_aimed` passes. Which of its own chunks a tenant loses is the known issue "A quota evicts a prompt from its head" |
| D76 | **broken** | project's tests | Known issues "Tenants that keep a node's link full" and "A thousand Clears": `turn_long_steps two`, `etcd_growth` |
| D77 | held | project's tests | `revoked_pool_token_holds_on` passes. No history replaced a token |
| D78 | held | direct | `etcd_new_authority` passes |
| D79 | held | direct | |
| D80 | held | histories | `quota_lost_names` passes |
| D81 | **broken** | project's tests | Known issue "If a metadata server's clock is ahead": `fast_clock_undoes_clear`. Held in the histories |
| D82 | held | direct | `doubt_tells_of_others` and `guess_anothers_prompt` pass |
| D83 | held | project's tests | [`link_file` failed once on starved cores](#other-failures) |
| D84 | **broken** | the README | Known issue "At three times the links' capacity", which did not show here (80%) |
| D85 | held | direct | `readyz_stale` passes |
| D86 | held | histories, direct | |
| D87 | held | direct | |
| D88 | not checked | nothing | No engine was run |
| D89 | not checked | nothing | No engine was run |
| D90 | not checked | nothing | No engine was run |
| D91 | not checked | nothing | No engine was run |
| D92 | held | project's tests | Only `roll_retried` and `stop_hook_after_blip`. The chart's suite was not run |

## Earlier checks

This file's history has them in full.

| Commit | Held | Broken | Not checked | Runs |
|---|--:|--:|--:|---|
| b8c7176 | 63 | 37 | 13 | |
| d29fd84 | 76 | 27 | 10 | 19 histories, with 1,563,643 calls and 533 faults |
| 534f031 | 92 | 17 | 4 | 16 histories, with 1,562,315 calls and 496 faults |

At d29fd84, eight histories reported violations, four of them of a Clear that was confirmed while etcd was behind. At 534f031 three did. That check found a gate that
said yes beside a bad drive, a repair that evicted after a power cut, and a large publish that collapsed; their cases pass now. In both, hundreds of 900 readers of
a hot prompt failed on saturated cores.
