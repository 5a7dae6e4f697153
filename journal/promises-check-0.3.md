# The promises of 0.3, checked from outside

This holds the system to [the frozen list](promises-list.md) of 113 promises. Whoever ran it wrote none of the system, and changed nothing in it.
**Everything here is of commit b8c7176,** which has the first of this release's fixes and not the later ones. So a bug that is called open was open there.

**63 rows held, 37 are broken, and 13 were not checked.** The histories showed no new bug. Five of their 17 runs
reported violations, and [each of those](#the-violations) was the checker's fault. No run was repeated.

## How

- **Histories.** Three etcd members, three metadata servers, 5 to 12 nodes and five clients are each a process in a network namespace of its own. The
  clients record every call, with payloads that name their Put. Meanwhile processes are killed, paused, cut off and slowed, and disks are swapped and
  damaged. *Stories* act as an operator does: they drain, retire, relabel, roll and recover. Whenever `status` or the restart gate allows a loss, that
  loss may follow at once, and everything is then read. The recorder and checker use only the `kvtarn` command and the Python client, are not in this
  tree, and must first catch 71 planted violations.
- **Wider histories** close some of that check's blind spots. They add lost packets (1% to 30%), servers that a supervisor restarts again and again, wall
  clocks that are days apart, restores that are given a lookup's hits, and a pool with the default write budget. One new check, `D60 room`, objects to an
  eviction while no node is 70% full. Three new stories aim at the fixes: a node dies while another restarts slowly; metadata servers restart while a
  rack is away; and a node dies while its surplus pieces are being freed.
- **Direct checks** try commands, limits, times, tokens and TLS.
- **The scripts of the known bugs,** as they were before they moved to `tests/bugs/`.

All of it ran on 8 cores of a shared machine, three pools at a time, which kept those cores saturated.

## Every run

In all: 2,976,438 calls, 1,997,922 chunks verified, and 944 faults, of which 165 were losses that `status` or the gate had allowed.
Every kind of fault and story came at least once. A *roomy* pool never has to evict, and a *full* one always does. `pieces`, `pieces-racks` and
`pieces-secure` are roomy. `full-ssd`, `full-single` and `pieces-reckless` lose more nodes than they can spare, so their misses are not judged.

| Run | Pool | Kinds of fault | Seed | Seconds | Calls | Faults | Violations |
|--:|---|---|--:|--:|--:|--:|---|
| 1 | `pieces-racks` | all | 533946093 | 354 | 206,074 | 66 | none |
| 2 | `pieces-full-racks` | all | 709799482 | 358 | 232,206 | 64 | none |
| 3 | `roomy-ssd` | all | 800541303 | 402 | 217,712 | 68 | none |
| 4 | `pieces` | wider: the new faults | 905944113 | 386 | 204,496 | 51 | **320 of `D60 room`** |
| 5 | `pieces-secure` | all | 624167073 | 384 | 178,358 | 54 | **1 of `D19 corrupt`** |
| 6 | `pieces-reckless` | all | 640610373 | 329 | 157,139 | 68 | none |
| 7 | `pieces-racks` | wider: the new faults | 639651571 | 393 | 201,705 | 52 | **315 of `D60 room`** |
| 8 | `three-full` | all | 675364100 | 330 | 169,148 | 61 | none |
| 9 | `pieces-full` | an operator's stories only | 438559890 | 365 | 178,929 | 41 | none |
| 10 | `pieces-budget` | wider: all | 188315738 | 340 | 198,854 | 56 | **2 of `P2 saved`** |
| 11 | `roomy-single` | all | 119479104 | 277 | 132,093 | 58 | none |
| 12 | `pieces-full-racks` | wider: stories only | 176422066 | 380 | 204,183 | 35 | **2 of `P2 readable`** |
| 13 | `full-ssd` | all | 517725055 | 225 | 112,092 | 53 | none |
| 14 | `pieces-capped` | all | 433760667 | 229 | 127,758 | 36 | none |
| 15 | `roomy` | all | 206111126 | 230 | 141,674 | 48 | none |
| 16 | `full-single` | all | 474961922 | 222 | 143,986 | 57 | none |
| 17 | `pieces-racks` | no stories; 0.2.0 beside b8c7176 | 99682197 | 337 | 170,031 | 76 | none |

| Other runs | Result |
|---|---|
| 24 direct checks | 23 held. `/readyz` failed, as in `readyz_stale` |
| Five new direct checks, of D10, D27, D28, D41 and D74 | The last failed |
| 79 cases of known bugs, once each | 58 showed their bug, and 21 did not: the 12 that b8c7176 set out to fix, and `gate_hung_ssd`, `roll_retried`, `drain_fragment`, `quota_aimed`, `quota_removed`, `claim_hog`, `tenant_holds_gate`, `surge_wasted` and `overloaded_after_pause` |
| Eight scripts of bugs that others had just found | Seven showed their bug, and `chart_api_error` did not run |
| `./dev test upgrade` | 15 passed |

### The violations

- **Runs 4 and 7, `D60 room`.** All 635 were objects of the tenant that writes beyond its quota. The log calls a quota's eviction `evicted` too (`NameOf`
  in `removals.cc`), which the new check had not allowed for. It leaves that tenant out since. In run 12 it judged 3,857 evictions, and objected to none.
