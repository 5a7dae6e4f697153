# The promises of 0.3, checked from outside

This holds the system to [the frozen list](promises-list.md) of 113 promises. Whoever ran it wrote none of the system, and changed nothing in it.
**Everything here is of commit d29fd84.** So a bug that is called open was open there, and may have been fixed since. This file's history has
the check of b8c7176, where 63 rows held and 37 were broken.

**76 rows held, 27 are broken, and 10 were not checked.** The histories showed one new bug: a Clear that is confirmed while etcd is
behind removes nothing. 8 of their 19 runs reported [violations](#the-violations). No seed was run twice.

## How

- **Histories.** Three etcd members, three metadata servers, 5 to 12 nodes and five clients are each a process in a network namespace of its own. The
  clients record every call, with payloads that name their Put. Meanwhile processes are killed, paused, cut off and slowed, and disks are swapped and
  damaged. *Stories* act as an operator does: they drain, retire, relabel, roll and recover. Whenever `status` or the restart gate allows a loss, that
  loss may follow at once, and everything is then read. The recorder and checker use only the `kvtarn` command and the Python client, are not in this
  tree, and must first catch 71 planted violations.
- **Wider histories** add lost packets (1% to 30%), servers that crash again and again, a supervisor that restarts what exits after etcd went back,
  an etcd that fills, drives that hang, fail or fill, the default write budget, a tenant that attacks, and calls that a signal interrupts. A preloaded
  library stands in for those drives, and turns io_uring off. They also have four more checks, for which no violation was planted:
  - An eviction while no node is 70% full is a violation.
  - So is a patient Put that fails in a roomy pool with no fault.
  - With no calls, a graceful restart of every node at once may lose nothing.
  - With no calls, nor may a drain or a repair, while the SSDs have room.
- **Direct checks** try commands, limits, times, tokens and TLS.
- **The scripts of the known bugs,** in `tests/bugs/`, and seven of bugs that others had just found.

All of it ran on 8 cores of a shared machine, with two or three pools and up to five scripts at a time, which kept those cores saturated.

## Every run

In all: 1,563,643 calls, 955,504 chunks verified, and 533 faults, of which 101 were losses that `status` or the gate had allowed.
A signal interrupted 2,125 calls, and 14,764 evictions were held against the nodes' room.
Every kind of fault and story came at least once.
A *roomy* pool never has to evict, and a *full* one always does. `pieces`, `pieces-racks`, `pieces-drives` and `pieces-secure` are roomy.
`pieces-reckless` loses more nodes than it can spare, so its misses are not judged.

| Run | Pool | Kinds of fault | Seed | Seconds | Calls | Faults | Violations |
|--:|---|---|--:|--:|--:|--:|---|
| 1 | `pieces-drives` | wider | 249233642 | 307 | 83,611 | 35 | **1 of `D73 leak`** |
| 2 | `pieces-budget` | wider | 195770574 | 320 | 105,892 | 34 | **1 of `D73 leak`** |
| 3 | `pieces-racks` | wider | 1008755181 | 346 | 84,997 | 29 | **1 of `D73 leak`, 3 of `P10 cleared`** |
| 4 | `pieces-full-racks` | all | 1073320963 | 295 | 91,870 | 29 | none |
| 5 | `pieces-secure` | wider | 26161550 | 344 | 62,797 | 24 | **22 of `P10 cleared`** |
| 6 | `pieces-reckless` | all | 262089249 | 289 | 69,546 | 42 | **1 of `D45 power`** |
| 7 | `three-full` | wider | 552415857 | 289 | 79,139 | 36 | **48 of `P10 cleared`** |
| 8 | `roomy-ssd` | wider | 648120164 | 332 | 97,038 | 42 | none |
| 9 | `pieces-drives` | wider: the new stories and crash loops | 1073631378 | 329 | 100,821 | 30 | **312 of `P10 cleared`** |
| 10 | `roomy-single` | all | 601369926 | 256 | 95,827 | 50 | none |
| 11 | `pieces-capped` | all | 370892716 | 262 | 111,703 | 30 | none |
| 12 | `pieces` | the stories of known bugs | 819378627 | 291 | 103,463 | 30 | none |
| 13 | `pieces-reckless` | power cuts | 913504273 | 229 | 37,791 | 3 | none |
| 14 | `pieces-racks` | no stories; 0.2.0 beside d29fd84 | 850345067 | 229 | 86,453 | 17 | **2 of `B7 liveness`, 126 of `P9 answers`** |
| 15 | `pieces-reckless` | power cuts and three others | 160168084 | 232 | 79,644 | 21 | none |
| 16 | `pieces-full` | wider | 99467110 | 192 | 85,279 | 33 | none |
| 17 | `pieces-secure` | some that had been rare | 480957553 | 197 | 76,660 | 22 | none |
| 18 | `pieces-racks` | three stories | 589707558 | 106 | 47,026 | 17 | none |
| 19 | `pieces-full-racks` | three stories | 362233839 | 121 | 64,086 | 9 | none |

| Other runs | Result |
|---|---|
| 24 direct checks | 22 held. **`limits` and `replayed_login` failed** |
| New direct checks, of D7, D10, D14, D27, D28, D35, D41, D45, D63 and D74 | All held |
| A new direct check of D13, with builds of 0.1.0 and 0.2.0 | **It failed,** on the words of 0.1.0. Two earlier tries came before that build was ready |
| `limits` again, and seven runs of its large publish alone | All held |
| `./dev wheel`, and `./dev demo` in a fresh clone | Both exited with 0 |
| The 108 cases of fixed bugs | 104 passed. **`restarts_fill_disk` and `full_ssd_never_attaches` showed their bug, and `slow_roll` and `quota_stock` ran past 300 s** |
| The 22 cases of open bugs | 18 showed their bug. `claim_hog_tenants`, `surge_wasted` and `ssd_readers_deadlock` did not, and **`guess_by_forgetting` broke on an assertion** |
| Those five again, on less busy cores | The four passed, `quota_stock` in 238 s, and the last showed its bug. A third run of `quota_stock` was stopped by hand |
| Seven scripts of bugs that others had just found | All showed their bug |
| `clear_while_etcd_behind` | It showed in three runs of three, and not in its control |
| `./dev test upgrade` | 16 passed, and one failed as expected |

### The violations

- **Runs 3, 5, 7 and 9, `P10 cleared`: a bug.** etcd came back with an older disk, and a supervisor restarted the metadata servers. They then confirmed a
  Clear whose cutoff, the next version of the old record, was below the generation of the newer objects. Those were read again after the recovery, and in
  run 9 before it. The restore came before the Clear, so X29 is no excuse. Every violation is of such a Clear, and every run with that story had some.
- **Run 6, `D45 power`: not explained.** One object that was on two SSDs missed after the power cut. The SSDs were full, one to 99%, and a repair
  lets a full SSD evict, so it may have been evicted. That pool did not log evictions. Seven more cuts with that log on (runs 13 and 15, and a direct
  check) lost none of 545 objects.
- **Run 14, `P9 answers`.** All three metadata servers restarted, and one failed 2 s after the rebuild had ended. For 12 s reads then said "unavailable"
  in place of "miss". All 126 were of keys that are removed or cleared in that workload, and none of those objects was read later. It looks like the
  second rebuild that the changelog gives as a cost beside 0.2.0, though that speaks only of Puts.
- **Run 14, `B7 liveness`.** While a metadata server is of 0.2.0, the gate never lets a rack of two nodes restart. [pieces.md](../docs/pieces.md) says why.
  But nodes can then not be upgraded by racks before the metadata servers are.
- **Runs 1 to 3, `D73 leak`: the check's fault.** It had not cleared the attacking tenant's objects at the end. It has since, and no later run had one.
- **`limits`: not explained.** A publish of 16,384 small objects, with a timeout of 30 s, was not all stored. The check did not keep the results. It ran
  while five pools started beside a compiler. Fourteen more such publishes were stored whole, in 2 to 6 s.
- **`replayed_login`.** It records a login through a proxy, and that command now fails, as [a fix](bug-port-squatter.md) means it to. Its replacement records
  the packets on loopback, and replays those. Nobody else has reviewed that change.
- **`restarts_fill_disk` and `full_ssd_never_attaches`.** The first lost 2,625 of 120,000 objects with 46 MiB still free for the catalogue, so not to
  its old cause; an SSD that is behind would explain it. In the second the node ran for 11 s and waited 65 s for a core. Both can fail on a busy machine.
- **The check of D13.** A server of 0.1.0 refuses this release with "use the same release", and so does not say which to upgrade. The promise begins with 0.2.0.

### A hot prompt

These are runs of `kvtarn bench fanout --wide`, the project's own benchmark.

| Servers | Readers | Links, Gbit/s | Prompt, MB | Cores busy | Readers that failed |
|--:|--:|--:|--:|--:|--:|
| 200 | 900 | 0.1 | 17.6 | 98% | **832** |
| 200 | 900 | 0.02 | 3.5 | 94% | 0 |

The first is the shape that failed at 3cd7f4d, here on too few cores, and the second does not replace it. It did not merely slow down: 48,682 relays
failed, and the median link received the prompt 3.4 times. It has to be run again on a larger machine.

## What the check cannot see

- It believes the leaders' log about evictions. In a full pool it would not notice that the wrong objects went, or too many, unless no node was 70% full.
  Under a write budget it accepts any eviction, except in a repair with no calls. That is why it misses `reading_evicts_on_tight_budget`.
- Any node's absence excuses any Remove of that time. "Overloaded" is never a violation, nor is a timeout in a crowd or on a slow or lossy link.
- A patient Put that fails during a fault is only counted. In the roomy pools of the wider runs, outside outages and slow links, 0 were refused
  and 14 ended as "unknown".
- No packet is delayed or reordered, since this kernel has no `netem`. No clock was changed.
- The attacking tenant uses the real client, and sends junk. It crafts no messages. No node starts with a dead drive.
- No pool has more than 12 nodes or 512 MiB on a node, and no run lasts six minutes. So the hour for which fragments are kept never ends, nor the two
  minutes for which a restart is waited for.
- No engine, no Kubernetes, no sanitizer and no second machine was used.

## The verdicts

*Held* means only that the named check ran and found nothing. A name in backticks is a bug's script, which showed its bug unless it is said to pass.

| Row | Verdict | Evidence |
|---|---|---|
| B1 | held | Histories |
| B2 | **broken** | `dead_drive_empties_pool`, `rot_evicts_object`, `retired_node_returns`: evictions that one bad disk or a restart brings about. Held in the histories |
| B3 | held | Histories |
| B4 | held | Histories |
| B5 | held | Direct, and `rebuild_endless` passes |
| B6 | held | Histories, with 25 writers of a key |
| B7 | held | Histories. `rebuild_endless`, `fork_child_hangs`, `token_file_blocks_calls` and `client_no_threads` pass |
| B8 | not checked | It needs a whole large machine. `metadata_overload` is an open bug |
| B9 | not checked | The full shape [failed on saturated cores](#a-hot-prompt), so it is not shown to hold |
| P1 | held | Histories |
| P2 | **broken** | `dead_drive_empties_pool`, `rot_evicts_object`, `retired_node_returns`: evictions that one bad disk or a restart brings about. Held in the histories |
| P3 | held | Histories |
| P4 | held | Direct: 300 leases outlived two leaders, and ended after 2.1 s. As worded (X18) |
| P5 | held | Histories, with 25 writers of a key |
| P6 | held | Histories |
| P7 | held | No call was late in the histories, and no buffer was written to after a signal. Its four scripts pass |
| P8 | held | Direct: the key in 1.0 s, the space in 1.5 s. Histories |
| P9 | **broken** | `etcd_full_at_swap`. Otherwise a lookup waited 0.06 s after a kill, 0.39 s after a pause, and 0.74 s after two, on saturated cores |
| P10 | **broken** | `clear_while_etcd_behind`, and runs 3, 5, 7 and 9 |
| P11 | held | Histories, as worded (X26). `removed_returns rebuild` brings back 20 of 60, and `removed_returns_from_ssd` 40 |
| P12 | held | Histories |
| D1 | **broken** | `dead_drive_empties_pool`. Held in the histories |
| D2 | held | The wheel was built and installed in an empty environment, and the quick start printed `3 miss`. On Debian 12 only |
| D3 | not checked | `./dev demo` exited with 0 in a fresh clone, with the packages installed already; 7 of its 422 restores failed, on saturated cores. `./dev test` was not run |
| D4 | not checked | No engine was run. The README lists open bugs, behind LMCache and of models that no test compares |
| D5 | held | Direct. The squatters' scripts and `lost_token_file_opens_pool` pass. SECURITY.md admits one more way to pass a login on, which was not tried |
| D6 | held | Direct, and run 5. D82 has what leaks |
| D7 | held | Direct, for a watcher, by [a check that was replaced](#the-violations). No attacker in the middle of TLS was tried |
| D8 | held | Direct |
| D9 | held | Direct |
| D10 | held | Direct: under a flood of handshakes a Get went from 11 to 17 ms, and a silent stranger was dropped in 5.3 s. The limit of 4,096 was not tried |
| D11 | held | Direct. `kept_memory` and `catalogue_gives_prompts` pass |
| D12 | **broken** | Run 14, and `test_gate_old_nodes.py`. Nothing saved was lost |
| D13 | held | Direct: this release refuses 0.1.0 and says which to upgrade, and `quota` names a server of 0.2.0. `./dev test upgrade` has the rollback. But see [the violations](#the-violations) |
| D14 | held | Direct: with one relay slowed to 0.5 MB/s, none of 417 restores timed out. The longest took 4.3 s of its 5 |
| D15 | **broken** | `client_thread_no_memory` |
| D16 | held | Direct, and histories |
| D17 | held | Direct, and histories |
| D18 | held | Histories |
| D19 | **broken** | `restore_spans_two_restarts`, and run 14 |
| D20 | held | Histories |
| D21 | held | Histories |
| D22 | held | Direct |
| D23 | held | Histories, with interrupted calls. `ctrl_c_call_lives_on` passes |
| D24 | held | Histories, and `alias` |
| D25 | **broken** | [Once, for no known cause](#the-violations): a publish of 16,384 keys was not all stored |
| D26 | held | Direct. A client that is idle while every metadata server is replaced never finds the new ones (`idle_client_stranded`) |
| D27 | held | Histories. Direct: one Put waited, for 1.6 s, and `status` named the node |
| D28 | held | Direct: 8 MiB in 4.1 s, on a link of 20 MB/s that ten restores filled |
| D29 | held | Histories. The four scripts about forks pass |
| D30 | held | Histories, with interrupted calls. `ctrl_c_call_lives_on` and the two scripts about exit pass |
| D31 | held | Direct, in the second run of `limits`, and histories |
| D32 | held | Direct |
| D33 | held | Direct |
| D34 | held | Direct |
| D35 | held | Direct: in 30 s with 1% of all packets lost, no node was absent and no shard failed over. No clock was changed |
| D36 | held | Run 7, with one loss of two nodes at once |
| D37 | **broken** | `drain_forgotten`, `retire_namesake_node`. Held in the histories |
| D38 | held | Direct, and histories. On a hung drive a node saves its memory, but had not ended after 20 s (`hung_ssd_never_stops`) |
| D39 | **broken** | `restore_spans_two_restarts`, and as D53. Held in the histories |
| D40 | held | Histories. `repair_cut_off` and `repair_overload` pass |
| D41 | held | Direct: with one node of nine at 1 MB/s, none of 308 restores failed, and the longest took 0.4 s |
| D42 | **broken** | `etcd_full_at_swap`. Held in the histories, also with a full etcd |
| D43 | held | Histories. `rebuild_cut_short`, `rebuild_endless` and `younger_freed` pass |
| D44 | held | Direct, and histories |
| D45 | **broken** | [Once, for no known cause](#the-violations): one object of 56, in run 6 |
| D46 | **broken** | `recovery_restores_small_quota`, if an undone quota's evictions count; and P10. No saved object was lost in the histories, with a supervisor or without |
| D47 | held | Direct |
| D48 | held | Direct, and `drive_changes_node` passes |
| D49 | held | Histories, and `drive_changes_node` passes |
| D50 | held | Histories, and `rack_exposure` |
| D51 | held | 900 readers on 200 servers, with a fifth of the bytes. See B9 |
| D52 | **broken** | `retired_node_returns`. In the histories no object was lost when all nodes restarted at once |
| D53 | **broken** | `test_gate_old_nodes.py`, beside nodes of 0.2.0. Held in the histories, also with hung drives |
| D54 | held | Direct |
| D55 | **broken** | `retired_node_returns`, and `roll_retried_unlabelled` for a roll that is repeated |
| D56 | held | Histories |
| D57 | held | Histories |
| D58 | held | Direct, and `image_outlives_upgrade` passes |
| D59 | held | Direct |
| D60 | **broken** | `rot_evicts_object`, `dead_drive_empties_pool`. Held in the histories |
| D61 | held | Histories, with drives that were damaged, hung, failed or full |
| D62 | held | Direct |
| D63 | held | Direct: one drive of two failed, the other kept its 40 MiB, and all 500 objects then outlived a further node. Runs 1 and 9 |
| D64 | held | Direct |
| D65 | **broken** | `ssd_readers_deadlock` is an open bug that shows at times. It did not here |
| D66 | held | Histories |
| D67 | not checked | It needs a whole large machine. `metadata_overload` is an open bug |
| D68 | held | Histories |
| D69 | held | Histories |
| D70 | held | Histories, and `alias` |
| D71 | held | Runs 12 and 19, with two holders away until they were given up |
| D72 | held | Histories |
| D73 | held | Histories, but for [runs 1 to 3](#the-violations) |
| D74 | held | Direct, also for a monitoring token |
| D75 | **broken** | `quota_aimed full`, `tenant_spends_budget` |
| D76 | **broken** | `turn_starve tenants`, `ssd_buffer_hog_unread`, `tenant_spends_budget`, `dead_node_blocks_removes` |
| D77 | **broken** | `revoked_pool_token_holds_on`. Held in run 17, with no attacker |
| D78 | held | Direct, and `etcd_new_authority` passes |
| D79 | held | Direct |
| D80 | **broken** | `quota_lost_names`. Held in the histories |
| D81 | **broken** | Runs 5 and 9, as P10. Otherwise it held |
| D82 | **broken** | `guess_by_forgetting` |
| D83 | held | `link_file` |
| D84 | **broken** | `surge_wasted` is an open bug that shows at times. Here whole restores got 86% of the links |
| D85 | held | Direct, and `readyz_stale` passes |
| D86 | **broken** | `status_forgets_nodes`, `retired_node_returns` |
| D87 | held | Direct |
| D88 | not checked | No engine was run |
| D89 | not checked | No engine was run. The README lists open bugs, behind LMCache and of models that no test compares |
| D90 | not checked | No engine was run |
| D91 | not checked | No engine was run |
| D92 | not checked | No Kubernetes was used. `roll_retried` passes, and `stop_hook_gives_up` shows its bug |
