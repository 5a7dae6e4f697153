# The promises of 0.3, checked from outside

This holds the system to [the frozen list](promises-list.md) of 113 promises. Whoever ran it wrote none of the system, and changed nothing in it.
**Everything here is of commit 534f031.** So a bug that is called open or new was so there, and may have been fixed since.
[Earlier checks](#earlier-checks) are at the end.

**92 rows held, 17 are broken, and 4 were not checked.** No wrong byte was read. [The new bugs](#the-new-bugs) lose saved objects in two ways, and
two of them explain what the last check could not. 3 of the 16 histories reported violations. No seed was run twice.

## How

- **Histories.** Three etcd members, three metadata servers, 5 to 12 nodes and five clients are each a process in a network namespace of its own. The
  clients record every call, with payloads that name their Put. Meanwhile processes are killed, paused, cut off and slowed, and disks are swapped and
  damaged. *Stories* act as an operator does: they drain, retire, relabel, roll and recover. Whenever `status` or the restart gate allows a loss, that
  loss may follow at once, and everything is then read. The recorder and checker use only the `kvtarn` command and the Python client, are not in this
  tree, and must first catch 71 planted violations. In every run a tenant attacks, and signals interrupt calls.
- **The wider faults** are lost packets (1% to 30%), servers that crash again and again, a supervisor that restarts what exits after etcd went back,
  an etcd that fills, and drives that hang, fail or fill. New this time are a node that starts with a dead drive, and Removes that a node misses
  before every metadata server dies. A preloaded library stands in for those drives, and turns io_uring off.
- **More checks,** of which only the last has a planted violation. The last two are new.
  - An eviction while no node is 70% full is a violation.
  - So is a patient Put that fails in a roomy pool with no fault.
  - With no calls, a graceful restart of every node at once may lose nothing. Nor may a drain or a repair, while the SSDs have room.
  - Reading alone may evict nothing, whatever the write budget.
  - Neither an absent node nor an old disk excuses the return of a removed object.
- **Direct checks** try commands, limits, times, tokens and TLS.
- **The project's own tests:** the scripts in `tests/bugs/`, and those of upgrades, the chart and the engines.

All of it ran on 8 cores of a shared, busy machine: two pools on four of them, and the rest on the other four.

## Every run

In all: 1,562,315 calls, 950,270 chunks verified, and 496 faults, of which 113 were losses that `status` or the gate had allowed.
A signal interrupted 4,294 calls, and 70,415 evictions were held against the nodes' room. Every kind of fault came, but for the story that drains a whole rack.
A *roomy* pool never has to evict, and a *full* one always does. `pieces`, `pieces-racks`, `pieces-drives` and `pieces-secure` are roomy.
`pieces-reckless` loses more nodes than it can spare, so its misses are not judged. The `budget` pools have the default write budget. There was no time for run 13.

| Run | Pool | Kinds of fault | Seed | Seconds | Calls | Faults | Violations |
|--:|---|---|--:|--:|--:|--:|---|
| 1 | `pieces-drives` | only the wider | 157547794 | 294 | 121,631 | 38 | none |
| 2 | `pieces-budget-small` | only the wider | 29286675 | 291 | 126,573 | 48 | none |
| 3 | `pieces-racks` | the first set | 13403246 | 266 | 117,800 | 37 | none |
| 4 | `pieces-reckless` | the first set | 818094377 | 256 | 85,761 | 46 | none |
| 5 | `pieces-secure` | all | 828568998 | 318 | 67,888 | 22 | **26 of `D24 overlap`, 95 of `D53 gate`** |
| 6 | `three-full` | all | 385323121 | 264 | 93,988 | 29 | none |
| 7 | `pieces-budget` | all | 137148517 | 290 | 110,010 | 27 | none |
| 8 | `pieces-full-racks` | the first set | 862088036 | 299 | 131,583 | 40 | none |
| 9 | `roomy-ssd` | all | 968463169 | 311 | 113,336 | 36 | none |
| 10 | `pieces` | the first set | 42254676 | 271 | 96,972 | 36 | none |
| 11 | `pieces-racks` | the stories of known bugs | 635469729 | 248 | 93,984 | 21 | none |
| 12 | `pieces-capped` | the first set | 641594404 | 247 | 81,410 | 22 | none |
| 14 | `roomy-single` | the first set | 359514072 | 208 | 65,747 | 38 | none |
| 15 | `pieces-racks` | no stories; 0.2.0 beside 534f031 | 870865213 | 306 | 89,561 | 19 | **2 of `B7 liveness`** |
| 16 | `pieces-full` | all | 939260757 | 212 | 88,174 | 23 | **5 of `D53 gate`** |
| 17 | `pieces-secure` | six that had not come | 241393030 | 238 | 77,897 | 14 | none |

| Other runs | Result |
|---|---|
| 36 direct checks | 33 held. **`replayed_login`, `too_far_apart` and `slow_relay` [failed](#other-failures)** |
| The 151 cases of fixed bugs | 150 passed, `quota_stock` in 520 s of its 600. **`readyz_stale` reached no verdict** |
| The 9 cases of open bugs | 8 showed their bug, and `surge_wasted` did not |
| `metadata_overload small` | It passed |
| `./dev test upgrade`, and `deploy` | 22 passed and one failed as expected; 26 passed |
| `./dev wheel` and the quick start; `./dev demo` in a fresh clone | Both worked. A first try of the quick start had left out `numpy` |
| 234 of the engines' tests, with vLLM's build for CPUs | 203 passed and none failed, before they were stopped after 22 minutes. Three more, run singly, passed |
| Six power cuts of a full pool, and a seventh whose script broke | None of the six lost an object. No SSD had less than 1/256 free |
| Twelve publishes of 16,384 keys, half of them beside busy loops | **One was not all stored** |
| The scripts of the new bugs | Each has its runs below. Three first tries of the gate's script broke on a mistake in it |

## The new bugs

None was among the README's known issues.

### The gate says yes beside a bad drive

A node with no working drive lets a piece leave its memory alone, to be repaired elsewhere. The leader agrees if enough other pieces are listed, and
counts those on an absent node too. So while a node is away by the gate's leave, such a drop makes an object unreadable. It is lost if that node does not
bring its piece back. The gate says yes in three such cases:

| The other node's drive | Why the gate says yes | Shown by |
|---|---|---|
| hangs, and is empty | A drive is probed by reading a replica | Run 5. A script lost 18 of 50 objects, in three runs of three |
| can be read, but not written | No write is tried | A script lost 38 and 36 of 150, in two runs of two |
| has failed, as `status` says | A drive that was given up is not in doubt | Run 16 lost three objects. With three nodes, a script could not read 5 to 8 of 130 during a restart, in three runs of three |

With a sound drive nothing failed, nor with a failed drive and no restart. For a hung drive that holds replicas the gate said no. Of seven other tries of the
third case, with three to seven nodes, five showed nothing, and two had pools so full that they may have evicted.

### A repair evicts after a power cut

This fits the object that the last check missed (D45). A repair counts as a new replica, even if it lands in empty memory, so the node's SSD evicts until
1/256 of it is free. A full SSD can be short of that, since it evicts nothing ahead that is larger than twice as much. An unclean start changes its order, and a
small replica may then come first. A script lost 2 of 99 objects that were wholly on SSD, in four runs of four, with no Put. With nothing to repair it lost none,
in two runs. The earlier object was small too, and one SSD was 99% full; but that run logged no evictions, so the likeness is all the proof.

### A large publish collapses under its own claims

This fits the publish that failed in the last check (D25). A call claims all its keys at once, and repeats and renews every claim. Once a round of that takes
over a second, the claims lapse and begin again. The objects here have 32 bytes, and the timeout is 30 s.

| The client's link | One call of 16,384 keys | Calls of 1,024 |
|---|---|---|
| 100 Mbit/s | 2.9 s | 1.5 s |
| 20 Mbit/s | 23 s | 5.5 s |
| 10 Mbit/s, three runs | **20 to 89 stored,** and over 73,000 claims lapsed | 7 s |

A lack of processor time does the same, which is how it first showed: on one core with five busy loops, one publish of three stored only 11,666.

### A test that fails at times

`readyz_stale` asserts that a node is ready as soon as `kvtarn up` has ended. On busy cores it was not in 5 starts of 15, and in 3 of 12, for up to 60 ms.
Half a second later it always was. That breaks no promise, but it fails the suite.

## Other failures

- **`slow_relay` (D14).** One relay was slowed to 0.5 MB/s, and 2 of 811 restores timed out. Two more runs had one timeout between them. There only the readers on that relay's own
  machine were slow, at 3.7 s a restore, and no other took 2 s. The check slows their loopback too, which a bad link would not.
- **Run 15, `B7 liveness`.** Beside a metadata server of 0.2.0, `status` is never healthy, as [pieces.md](../docs/pieces.md) says. The check waited for it twice.
- **`too_far_apart` (D13).** A server of 0.1.0 does not say which side to upgrade. The promise begins with 0.2.0, and this release does say it.
- **`replayed_login` (D7).** It records a login through a proxy, which [a fix](bug-port-squatter.md) forbids. Its replacement replays the packets of loopback, and held.

### A hot prompt

These are runs of `kvtarn bench fanout --wide`, the project's own benchmark. A first try did not start, for want of its folder.

| Servers | Readers | Links, Gbit/s | Prompt, MB | Cores busy | Readers that failed |
|--:|--:|--:|--:|--:|--:|
| 200 | 900 | 0.1 | 17.6 | 92% | **395** |
| 200 | 900 | 0.02 | 3.5 | 74% | 0 |

The first is the shape that failed at 3cd7f4d, here on too few cores, and the second does not replace it. It did not merely slow down: 45,282 relays
failed, and the median link received the prompt 4.4 times. It has to be run again on a larger machine.

## What the check cannot see

- It believes the leaders' log about evictions. In a full pool it would not notice that the wrong objects went, or too many, unless no node was 70% full.
  Under a write budget it accepts any eviction while Puts go on.
- "Overloaded" is never a violation, nor is a timeout in a crowd or on a slow or lossy link.
- A patient Put that fails during a fault is only counted. In the roomy pools, outside outages and slow links, 28 were refused, all in run 5,
  and 42 ended as "unknown".
- No packet is delayed or reordered, since this kernel has no `netem`. No clock was changed.
- In the histories the attacking tenant uses the real client, and sends junk. Only the scripts craft messages.
- No history has more than 12 nodes, and none lasts six minutes. So the hour for which fragments are kept never ends, nor the two minutes for which a
  restart is waited for.
- The engines' rows rest on the project's own tests. No GPU, no Kubernetes, no sanitizer and no second machine was used.

## The verdicts

*Held* means only that the named check ran and found nothing. A name in backticks is a bug's script, which showed its bug unless it is said to pass.
A known issue is named by words from its line in the README.

Others have reported bugs at this commit that this check did not meet, and did not run. They bear on rows that are held below: wrong state and a crash behind LMCache
(D89, D90), evictions in a staggered restart of all nodes or by reading (D52, D60), a pool with one metadata server and no etcd (D44), and `up` after many Removes (D34).

| Row | Verdict | Evidence |
|---|---|---|
| B1 | held | Histories |
| B2 | **broken** | New: [the gate beside a bad drive](#the-gate-says-yes-beside-a-bad-drive), in runs 5 and 16. Also the known issue "Recovering etcd from a disk that lacks the raising of a quota" |
| B3 | held | Histories |
| B4 | held | Histories |
| B5 | held | Direct: 300 leases outlived two leaders, and ended after 2.0 s. `rebuild_endless` passes |
| B6 | held | Histories, with 25 writers of a key |
| B7 | held | Histories, and the scripts about forks and token files |
| B8 | not checked | It needs a whole large machine. `metadata_overload small` passed, with 600 nodes and 30% of the load |
| B9 | not checked | The full shape [failed on saturated cores](#a-hot-prompt) again, so it is not shown to hold |
| P1 | held | Histories |
| P2 | **broken** | New: [the gate beside a bad drive](#the-gate-says-yes-beside-a-bad-drive), in runs 5 and 16. Also the known issue "Recovering etcd from a disk that lacks the raising of a quota" |
| P3 | held | Histories |
| P4 | held | Direct: 300 leases outlived two leaders, and ended after 2.0 s. `rebuild_endless` passes |
| P5 | held | Histories, with 25 writers of a key |
| P6 | held | Histories |
| P7 | held | Histories, with forks and interrupted calls, and their scripts |
| P8 | held | Direct: the key in 1.0 s, the space in 1.1 s. Histories |
| P9 | **broken** | Known issue "If etcd fills up just as a shard is handed over", which no run here showed. A lookup waited 0.05 s after a kill, 0.32 s after a pause, and 0.68 s after two |
| P10 | **broken** | Known issue "If etcd comes back with an older disk while every node is away": `clear_while_etcd_behind away`. Held in the histories |
| P11 | held | Histories, also with no excuse for absent nodes or old disks. As worded (X26), it does not cover the known issue "A drive that was last used by release 0.2.0" |
| P12 | held | Histories |
| D1 | held | Histories. Every loss there took a bad drive and a second node, which is D53 |
| D2 | held | The wheel was built and installed in an empty environment, and the quick start printed `3 miss`. On Debian 12 only |
| D3 | not checked | `./dev build` and `./dev demo` worked in a fresh clone, with the packages installed already, and none of 183 restores failed. The whole of `./dev test` was not run, and [one of its cases fails at times](#a-test-that-fails-at-times) |
| D4 | held | The project's own tests with vLLM on a CPU: the namespace covers every setting but the harmless |
| D5 | held | Direct, and the squatters' scripts |
| D6 | held | Direct |
| D7 | held | Direct, for a watcher. No attacker in the middle of TLS was tried |
| D8 | held | Direct |
| D9 | held | Direct |
| D10 | held | Direct: a Get took 0.9 ms, and 1.0 in a flood of handshakes. A silent stranger was dropped in 5.1 s. The limit of 4,096 was not tried |
| D11 | held | Direct |
| D12 | held | Run 15 lost nothing and failed no restore, and `./dev test upgrade` passed. But see [that run](#other-failures) |
| D13 | held | Direct, from 0.2.0 on. See [the check's failure](#other-failures) |
| D14 | **broken** | New: [only for readers on the slow node's own machine](#other-failures), and only if that is slow too |
| D15 | **broken** | Known issue "A client's own threads abort a process": `client_thread_no_memory` |
| D16 | held | Direct, and histories |
| D17 | held | Direct, and histories |
| D18 | held | Histories |
| D19 | held | Direct, and histories |
| D20 | held | Histories |
| D21 | held | Histories |
| D22 | held | Direct |
| D23 | held | Histories, with forks and interrupted calls, and their scripts |
| D24 | held | Histories |
| D25 | **broken** | New: [a large publish collapses](#a-large-publish-collapses-under-its-own-claims) |
| D26 | **broken** | Known issue "A client that has yet to make its first call loses the pool": `idle_client_stranded unused`. The direct check held |
| D27 | held | Histories. Direct: one Put waited, for 1.5 s, and `status` named the node |
| D28 | held | Direct: 8 MiB in 4.6 s, on a link of 20 MB/s that ten restores filled |
| D29 | held | Histories, with forks and interrupted calls, and their scripts |
| D30 | held | Histories, with forks and interrupted calls, and their scripts |
| D31 | held | Direct, and histories |
| D32 | held | Direct |
| D33 | held | Direct |
| D34 | held | Direct |
| D35 | held | Direct: in 30 s with 1% of all packets lost, no node was absent and no shard failed over. No clock was changed |
| D36 | held | Run 6 |
| D37 | held | Histories, and the scripts about drains |
| D38 | held | Direct, and histories |
| D39 | **broken** | New: [the gate beside a bad drive](#the-gate-says-yes-beside-a-bad-drive), in runs 5 and 16 |
| D40 | held | Histories |
| D41 | held | Direct: with one node of nine at 1 MB/s, none of 515 restores failed, and the longest took 0.3 s |
| D42 | **broken** | Known issue "If etcd fills up just as a shard is handed over", which no run here showed. Held in the histories, also with a full etcd |
| D43 | held | Histories. `rebuild_cut_short`, `rebuild_endless` and `younger_freed` pass |
| D44 | held | Direct, and histories |
| D45 | **broken** | New: [a repair evicts after a power cut](#a-repair-evicts-after-a-power-cut) |
| D46 | **broken** | Known issue "Recovering etcd from a disk that lacks the raising of a quota": `recovery_restores_small_quota`. Held in the histories, with a supervisor and without |
| D47 | held | Direct |
| D48 | held | Direct |
| D49 | held | Histories, with 42 losses that `status` allowed. It cannot know of a bad drive that nothing has touched |
| D50 | held | Histories |
| D51 | held | 900 readers on 200 servers, with a fifth of the bytes. See B9 |
| D52 | held | Histories: no object was lost when all nodes restarted at once. `slow_roll` and `retired_node_returns` pass |
| D53 | **broken** | New: [the gate beside a bad drive](#the-gate-says-yes-beside-a-bad-drive), in runs 5 and 16 |
| D54 | held | Direct |
| D55 | held | Direct, histories, and the scripts about rolls |
| D56 | held | Histories |
| D57 | held | Histories |
| D58 | held | Direct |
| D59 | held | Direct |
| D60 | held | Histories, also with the default budget. `rot_evicts_object` and `dead_drive_empties_pool` pass |
| D61 | held | Histories, with drives that were torn, wiped, hung, dead or full |
| D62 | held | Direct |
| D63 | held | Direct: one drive of two failed, the other kept its 31 MiB, and all 500 objects then outlived a further node |
| D64 | held | Direct |
| D65 | held | Both cases of `ssd_readers_deadlock` pass |
| D66 | held | Histories |
| D67 | not checked | It needs a whole large machine. `metadata_overload small` passed, with 600 nodes and 30% of the load |
| D68 | held | Histories |
| D69 | held | Histories |
| D70 | held | Histories |
| D71 | held | Histories |
| D72 | held | Histories |
| D73 | held | Histories |
| D74 | held | Direct |
| D75 | held | The scripts about quotas pass. Which of its own chunks a tenant loses is the known issue "A quota evicts a prompt from its head" |
| D76 | **broken** | Known issues "Two tenants together can stop others' restores" and "A thousand Clears": `turn_starve tenants`, `etcd_growth` |
| D77 | held | Run 17, and `revoked_pool_token_holds_on` passes. Two Puts ended as "unknown" in the loss of a node that followed |
| D78 | held | Direct |
| D79 | held | Direct |
| D80 | held | Histories, and `quota_lost_names` passes |
| D81 | **broken** | Known issue "If etcd comes back with an older disk while every node is away": `clear_while_etcd_behind away`. Held in the histories |
| D82 | held | Direct, and the scripts about guessing pass |
| D83 | held | `link_file` passes |
| D84 | **broken** | Known issue "At three times the links' capacity", which did not show here (90%). New: [a large publish](#a-large-publish-collapses-under-its-own-claims) |
| D85 | held | Direct. `readyz_stale` [reached no verdict](#a-test-that-fails-at-times) |
| D86 | held | Direct, and histories. `status_forgets_nodes` passes |
| D87 | held | Direct |
| D88 | held | The project's own tests with vLLM on a CPU, of images and salts, and of a retrained adapter |
| D89 | held | The project's own tests of what vLLM, SGLang and LMCache refuse, most of them with no server running |
| D90 | held | The project's own tests of outages and failed loads, with vLLM, LMCache and SGLang's controller. An engine started before its pool. The known issue about `/reset_prefix_cache` was not run |
| D91 | held | The project's own tests: a pause or a change of role leaves the fleet's cache, and SGLang leaves the pool when its weights change |
| D92 | **broken** | Known issue "With etcd down, a metadata server's stop hook gives up": `stop_hook_after_blip`. With etcd down the wait is also up to an hour, not a minute. `./dev test deploy` passed, with pods as processes |

## Earlier checks

This file's history has them in full.

| Commit | Held | Broken | Not checked | Runs |
|---|--:|--:|--:|---|
| b8c7176 | 63 | 37 | 13 | |
| d29fd84 | 76 | 27 | 10 | 19 histories, with 1,563,643 calls and 533 faults |

At d29fd84, eight histories reported violations. Four were of a Clear that was confirmed while etcd was behind, one of an object missed after a power cut, and one of
reads that failed beside 0.2.0. Three, one of them among those four, had a leak that was the check's fault. A publish of 16,384 keys failed once, four scripts of fixed
bugs failed on saturated cores, and so did 832 of 900 readers of a hot prompt.