- **Run 5, `D19 corrupt`.** A Remove was cancelled, and so not confirmed, but both copies were dropped. A second later one holder restarted with a garbled
  catalogue, and listed its copy again. That copy failed its checksum, as the node's log says, and there was no other. So "corrupt" was true. The checker
  assumes that every object of such a pool has a copy to spare.
- **Run 10, `P2 saved`, and run 12, `P2 readable`.** All four are one pattern, by the leaders' logs. An object was evicted while one of its two holders was
  paused. That node was given up, returned, and brought its copy back (X8). It was killed within three seconds, before the object had a second copy
  again. Reads then missed, or said "unavailable". The object had been evicted, so nothing was owed. The checker forgets an eviction once the key is read
  again, and judges "unavailable" without regard to evictions. It was not changed.

### A hot prompt

These are runs of `kvtarn bench fanout --wide`, the project's own benchmark.

| Servers | Readers | Links, Gbit/s | Prompt, MB | Cores busy | Readers that failed |
|--:|--:|--:|--:|--:|--:|
| 200 | 900 | 0.1 | 17.6 | 98% | **677** |
| 50 | 225 | 0.1 | 17.6 | 72% | 0 |
| 200 | 900 | 0.02 | 3.6 | 78% | 0 |

The first is the shape that failed at 3cd7f4d, here on too few cores, and the other two do not replace it. It did not merely slow down: 50,402 relays
failed, and the median link received the prompt four times. It has to be run again on a larger machine.

## What the check cannot see

- It believes the leaders' log about evictions. In a full pool it would not notice that the wrong objects went, or too many, unless no node was 70% full.
  Under a write budget it accepts any eviction. That is why it misses `repair_outruns_budget`.
- Any node's absence excuses any Remove of that time. "Overloaded" is never a violation, nor is a timeout in a crowd or on a slow or lossy link.
- Refused Puts are judged only in races. Those of runs 1 to 5 were counted afterwards: no patient Put was refused, except in an outage or a fault of its
  own client.
- No packet is delayed or reordered, since this kernel has no `netem`. No clock runs at another rate.
- No drive hangs or fills, etcd never fills, no tenant attacks, no call is interrupted by a signal, and no supervisor restarts a server after etcd went back.
  Only the known bugs' scripts do those, each in one way.
- No pool has more than 12 nodes or 512 MiB on a node, and no run lasts seven minutes. So the hour for which fragments are kept never ends, nor the two
  minutes for which a restart is waited for.
- No engine, no Kubernetes, no sanitizer and no second machine was used.

## The verdicts

*Held* means only that the named check ran and found nothing. A name in backticks is a bug's script.

