# What kvtarn promised at 3cd7f4d

The rows were made from the brief and the documents alone, and not from the code or its tests. **It is frozen.** A row is met by
mending the system, and not by changing the sentence that it came from. Lines are those of 3cd7f4d. `brief.md` is the project's requirements, which
are not in this tree. The headers are in `include/kvtarn/`, and other files without capitals are in `docs/`. Benchmark figures are left out.

In the column *Check*, `history: NAME` is a check of an outside recorder of clients' histories, and `direct: NAME` is an outside
check of commands, limits and times; [the check of 0.3](promises-check-0.3.md) describes both, and has the later verdicts. `repro: NAME` is a script in
`tests/bugs/`, but for `vllm_probes`, whose cases are in `tests/engines/`. *Holds* means only that the named check ran and found
nothing, on one machine and with at most 12 nodes. Of the 113 rows, 56 hold, 43 are broken, and 14 were not checked.

## The brief

| | Promise | Source | Bound | Check | At 3cd7f4d |
|---|---|---|---|---|---|
| B1 | A Get that returns data returns exactly the bytes of one completed Put of that key. Otherwise it reports a miss. | brief.md:11 | 0 wrong bytes | history: P1 bytes | holds |
| B2 | An object is saved only once Put returns success. It then stays readable until it is evicted or every replica is lost. | brief.md:12 | 0 other losses | history: P2 saved, D49, D53, D24, D71; repro: younger_freed, etcd_rollback, repair_outruns_budget | **BROKEN**, as P2 |
| B3 | Any loss shows up as a miss. | brief.md:12 | Never wrong bytes, and never a key that is listed for good and cannot be read | history: P1 bytes, P2 readable | holds |
| B4 | Space under an unexpired read lease is never freed or reused, even at 95% full with evictions racing the readers. | brief.md:6, 13 | 0 early frees | history: P3 lease, P1 bytes | holds |
| B5 | Leases expire within a stated bound, even across a failover or a paused storage node. | brief.md:8, 13 | That of P4 | direct: lease_ends; repro: rebuild_endless | **BROKEN**: a rebuild frees nothing until it ends, and one restarting node keeps it from ending. Holds across failovers |
| B6 | Concurrent Puts of one key publish exactly one object. The others are told that it exists. | brief.md:7, 14 | 1 object, among 900 writers | history: P5 winners, exists, told | holds, with 25 writers of a key. (Keys that P2's bugs had lost were put again) |
| B7 | Overloaded or cut off, the system may refuse Puts or report misses, but it never blocks for ever. | brief.md:15 | Every call ends, and the pool recovers when the fault does | history: P7, B7 liveness; repro: fork_child_hangs, token_file_blocks_calls, rebuild_endless | **BROKEN** in the repros |
| B8 | It does all that for 1,800 servers and 30 million objects of 4 to 40 MB, at 120,000 reads and 15,000 writes a second, and through the death of a leader that holds 200,000 leases. | brief.md:1, 8 | As stated | repro: metadata_overload | **BROKEN** on three metadata servers, with stand-in nodes. The docs say that it needs six (X24); six were not checked |
| B9 | One prompt can be read by 900 servers in the same second. | brief.md:1 | No reader fails | history: story_crowd | **BROKEN**: in a separate run with 200 servers in network namespaces, 897 of 900 readers failed. Of 60 readers on starved cores, some were shed or timed out |

## docs/promises.md

| | Promise | Source | Bound | Check | At 3cd7f4d |
|---|---|---|---|---|---|
| P1 | A read returns the bytes of one completed Put of its key, or nothing. The bytes of a Put that said "unknown" are whole if they are read. | promises.md:11, 40 | 0 wrong bytes | history: P1 bytes | holds |
| P2 | A stored object stays readable until it is evicted or removed, or too many of its nodes are lost. | promises.md:12 | Any one node or labelled rack may fail, and after the repair any other node; r − 1 nodes with r whole copies. A silent node's replicas are kept for 13.5 s | history: P2 saved, D49, D53, D24, D71; repro: younger_freed, drive_changes_node | **BROKEN**: `rack_exposure`, `gate_retire_dead`, `gate_cut_off`, `alias`, fragments evicted beside an SSD with room, and the repros |
| P3 | Space under a lease is neither freed nor reused, whoever leads. | promises.md:13 | 2 s from the start of a lookup | history: P3 lease | holds |
| P4 | A lease ends, however many leaders it outlives. | promises.md:14 | 10.201 s, plus the transit of snapshots; in a rebuild, until that ends | direct: lease_ends; history: D73 leak | holds, as it is worded (X18) |
| P5 | Concurrent Puts of a key have one winner, and the rest are told "exists". | promises.md:15 | 1 object | history: P5 winners, exists, told | holds, as B6 |
| P6 | The bytes of a Put that was told "exists" or "refused" are never read. | promises.md:16 | 0 reads | history: P6 losers | holds |
| P7 | Every call ends, and then leaves its buffers alone. | promises.md:17 | Its timeout | history: P7 deadline, buffers; repro: fork_child_hangs, token_file_blocks_calls, ctrl_c_call_lives_on | **BROKEN** in the repros. In the histories one call was 0.8 s late, on starved cores |
| P8 | A dead writer holds nothing for long. | promises.md:18 | Its key for 1 s, its space for 5 s | direct: dead_writer; history: P8 writer | holds: the key in 1.0 s, the space in 1.1 s |
| P9 | Losing metadata servers loses no object and no lease, and a replaced leader gives no answer. | promises.md:19 | One of three costs 0.35 s and two 0.65 s, plus a swap in etcd. After all three, Puts wait 15 s or for the last inventory | direct: failover_times; history: P9 answers, P2 saved; repro: etcd_full | **BROKEN** while etcd is full. Otherwise it holds: a lookup waited 0.07 s after a kill, 0.34 s after a pause, and 0.76 s after two |
| P10 | What a confirmed Clear removed never comes back. | promises.md:20 | 0 reads, unless etcd is restored from before it | history: P10 cleared; repro: client_changes_pool | **BROKEN** for a client that has moved to another pool. Holds in the histories |
| P11 | Nor does any object that a key held before a confirmed Remove, whatever crashes afterwards. | promises.md:21 | 0 reads, unless a holder was absent, or its SSD failed or was rolled back | history: P11 removed | holds, as it is worded. Removed objects did come back from absent nodes (X26) |
| P12 | A Remove or a Clear, confirmed or not, acts at one moment within the call. | promises.md:22 | 0 Puts taken that began after that moment | history: P2 saved | holds |

## README.md

| | Promise | Source | Bound | Check | At 3cd7f4d |
|---|---|---|---|---|---|
| D1 | What was stored outlives any one server or rack. Trouble is a miss, never a hang. | README.md:9 | 0 objects lost | history: D49 status, D53 gate | **BROKEN**: `rack_exposure` |
| D2 | One wheel holds the client, the servers and etcd, and needs only Python 3.11 and glibc 2.35. The quick start prints `3 miss`. | README.md:14-45 | As printed | direct: quick_start | holds for the quick start. The wheel was not built |
| D3 | `./dev demo` and `./dev test` work in a fresh clone on Debian 12. | README.md:71-77 | They pass | none | not checked. An earlier review saw it fail |
| D4 | vLLM servers share state only if `revision`, and every setting that could change the state, is the same. | README.md:49-50; engines.md:35-39 | 0 wrong answers | repro: vllm_probes | not checked again. An earlier review saw it fail |

## SECURITY.md

| | Promise | Source | Bound | Check | At 3cd7f4d |
|---|---|---|---|---|---|
| D5 | With a token set, whoever lacks it gets only `/healthz` and `/readyz`. | SECURITY.md:16; monitoring.md:8-11 | Nothing else | direct: tokens; history: D6 trespass | holds |
| D6 | A narrow token does only what it allows, in its own namespaces. Metadata servers and nodes check every request. | SECURITY.md:17; security.md:25-43 | 0 reads or writes out of scope | direct: tokens; history: D6 trespass | holds for reads, writes and commands. D82 has what leaks |
| D7 | Watching the network does not let anyone replay a login. With TLS it shows no chunk, and an attacker in the middle can only break connections. | SECURITY.md:18-19 | As stated | direct: secrets, replayed_login | holds for a watcher. No attacker in the middle was tried |
| D8 | Servers listen on loopback unless told otherwise, and refuse any other address without a token or `--insecure`. | SECURITY.md:24 | They exit | direct: listens_on_loopback | holds |
| D9 | The protocol never sends a secret. No secret, key or payload is logged, exported as a metric, or put on a command line by `kvtarn up`. Keys leave the client only as hashes. | SECURITY.md:24-26; monitoring.md:18, 118 | 0 occurrences | direct: secrets | holds |
| D10 | A stranger's handshakes delay no open connection. | SECURITY.md:36-38 | One thread for an address, 5 s each, 4,096 at once | none | not checked |
| D11 | Chunks on the SSD and in kept memory are in files that only the node's user can read, and a node reads no other user's image. | SECURITY.md:46; restarts.md:79-80 | As stated | direct: kept_memory_ends; repro: kept_memory, catalogue_gives_prompts | holds for the chunks' files. But anybody can read the catalogue and test guesses at prompts, and an image can be forged (`kept_memory`) |

## CHANGELOG.md and docs/upgrades.md

| | Promise | Source | Bound | Check | At 3cd7f4d |
|---|---|---|---|---|---|
| D12 | Each release from 0.2.0 on works beside the one before it. Servers and clients can be upgraded, and put back, in any order while the pool serves. Nodes keep their memory. | upgrades.md:3-4, 15; CHANGELOG.md:26 | No restore fails, and nothing is lost | history with `--servers`, 0.2.0 beside 3cd7f4d | holds, with new clients only |
| D13 | Processes that are too far apart refuse each other, and say which to upgrade. A new feature's command names a server that is too old, and its settings outlive a rollback. | upgrades.md:7-11; CHANGELOG.md:10-11 | As stated | none | not checked |
| D14 | Readers do not stay with a slow node's extra copies of a hot chunk until they time out. | CHANGELOG.md:12 | No such timeout | none | not checked |

## include/kvtarn/client.h, limits.h and docs/client.md

| | Promise | Source | Bound | Check | At 3cd7f4d |
|---|---|---|---|---|---|
| D15 | Any thread may make any call. Trouble in the pool is a result: only misuse and a refused client throw. | client.h:8-10; client.md:59-60 | No crash, no other exception | history: crash; repro: client_no_descriptors | **BROKEN**: a process that is out of descriptors is aborted |
| D16 | "Stored" means that every replica is sealed and published, on nodes that outlive any one rack. Where there are none, the Put is refused. | client.h:35; client.md:54; rules.md:17-19 | 0 exceptions | direct: one_rack; history: D49 status | holds at the time of the Put |
| D17 | "Exists" means that another Put of the key was published, and can be read from nodes that are present. | client.h:36; rules.md:26-27 | 0 exceptions | direct: true_reasons; history: P5 exists | holds |
| D18 | The first `count` buffers of a restore, and those marked in `found`, are filled and verified. | client.h:56-60; client.md:29, 50 | 0 wrong bytes | history: P1 bytes | holds |
| D19 | The reason for a stop is true: "miss" for a key that is not cached, "unavailable" only if its server or too many holders are out of reach, "corrupt" only if too much failed its checksum, "size" for a buffer of the wrong length. | client.h:42-50; client.md:40-48 | As stated | direct: true_reasons; history: D19, P2 readable; repro: overloaded_after_pause | **BROKEN**: "overloaded" in an idle pool, after the client was paused |
| D20 | What a Lookup finds is leased, so a Restore from any process finds it. | client.h:125; client.md:31 | 2 s | history: P3 lease | holds |
| D21 | `on_ready` counts only buffers that are filled and verified, and the client does not touch them again. | client.h:102-105; python.md:71-72 | 0 wrong bytes | history: P1 bytes, P7 buffers | holds |
| D22 | `done` is called exactly once, also after Cancel or the client's destruction. Closing waits for no server. | client.h:115, 143-144, 159; client.md:66-67 | Once | direct: no_metadata_server; history: P7 deadline | holds, through Python |
| D23 | Nothing that a caller does to its buffers after a call has ended changes what is stored. | client.md:69-77 | 0 wrong bytes | history: P1 bytes | holds |
| D24 | Overlapping buffers spoil that one restore. (The docs claim no harm to anybody else, and P2 allows none.) | client.md:72-73 | No object lost | history: D24 overlap | **BROKEN**: `alias` |
| D25 | Keys of up to 512 bytes, objects of 1 byte to 256 MiB, calls of 16,384 keys and 3 copies all work. More is misuse. | limits.h:8-11; client.md:24 | As stated | direct: limits | holds |
| D26 | With no metadata server in reach a call fails early, and calls work again soon after one is. | client.md:64-66 | 1.2 s if refused; at once after 2.4 s of silence; back within 1 s | direct: no_metadata_server | holds |
| D27 | A Put goes round a node or rack that its client cannot reach, and `status` names it. | client.md:97-102; operations.md:143 | The first waits 1.5 s | history: P5 told, in node_from_clients | holds for Puts. What `status` names was not checked |
| D28 | A publish gets some of every link, however busy. | client.md:92; transfers.md:22 | A tenth, after 1 s | none | not checked |

## docs/python.md

| | Promise | Source | Bound | Check | At 3cd7f4d |
|---|---|---|---|---|---|
| D29 | A forked child may use a client that it inherited. | python.md:89-90 | Right answers in both processes | history: crash, P1; repro: fork_child_hangs | **BROKEN**: with a token, 1 child of 111 hung |
| D30 | Ctrl-C cancels a call and frees its buffers. Exit cancels calls in flight, and nothing has to be closed. | python.md:91-94 | No crash, no hang | repro: ctrl_c_call_lives_on | **BROKEN** |
| D31 | Misuse, such as a part that is not contiguous, raises TypeError or ValueError. How an object was split does not matter when it is read. | python.md:44-54 | As stated | direct: limits; history: P1 bytes | holds |
| D32 | `chunk_keys` is the stated chain of SHA-256, and `namespace_for` covers all its arguments. | python.md:81-85 | Different inputs, different names | direct: names | holds |
| D33 | A `local_pool` ends with its process, even by `kill -9`, and its folder is deleted. | python.md:98-100 | Nothing is left | direct: local_pool_ends | holds |

## docs/operations.md

| | Promise | Source | Bound | Check | At 3cd7f4d |
|---|---|---|---|---|---|
| D34 | `down` and then `up` bring back the same pool, with what was on its SSDs. | operations.md:30 | About 15 s | direct: down_and_up; repro: up_interrupted | holds after a `down`. An `up` that is interrupted leaves a folder that no `up` can start |
| D35 | A lossy or full link is not taken for a death. Clocks need not agree on the time. | operations.md:77-82; metadata.md:26-29 | Round trips under 1 s; rates within 2% | none | not checked |
| D36 | Three whole copies outlive any two nodes at once. | operations.md:92; promises.md:36 | 0 objects lost | history: D49 status, in three-full | holds |
| D37 | A drained node holds nothing that the pool needs, and may be stopped. `retire` does the same for a node or a metadata server. | operations.md:116-118; ssd.md:26-27 | 0 objects lost, and the drain ends | history: story_drain; repro: repair_outruns_budget, drain_fragment | **BROKEN**: a drain can evict a fifth of the pool, or never end |
| D38 | On SIGTERM a metadata server hands its shards over, and a node finishes its Puts and transfers. | operations.md:125; restarts.md:53-54 | 2 s; 6 s | direct: failover_times; history: B7 hang; repro: hung_ssd_never_stops | **BROKEN** when the SSD hangs. Otherwise it holds |
| D39 | If each restart waits for `--may-restart`, no restore of saved data fails. | operations.md:125-128 | 0 failures, unless there is one copy | history: D53 gate; repro: gate_cut_off, gate_hung_ssd, etcd_full | **BROKEN**, as D53. `kvtarn roll` of a healthy pool failed no restore |
| D40 | When a node dies, hangs or is cut off, readers use the parity or another copy, and its replicas are made again. | operations.md:141; pieces.md:57-59 | Absent at 1.5 s; repair from 13.5 s, and it ends | history: P2 readable, B7 liveness; repro: repair_cut_off | **BROKEN**: repair may never end. `repair_overload` is another way |
| D41 | A node that is far slower than the rest is got round. | operations.md:142 | About 1 s; one node in eight at most | none | not checked |
| D42 | When a metadata server dies, hangs or is cut off, its shards pass on with every Put and lease. | operations.md:145; metadata.md:11-24 | 300 ms of silence | direct: failover_times; history: P9 answers; repro: etcd_full, etcd_new_authority | **BROKEN** in the repros. Holds with a healthy etcd |
| D43 | When every copy of a shard dies, it is rebuilt from the nodes, and loses nothing that they hold. | operations.md:146; metadata.md:20 | Puts wait 12 s, or for the last inventory | history: meta_kill_all, story_forgotten_node; repro: rebuild_endless, younger_freed | **BROKEN** in the repros |
| D44 | The loss of one etcd member costs nothing. Without a quorum the pool serves as before, but for Clear and failover. | operations.md:147-148 | No read fails | direct: etcd_without_quorum; history: P9 answers | holds |
| D45 | After a power failure everywhere, what was on SSD is still there. | operations.md:150; ssd.md:90-94 | 0 published replicas lost | history: D45 power | holds, for killed processes. No disk lost its cache |
| D46 | Replacing an etcd member as the guide says is safe. Recovering etcd as it says loses no chunk. | operations.md:155-189 | 0 objects lost; recent Clears and quotas may be undone | history: etcd_new_disk, etcd_old_disk, story_etcd_restored; repro: etcd_rollback | **BROKEN** if a supervisor restarts the metadata servers first. By the book it holds |
| D47 | A node never takes over another pool's folder, or one in use: it exits, and changes nothing. | operations.md:191-193; ssd.md:140 | As stated | direct: foreign_folder | holds |

## docs/pieces.md

| | Promise | Source | Bound | Check | At 3cd7f4d |
|---|---|---|---|---|---|
| D48 | Each piece of an object goes to a different node and rack. A pool that cannot do that refuses the Put, and `status` says why. | pieces.md:9-10, 30-31 | As stated | direct: one_rack; repro: drive_changes_node | **BROKEN**: a drive that changes nodes leaves two pieces on one |
| D49 | When `under_replicated` and `unchecked_replicas` are both zero, another node may die. | pieces.md:58-59; ssd.md:120-121; promises.md:36 | 0 objects lost | history: D49 status; repro: drive_changes_node | **BROKEN** in the repro, and for a whole rack (D50) |
| D50 | An object that would not outlive some rack is reported by `status`, and mended as soon as there is a rack for it. | pieces.md:67-68; restarts.md:27 | None unreported | history: D49 status, D53 gate | **BROKEN**: `rack_exposure` |
| D51 | A prompt whose readers would swamp its nodes spreads by fan-out, with no setting. | pieces.md:84-85; operations.md:92 | If it fits in half of a node's memory | none | not checked |

## docs/restarts.md

| | Promise | Source | Bound | Check | At 3cd7f4d |
|---|---|---|---|---|---|
| D52 | A node that is stopped with SIGTERM and started again has everything that it had, so a restart loses nothing, even with one copy. | restarts.md:3; operations.md:130-131 | Within `--keep-memory`, 2 minutes | history: D52 restart, P2 saved; repro: hung_ssd_never_stops | **BROKEN**: `slow_roll`, and the repro |
| D53 | A yes from `--may-restart` means that with those servers away, everything that was saved can still be read. | restarts.md:16-30 | 0 objects, but for single copies | history: D53 gate; repro: gate_cut_off, gate_hung_ssd, etcd_full | **BROKEN**: `rack_exposure`, `gate_retire_dead`, `gate_cut_off`, and the repros |
| D54 | `--may-restart` exits with 0 for yes, 3 for no, and 2 for an unknown name. | restarts.md:16-17 | As stated | direct: commands | holds |
| D55 | `kvtarn roll` restarts a whole pool safely. It stops if a command fails or a server is not back, having taken down one rack at most. | restarts.md:37-46 | One rack | direct: commands; history: story_roll_command | holds for one run of it. See D92 |
| D56 | What was cleared or replaced while a node was away is turned down when it returns. | restarts.md:59-60 | 0 reads | history: P10 cleared, P2 superseded | holds |
| D57 | A memory image that is damaged, copied, or another node's or pool's is discarded. | restarts.md:71 | Nothing of it is served | history: node_bad_image, story_stale_image | holds for damaged, copied and old images |
| D58 | An image that no node comes for is deleted. `down` and `retire` leave nothing. | restarts.md:73-77 | `--keep-memory` | direct: kept_memory_ends, down_and_up; repro: image_outlives_upgrade | **BROKEN** once a new release is installed |
| D59 | A node whose `--memory` is not available says which limit is in the way, and exits. | restarts.md:84-87 | Code 2 or 3 | direct: too_much_memory | holds for code 2 |

## docs/ssd.md

| | Promise | Source | Bound | Check | At 3cd7f4d |
|---|---|---|---|---|---|
| D60 | While the SSD has room and budget, and keeps up, leaving memory loses no replica. | ssd.md:64 | 0 objects evicted | history: P2 saved, D71 intact; repro: restarts_fill_disk | **BROKEN**: fragments evicted beside an SSD with room, and the repro |
| D61 | No fault of a disk (flipped, rolled back, torn, truncated, garbled, wiped, full, slow or dead) yields a wrong byte or stops the node. | ssd.md:125-139 | 0 wrong bytes | history: node_other_disk, node_rot | holds for flipped, old, torn, truncated, garbled and wiped disks |
| D62 | After an unclean start, or one bad replica, the pool is not called healthy until all of that SSD has been checked. | ssd.md:111-118 | As stated | direct: unclean_start; history: story_damage | holds |
| D63 | Each drive of a node fails alone. | ssd.md:39-42 | Only its own replicas | none | not checked |
| D64 | A node keeps to its SSD's write budget. | ssd.md:46-54 | `--ssd-writes-per-day`, plus two buckets | direct: write_budget | holds |
| D65 | A Get, a repair and a read from an idle disk are never turned away. | ssd.md:76 | As stated | repro: ssd_readers_deadlock | **BROKEN**: 87 of 400 Gets returned nothing from an idle disk |

## docs/metadata.md and docs/rules.md

| | Promise | Source | Bound | Check | At 3cd7f4d |
|---|---|---|---|---|---|
| D66 | A caller needs to reach only one metadata server, and a caller's bad link never moves a leader. | metadata.md:73-78 | A detour within 1 s; lookups wait for it | history: P9 answers, in meta_from_clients and meta_from_nodes | holds |
| D67 | An overloaded metadata server is not taken for dead, takes no node for dead, and recovers when the load falls. | metadata.md:124-135 | As stated | repro: metadata_overload | **BROKEN** at the brief's size and load |
| D68 | A metadata server that sees etcd go back stops, and says so. | metadata.md:31-32; rules.md:121-123 | As stated | history: D68 etcd; repro: etcd_rollback | holds, until the server is started again (D46) |
| D69 | One Put never takes effect twice: its own retry brings back nothing that was removed or cleared. | rules.md:29-30 | 0 reads | history: P10 cleared, P11 removed | holds |
| D70 | A replica that a reader reports is checked again by its node before it is evicted. | rules.md:36-37 | No sound replica is dropped | history: D24 overlap | **BROKEN**: `alias` |
| D71 | A node frees a replica only when told. Being cut off, paused or restarted is no reason. Pieces on absent nodes count as listed, and a fragment is kept for a late inventory. | rules.md:49-51, 80-81 | 0 objects lost whose nodes return intact | history: D71 intact | **BROKEN**: fragments evicted beside an SSD with room |
| D72 | Pieces of two Puts never combine. | rules.md:77-79 | 0 wrong bytes | history: P1 bytes | holds |
| D73 | Space that nothing needs is given back: after Clears, with no calls, the pool holds nothing. | rules.md:53-55; operations.md:139-140 | 0 bytes | history: D73 leak | holds |

## docs/security.md, docs/tenants.md and docs/transfers.md

| | Promise | Source | Bound | Check | At 3cd7f4d |
|---|---|---|---|---|---|
| D74 | A refused client raises `Rejected`, and a command exits with 4. It works again once the cause is gone. | security.md:45-46 | As stated | direct: tokens | holds. A monitoring token's `drain` or `retire` is refused with 3, not 4 |
| D75 | A tenant with a quota can push out others' objects only as far as that quota. At its limit it evicts its own. | security.md:57; tenants.md:21-22, 40-42 | 0 objects of others, if the quotas sum to 90% of the pool | repro: quota_stock | **BROKEN**: `quota_stock`, `quota_reserve`, `quota_reader` |
| D76 | The other harm that a narrow token can do is bounded: room in etcd, rate of Clears, extra copies, reports of nodes. | security.md:58-62 | As in that table | repro: turn_starve | **BROKEN**: the table omits harm that has no bound |
| D77 | A token is replaced in three steps with no restart and no failed call, and old connections are then closed. | security.md:66-77 | 1 s | history: story_new_token | holds, with no attacker |
| D78 | With TLS every link uses TLS 1.3, HTTP included, and only the given authority is trusted. Changed files are used for new connections, with no restart. | security.md:84-99 | As stated | direct: tls; repro: etcd_new_authority | **BROKEN** on the link to etcd, which keeps the old authority. Holds for the pool's own links |
| D79 | `kvtarn up` with a token or TLS closes etcd to strangers. | security.md:107-108 | Only `/health` and `/metrics` | direct: tls | holds |
| D80 | A quota acts at once, holds through failovers, restarts and the loss of etcd, and evicts nothing under a lease. | tenants.md:33-34, 44-53 | Within an object or two; Puts wait at 3% over | history: D80 quota; repro: quota_lost_names | **BROKEN** in the repro |
| D81 | `kvtarn clear 'TENANT/*'` removes all that the tenant holds, for good, and nothing else. | tenants.md:12; rules.md:67-69 | 0 reads | direct: tokens; history: P10 cleared, P2 saved | holds |
| D82 | A tenant sees only what its token covers. `status`, the page and the metrics refuse it. | tenants.md:133-135 | As stated | direct: tokens; repro: doubt_tells_of_others | **BROKEN**: a tenant learns of another's namespaces and Clears |
| D83 | Processes on one server share its link through files that are only advice. A paused one holds the others up once, briefly. | transfers.md:69-70 | About 50 ms | repro: link_file | **BROKEN**: `link_file` |
| D84 | Work that cannot end in time is turned away early, so that the link carries work that will end. | transfers.md:54-61 | Throughput holds under overload | repro: surge_wasted | **BROKEN**: whole restores got 9% of the link |

## docs/monitoring.md and docs/settings.md

| | Promise | Source | Bound | Check | At 3cd7f4d |
|---|---|---|---|---|---|
| D85 | `/healthz` fails if the main loop is stuck. `/readyz` succeeds only for a node that is attached to every shard, or a metadata server that has its copies. | monitoring.md:10-14 | 3 s | direct: probes; repro: readyz_stale | **BROKEN**: a node with no metadata server stays ready |
| D86 | `kvtarn status` says what is wrong, and `kvtarn explain` says where a key is or why it misses. | operations.md:16; monitoring.md:33 | True at the time | direct: true_reasons; repro: etcd_full | **BROKEN**: `status` misses a full etcd, and D50's objects |
| D87 | A setting that is misspelt or out of range stops start-up, and is named. Commands exit with the documented codes. | settings.md:11, 70-76 | Code 2; codes 0 to 4 | direct: commands | holds |

## docs/engines.md, vllm.md, sglang.md, lmcache.md and kubernetes.md

| | Promise | Source | Bound | Check | At 3cd7f4d |
|---|---|---|---|---|---|
| D88 | vLLM's keys cover LoRA adapters, images and `cache_salt`. | vllm.md:61 | 0 wrong answers | repro: vllm_probes | not checked again. An earlier review saw it fail |
| D89 | A version, model or setting whose state an adapter cannot store in full is refused at start-up. | engines.md:59-60, 86; vllm.md:81-88; sglang.md:46-50 | 0 wrong answers, no later crash | repro: vllm_probes | not checked again. An earlier review saw it fail |
| D90 | Every failure of the pool is a miss, and the engine recomputes. It never blocks the engine, and an engine may start before its pool. | engines.md:82-84; vllm.md:41, 53; CHANGELOG.md:43 | No request fails | none | not checked |
| D91 | An engine's own "clear" never erases the fleet's state. An SGLang server whose weights change stops using the pool. | engines.md:54-55; sglang.md:41 | As stated | none | not checked |
| D92 | `helm upgrade` and `helm rollback` restart a rack at a time, with the nodes' memory. A pod waits for `--may-restart` before it stops. | kubernetes.md:61-73 | Up to a minute's wait | repro: roll_retried | **BROKEN**: the chart's Job is retried, and takes down one rack after another |

## Where the documents are weaker than the brief

"After a failure" means that the sentence was added because a run had just shown the behaviour; the evidence is in the commit or in the
journal entry that it changed. Some of these are fair. They are listed so that no more are added unseen.

| | Weakens | The exception | Source | Added in | After a failure? |
|---|---|---|---|---|---|
| X1 | B2 | An object is lost with any two of its five nodes, while three of its "replicas" (the docs' word for pieces) are intact. "Every replica is lost" became "too many of its nodes are lost". | promises.md:12, 35-36; pieces.md:12-14 | 941b9b5 | No: a change of design |
| X2 | B2 | After a repair with no rack to spare, an object no longer outlives one rack. | pieces.md:67-68 | 941b9b5 | No |
| X3 | B2 | A node that is silent for 13.5 s has "lost" its replicas, though they are intact. A server that has just started waits only 12 s. | promises.md:12 | 2d9c347; the 12 s in 1f49729 | The 12 s: **yes,** timed by hand at d39c750 |
| X4 | B2 | What is left of an object with two holders away makes way for a new Put, and may be evicted. | rules.md:80-81 | 941b9b5 | No |
| X5 | B2 | A piece that a slow or failing SSD cannot keep is dropped alone, which counts as a loss. | rules.md:83; ssd.md:138 | 85e5bac, 941b9b5 | No |
| X6 | B2 | An SSD that cannot keep up evicts while it has room, and so does one that is out of write budget. | promises.md:33-34; ssd.md:56, 68-70; operations.md:100-103 | cf9b895 | **Yes:** a benchmark with two thirds of its Puts refused. It came with the cure |
| X7 | B2 | A quota evicts. | promises.md:32-33 | e1baf1e | No: a feature |
| X8 | B2, B6 | A key may return with an earlier object. It is served if the key is vacant, or during a rebuild even though a younger one was saved. | promises.md:41-43 | 2d9c347; "or that missed an eviction" in f1975fd | **Yes:** the fault suite's `winners` and `saved` |
| X9 | B2 | After repeated recoveries of etcd, a rebuild may free the saved object in favour of an earlier one. | promises.md:12, 43-46 | 4eb3026, which also loosened the simulator; narrowed by 5781e08 and c9f5c23; widened to Remove by f585b69 | **Yes:** 3 of 40,000 seeds |
| X10 | B2, B3 | A saved object cannot be read during an outage, and the read says "unavailable" or "timeout", not "miss". | promises.md:37-38 | 2d9c347, 941b9b5 | No. The brief allows a miss when cut off |
| X11 | B2, B9 | A restore may say "overloaded" or "timeout". | promises.md:39 | cbd6664 | **Yes:** fault runs with slow links failed restores, which were then judged "overload" by hand |
| X12 | B2 | A restore is turned away from an SSD that is behind. | ssd.md:73-77; README.md:134 | cf9b895 | **Yes,** as X6 |
| X13 | B2 | `under_replicated: 0` means nothing until `unchecked_replicas` is 0 too. | ssd.md:120-121 | b214c78 | **Yes:** a torn disk lost saved objects. It came with the cure |
| X14 | B2 | A detour may take over a second "on a very busy machine". | metadata.md:77-78 | 3cd7f4d | **Yes:** seed 682201436. The cause is not known |
| X15 | B2 | With etcd's quorum and one metadata server gone, the whole pool stops. Two machines of three do that. | operations.md:54-56, 149 | 685ea7f | **Yes:** a trial by hand |
| X16 | B4 | A lease may end early if clocks' rates differ by 2%, or its holder's machine is frozen. | promises.md:13; metadata.md:27-28 | c6faef5 | No |
| X17 | B5 | A lease's bound gains "the transit of each snapshot that carries it", which has no bound. | promises.md:14 | 8b17350, which also loosened `test_failover.py` by that time | **Yes:** that test |
| X18 | B5 | In a rebuild nothing is freed, and Puts are refused, until "the last inventory", which has no bound (47 s was measured). It had been 12 s and 15 s. | promises.md:14, 19, 27; rules.md:108-109 | f9a81f2, a271ec3 | **Yes:** the benchmark at 30 million objects |
| X19 | B6 | A Put may be told "unknown" or "refused" in place of "exists". A key with too many holders absent cannot be put for 13.5 s. | client.h:37-38; promises.md:40; rules.md:26-27 | d6a7403, 2d9c347 | No |
| X20 | B6 | A Put at a stopping node may end "unknown". | restarts.md:53-54 | 10643a7 | **Yes:** the upgrade test. It came with a partial cure |
| X21 | B1 | A restore into overlapping buffers is not refused, and may return wrong bytes as verified. | client.md:72-73 | 3f5aa2c, whose title is about something else | Not recorded |
| X22 | B1 | A writer can store wrong bytes in its own namespaces, and with no token anybody can. A collision of the 128-bit checksum is not caught. | SECURITY.md:16, 30-31; promises.md:11 | 6672eee, 2d9c347 | No |
| X23 | B7, B8 | A failover may take 0.6 s more on a congested network. A lossy link can make a node absent, and round trips near a second depose a server. | promises.md:19; operations.md:80-82 | c87a57b | **Yes:** `tools/measure-congestion` |
| X24 | B8 | Three metadata servers cannot lose one at the brief's load: calls time out. It needs six. The longest wait went from 0.24 s to 0.89 s. | promises.md:24-26; README.md:132 | 38eb24a | **Yes:** ten kills in ten failed on three |
| X25 | B8, B9 | It has run on 100 machines at most. Fan-out works well only for a prompt that fits in half of a node's memory. | README.md:133; pieces.md:84-85 | 993d54e, 84316a9 | Not recorded |

These weaken the documents' own promises about Remove and Clear, of which the brief says nothing.

| | Weakens | The exception | Source | Added in | After a failure? |
|---|---|---|---|---|---|
| X26 | P11 | A Remove does not bind a node that has been silent for 1.5 s, nor an SSD that failed or was rolled back. | promises.md:21, 47-48 | 2d9c347; narrowed by c9f5c23 | No |
| X27 | P11 | Nor kept memory that is rolled back with another `--memory-dir`. | promises.md:48-49 | 5a3f74c | No: known when it was designed |
| X28 | P11 | The index bars only 4,096 removed replicas for each shard, on nodes that it has given up. | promises.md:49-51 | 07193fa | No: found by reading |
| X29 | P10 | A Clear is undone if etcd is restored from before it. | promises.md:20; operations.md:189 | 2d9c347 | No |
| X30 | P11 | A Remove fails while any node is heard but does not answer, or in a rebuild; and one that fails may still have acted. | promises.md:52-53 | c9f5c23 | No |

Three more exceptions were added after failing runs, and taken out again when the system was mended: stale reads of etcd (e53dc22, out in
b6ddf17), a Remove that is confirmed before its holders record it (f1975fd, out in c9f5c23), and a running node that counts as absent
(e24be4d, out in 4a640df).