| Row | Verdict | Evidence |
|---|---|---|
| B1 | held | Histories. (An interrupted publish can store other bytes than it was given: D23) |
| B2 | **broken** | `repair_outruns_budget`, `younger_freed`, `rebuild_cut_short`, `etcd_rollback`, `drive_changes_node`, `full_ssd_never_attaches`, `catalogue_page_loses_rest`. Held in the histories |
| B3 | held | Histories |
| B4 | held | Histories |
| B5 | **broken** | `rebuild_endless`. Held across failovers |
| B6 | held | Histories, with 25 writers of a key. (`rebuild_cut_short` has a later Put of a saved key stored: D43) |
| B7 | **broken** | `rebuild_endless`, `fork_child_hangs`, `token_file_blocks_calls`, `client_no_threads`. Held in the histories |
| B8 | not checked | It needs the whole machine. `metadata_overload` is an open bug |
| B9 | not checked | The full shape [failed on saturated cores](#a-hot-prompt), so it is not shown to hold |
| P1 | held | Histories. (An interrupted publish can store other bytes than it was given: D23) |
| P2 | **broken** | `repair_outruns_budget`, `younger_freed`, `rebuild_cut_short`, `etcd_rollback`, `drive_changes_node`, `full_ssd_never_attaches`, `catalogue_page_loses_rest`. Held in the histories |
| P3 | held | Histories |
| P4 | held | Direct: 300 leases outlived two leaders, and ended after 2.0 s. As worded (X18) |
| P5 | held | Histories, with 25 writers of a key. (`rebuild_cut_short` has a later Put of a saved key stored: D43) |
| P6 | held | Histories |
| P7 | **broken** | `ctrl_c_call_lives_on`, `fork_child_hangs`, `token_file_blocks_calls`, `big_batches_end_late`. No call was late in the histories |
| P8 | held | Direct: the key in 1.0 s, the space in 1.04 s. Histories |
| P9 | **broken** | `etcd_full`. Otherwise a lookup waited 0.05 s after a kill, 0.31 s after a pause, and 0.63 s after two |
| P10 | **broken** | `client_changes_pool`. Held in the histories |
| P11 | held | Histories, as worded (X26). From an absent node, `removed_returns` brings back 20 of 60 |
| P12 | held | Histories |
| D1 | **broken** | `drive_changes_node`. Held in the histories |
| D2 | held | Direct, the quick start. The wheel was not built |
| D3 | not checked | No fresh clone was tried |
| D4 | not checked | No engine was run. `window_heads`, `external_launcher`, `reload_weights` and `priority_poisons_pool` are open bugs |
| D5 | **broken** | `port_squatter`, `port_squatter_ipv6`, `lost_token_file_opens_pool` |
| D6 | held | Direct, and 1,593 attempts in run 5. D5 and D82 have what leaks |
| D7 | held | Direct, for a watcher. A login can be passed on, though: D5 |
| D8 | held | Direct |
| D9 | held | Direct |
| D10 | held | Direct: under a flood of handshakes a Get went from 1.0 to 1.5 ms, and a silent stranger was dropped in 5.2 s. The limit of 4,096 was not tried |
| D11 | held | Direct, and `kept_memory`, for the chunks' files. But anybody can read the catalogue: `catalogue_gives_prompts` |
| D12 | held | Run 17, with new clients; and `./dev test upgrade` |
| D13 | not checked | `./dev test upgrade` shows a quota outlive a rollback. No two releases are far enough apart to refuse each other |
| D14 | not checked | The slow node of D41 held no copies of a hot chunk |
| D15 | **broken** | `client_no_descriptors`, `client_no_memory`, `object_array_buffer` |
| D16 | held | Direct, and histories |
| D17 | held | Direct, and histories |
| D18 | held | Histories |
| D19 | **broken** | `rebuild_cut_short`: saved keys are called a miss. `overloaded_after_pause` passes |
| D20 | held | Histories |
| D21 | held | Histories |
| D22 | held | Direct |
| D23 | **broken** | `ctrl_c_call_lives_on`. Held in the histories |
| D24 | held | Histories, and `alias` |
| D25 | held | Direct |
| D26 | held | Direct. A client that is idle while every metadata server is replaced never finds the new ones (`idle_client_stranded`) |
| D27 | held | Histories. Direct: one Put waited, for 1.52 s, and `status` named the node |
| D28 | held | Direct: 8 MiB in 3.6 s, on a link of 20 MB/s that ten restores filled |
| D29 | **broken** | `fork_child_hangs`, `fork_shares_completions` |
| D30 | **broken** | `ctrl_c_call_lives_on`, `exit_with_global_client`, `exit_while_borrowing` |
| D31 | held | Direct |
| D32 | held | Direct |
| D33 | held | Direct |
| D34 | held | Direct, after a `down`. An `up` that is interrupted is another matter: `up_interrupted` |
| D35 | held | Runs 4, 7, 10 and 12, with wall clocks days apart. In 48 s with 1% of every server's packets lost, no shard failed over. Clocks' rates were not changed |
| D36 | held | Run 8 |
| D37 | **broken** | `drain_after_crash`, `drain_wrong_node`, `drain_hot_copy`, `repair_outruns_budget drain`, `drain_ignores_room` |
| D38 | **broken** | `hung_ssd_never_stops` |
| D39 | **broken** | `gate_last_way_in`, `etcd_full`. Held in the histories |
| D40 | **broken** | `repair_cut_off` |
| D41 | held | Direct: with one node of nine at 1 MB/s, none of 1,113 restores failed, and their median was 51 ms |
| D42 | **broken** | `etcd_full`, `etcd_new_authority` |
| D43 | **broken** | `rebuild_cut_short`, `rebuild_endless`, `younger_freed` |
| D44 | held | Direct, and histories |
| D45 | held | Runs 6 and 13: 119 objects, with killed processes. No disk lost its cache |
| D46 | **broken** | `etcd_rollback`. Held by the book, in the histories |
| D47 | held | Direct |
| D48 | **broken** | `drive_changes_node` |
| D49 | **broken** | `drive_changes_node`. Held in the histories |
| D50 | held | Histories, and `rack_exposure` |
| D51 | held | 225 readers on 50 servers, and 900 on 200 with a fifth of the bytes. See B9 |
| D52 | **broken** | `hung_ssd_never_stops`, `drained_ends_wait`, `stop_unheard`, `metas_forget_restart`, `added_drive_drops_replicas`. Held in the histories, and in `slow_roll` |
| D53 | **broken** | `gate_last_way_in`, `etcd_full`. Held in the histories |
| D54 | held | Direct |
| D55 | **broken** | `roll_shared_name`. Held in the histories |
| D56 | held | Histories |
| D57 | held | Histories |
| D58 | **broken** | `image_outlives_upgrade` |
| D59 | held | Direct, for code 2 |
| D60 | **broken** | `restarts_fill_disk`, `ssd_full_for_good` |
| D61 | held | Histories, with a few damaged disks. What a full or hung disk loses is under D52 and D60 |
| D62 | held | Direct, and histories |
| D63 | not checked | No drive failed under a running node |
| D64 | held | Direct |
| D65 | **broken** | `ssd_readers_deadlock` |
| D66 | held | Histories |
| D67 | not checked | It needs the whole machine. `metadata_overload` is an open bug |
| D68 | held | Histories, until the server is started again (D46) |
| D69 | held | Histories |
| D70 | held | Histories, and `alias` |
| D71 | held | Histories, with two holders away for up to 23 s |
| D72 | held | Histories |
| D73 | held | Histories |
| D74 | **broken** | A monitoring token's `drain` and `retire` exit with 3, and not 4. The rest held |
| D75 | held | `quota_stock`, `quota_reserve`, `quota_reader`, `quota_aimed` and `quota_removed` pass. But a tenant can escape its quota: D80 |
| D76 | **broken** | `turn_starve`, `ssd_buffer_hog`, `same_hash_freezes_nodes`, `same_hash_stalls_metadata`, `reader_takes_memory` |
| D77 | **broken** | `revoked_token_holds_on`. Held in run 5, with no attacker |
| D78 | **broken** | `etcd_new_authority`. Held for the pool's own links |
| D79 | held | Direct |
| D80 | **broken** | `quota_lost_names`. Held in the histories |
| D81 | held | Direct, and histories |
| D82 | **broken** | `doubt_tells_of_others`, `guess_anothers_prompt` |
| D83 | held | `link_file` |
| D84 | held | `surge_wasted`: whole restores got 91% of the links |
| D85 | **broken** | `readyz_stale`, and the direct check |
| D86 | **broken** | `etcd_full`, `ssd_full_for_good` |
| D87 | held | Direct |
| D88 | not checked | No engine was run. `lmcache_lora` is an open bug |
| D89 | not checked | No engine was run. `window_heads`, `external_launcher`, `reload_weights` and `priority_poisons_pool` are open bugs |
| D90 | not checked | No engine was run. `read_only_token_kills_engine` is an open bug |
| D91 | not checked | No engine was run |
| D92 | not checked | `roll_retried` passes. The script of `chart_api_error`, an open bug, did not run for want of a helper module |
