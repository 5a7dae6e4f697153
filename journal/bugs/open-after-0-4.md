# The bugs that are open after 0.4.0

Effects were measured on real processes. Causes were read from the code, mostly of 9484a8c.

## Found by a tester of repair and recovery

Paths are under `src/`.

### readers_get_node_given_up
- **Class:** lost data. **Promises:** P2, D1, D127. A small form of `rack-loss-at-scale` and `collapse-on-slow-links`.
- **Trigger and effect:** five nodes. 160 readers restore from one, whose switch port carries **1 Mbit/s** and has the benchmarks' queue of 1 MB. One other rack dies. The sound node is given up, within 31 s in the three runs that were timed. A second Put of 4 to 19 of 200 saved keys is then accepted, and their first bytes are gone.
- **Limits of this result:** at 2 and 5 Mbit/s, with up to 40 nodes or 300 readers, there were up to 121 false absences in 90 s, but no sound node was given up. So it is not proven that the run at scale had this cause. Round trips are far beyond D35's 1 s, but only the pool's own bytes make them so. The queue had to lie outside the node's machine: with tbf on its own interface, restores and Puts caused no absence.
- **Cause:** the sender's window ends where bytes leave the machine, and each reader's is at least five ranges of 64 KiB (`peer/order/sizes.cc:44`), so nothing bounds their sum. Heartbeats share that queue, and are the only sign of life (`meta/leader/nodes/fleet.cc:122`). Inferred, not traced: their connection ends after 5 s (`net/stream.cc:29`), and a new one needs three round trips within 5 s (`net/handshake.h:16`).
- **Runs:** 5 of 5 (2 of 3 with 100 readers). Control: not given up, 0 lost.

### repair_chokes_itself
- **Class:** other promise. **Promises:** D40, D28, D127.
- **Trigger and effect:** an idle pool of seven nodes behind 5 Mbit/s, with queues of 1 MB. One dies. In the repair's first minute, 1 to 4 copies end and 29 to 52 fail, and sound nodes are called absent 9 to 16 times. With 30 nodes and a dead rack: 92 false absences in 90 s.
- **Cause:** the repair's own bytes (`peer/order/sizes.cc:44`) make round trips too long for a ticket (`meta/leader/copies/copy_tickets.cc:137`) or for `write_stall` (`node/replicas/reservation_queue.cc:98`). Each retry starts from nothing, at the same rate.
- **Runs:** 4 of 4. Control (queues of 100 ms): at most 2 failed and no absence, three times.

### clear_floods_heartbeats
- **Class:** other promise. **Promises:** D35, D67, P17.
- **Trigger and effect:** one Clear of 80,000 replicas a node, in an idle pool behind 5 Mbit/s. Nodes are called absent 32 to 35 times. In 30 s, 14 or 15 reads of another namespace say "unavailable", and about 100 succeed.
- **Cause:** FREEs have no window, and are repeated every 500 ms (`meta/leader/removal/removals.cc:284,298`). With over 1 MiB unsent, the server stops reading that connection (`net/io_thread.cc:82`), and so its heartbeats and answers.
- **Runs:** 3 of 3. Control: no absence, and 561 of 561 reads. It did not show at 50 Mbit/s.

## Found by a tester of the metadata service

### broken_link_blocks_clear

- **Class:** other promise. **Promises:** D42 and D66 (a broken link is got round; a caller needs to reach only one server), D81. No row says outright that a Clear succeeds, but the documents name only etcd, a rebuild and lack of room as causes for a failed one.
- **Trigger and effect:** the link between two of three metadata servers is broken. etcd, the nodes and the client reach all three. Puts, lookups and Removes all work (0 failures in about 9,000), but
  a client's Clear times out and removes nothing (190 of 190 keys still hit), for as long as the link is broken, if either end leads shard 0. `kvtarn clear` tries the servers in turn, but begins again for its second
  step, so it too fails in its 5 s if the two ends come first in the map. `status` says only "43 shards short of an in-sync copy".
- **Cause:** both ends keep their shards, with the third server as backup. `Clears::Answer` (src/meta/control/clears.cc:165, 171) needs `Peers::LeadersHave` (src/meta/replication/peers.cc:238), which counts only what this
  server has heard directly. The client sends a Clear to the leader of shard 0 alone (src/client/client_actor.cc:121). `kvtarn release` waits in the same way (src/meta/control/releases.cc:37; not run).
- **Runs:** 4 of 4. Control (no link is broken): 0 of 2.

### clears_starve_failover

- **Class:** crash or hang (shards stall with no bound). **Promises:** P9 and D42 (one dead server of three costs 0.35 s and a swap), P17.
- **Trigger and effect:** one metadata server's round trips to etcd take 10 ms more than the others'. One client with the pool's token (or in a pool with none) calls `clear()` in a loop, as a script that
  clears many namespaces would. Another metadata server is killed. 115 of 300 saved keys of an unrelated namespace then say "unavailable", and `status` shows 21 or 22 shards as stalled, for as long as the Clears go on
  (watched for 8 s), even after the dead server has been restarted. etcd is healthy, and both survivors reach it and each other. With no Clears the failover takes 0.09 s. With equal round trips it took under 0.2 s.
- **Cause:** each leader must drop the dead backup by a compare-and-swap of its own on the one record (src/meta/replicator.cc:179), and after every record that it overhears it first reads etcd again (replicator.cc:160,
  src/meta/control/record_store.cc:25). Nothing gives that swap priority. The pool token's Clears are not paced (src/meta/control/clears.cc:92), make two swaps each, and go on while the other server's shards are stalled.
- **Runs:** 5 of 5. Control (no Clears): 0 of 3.

### hints_refuse_others

- **Class:** security. **Promise:** D76. SECURITY.md says that one reader can slow others' restores, that it takes two tokens to stop them, and dozens to have others' Puts refused.
- **Trigger and effect:** one read-only token, on one connection, sends joint lookups that ask to read ahead an object on SSD, with the key repeated. 56 to 77% of another tenant's restores then end as "overloaded", and
  1% of its Puts are refused. The same frames as ordinary lookups only slow it. Python's `prefetch([a, b] * 8192)`, 30 times a second, also had 5 of 784 Puts refused and 1 of 98 restores fail, in one run; `probe` none.
- **Cause:** `PassOn` (src/meta/leader/reads/lookups.cc:214) holds a verdict for each of four nodes, for every key of 24 bytes, and neither drops repeats nor asks `Admits`. One frame leaves 42,000 among the shard's held
  answers, which `Leadership::Admits` (src/meta/leader/leadership.cc:133) counts against everybody's Puts (16,384) and lookups (32,768). The sender gets no answer, so nothing pushes it back.
- **Runs:** 3 of 3. Control (the same frames ask for leases): 0 of 2.

### broken_link_stalls_quota

- **Class:** other promise. **Promises:** D75 (at its limit a tenant evicts its own coldest), D42 and D80. docs/tenants.md admits the excess while reports are missing, but not the refusals, nor that it can last with no failover under way.
- **Trigger and effect:** the link between two of three metadata servers is broken, and everything else works. A tenant writes at its quota of 32 MiB. For as long as the link is broken, a third of its Puts (47 to 55 of 150) wait
  out their whole timeout and are refused, so nearly every publish of a prompt takes its timeout and has holes. It meanwhile holds 60 to 64 MiB.
- **Cause:** both ends keep their shards. Usage is reported only directly (src/meta/tenants/quotas.cc:360) and expires (src/meta/tenants/peer_usage.cc:50), so each end fills the whole limit. The third server hears both, so
  `Quotas::HasRoom` (quotas.cc:229) is never true there, however much of its own it evicts.
- **Runs:** 5 of 5. Control (no link is broken): 0 of 2.

### dead_waiter_inherits

- **Class:** other promise. **Promise:** P8 (a dead writer holds its key for 1 s).
- **Trigger and effect:** a writer in mid-copy and another that waits behind it are killed 0.3 s apart, as in a storm whose writers crash. The key can be put only 1.60 s after the last death; by the code, up to 2 s.
- **Cause:** a claim that lapses goes to any waiter that was heard within the last second (src/meta/leader/writes/claims.cc:426), even one whose connection has closed. Its term then runs from the grant (claims.cc:316), and not from when it was last heard.
- **Runs:** 4 of 4. Control (no waiter; 1.00 s): 0 of 2.

### snapshots_never_end

- **Class:** crash or hang (the pool never gets its third copies back). **Promises:** D97 (a new server gets copies and leaders by itself), D35.
- **Trigger and effect:** default settings, an idle pool of 400,000 grouped keys. One of three metadata servers is restarted, and the link to it has 20 Mbit/s. Its copies are 18 MB, or 7 s. After 40 s it has been sent
  100 MB and has 0 of 64 copies, with the link full throughout and nothing in any log. At 50 Mbit/s it ended, after twice the bytes, six dropped backups, and lookups that waited 1.0 s.
- **Cause (by reading; the doubled bytes agree):** `LeaderLog::Nudge` (src/meta/replication/leader_log.cc:117) sends each shard's latest batch again, whole, every 30 ms until it is acknowledged. Four snapshot parts of 70 KB are in flight,
  so once they take 30 ms their repeats come to 75 Mbit/s. The backlog grows until the learner is given up (leader_log.cc:103), and the snapshots start again.
- **Runs:** 4 of 4. Control (100 Mbit/s; in sync after 2 s and 18 MB): 0 of 2.

## Found by a tester of the data path and the storage node

### hung_drive_blocks_start
- Class: crash or hang. Promises: D61 ("no fault of a disk ... stops the node"; "failed after ... 30 s"), D63.
- Trigger and effect: a node with two drives restarts while one does not answer. It has not started after 45 s, and has logged 0 bytes. 0 of 60 objects can be read, though 48 are in its kept memory or on the sound drive. docs/ssd.md tells the operator to restart a node whose drive has hung.
- Cause: src/node/shell/run.cc:194 calls Folder::Lock (src/node/shell/disk/folder.cc:149) for each folder on the main thread. It opens the folder and reads three files, with no time limit.
- Runs: 3 of 3. Control (that drive gives errors): the node starts at once, and 48 of 60 are read.

### catalogue_fills_drive
- Class: other promise (the SSD is stuck, and objects are evicted beside room). Promises: D73, D60, D142. Plain use, no fault.
- Trigger and effect: `--ssd` is as large as the node accepts for its file system, and objects are small. The node's own catalogue fills the file system, after which no row can be erased. A confirmed Clear leaves 38,600 replicas, the SSD takes nothing more, and 52 of 80 new objects are evicted beside an empty SSD. `status` asks for space to be freed, but all files are the node's. Also seen on ext4 with plain objects of 4,000 bytes: stuck at 84% of a 1,090 MiB SSD. There a restart after the Clear cured it.
- Cause: src/node/shell/disk/segments.cc:50 leaves 16 MiB and 2%. A row takes 3.7% of a 4 KiB replica, and a run's far more. No room is kept for the log of an erasure.
- Runs: 3 of 3. Control (`--ssd` is half of the file system): 0 left, 0 lost.

### no_records_no_repair
- Class: other promise (repair never ends, so the next death loses data). Promises: D40, D104 (cause 2), D107, P2.
- Trigger and effect: three nodes are full by their limit of records, at 55% of their SSDs' bytes, and one dies. 149,121 objects are short after 25 s, and 149,079 after 45 s, while 200 copies a second fail. `status` does not say that repairs wait for room.
- Cause: src/node/ssd/ssd_tier.cc:402 reports the drive's size, and not ReplicaTable::CapacityOf. So src/meta/leader/copies/repairs.cc:313 marks each repair as going into room, and src/node/eviction/eviction_rule.cc:38 lets it evict nothing.
- Runs: 2 of 2. Control (the drives are full by bytes): 17,000 fewer are short after those 20 s, and 0 copies fail.

### restart_doubles_memory
- Class: other promise (under a memory limit, a crash at every start). Promises: D142, D52. Plain use, no fault.
- Trigger and effect: a node with `--memory 256MiB` and 400,000 objects of 4,000 bytes runs in 353 MiB, and peaks at 519 MiB (VmHWM) when it restarts; the bound is 401 MiB with the README's allowance. With 512 MiB and 750,000 objects: 632 MiB running, 679 MiB stopping and 986 MiB starting, against 665. The excess is about 450 bytes a replica. deploy/helm allows 4% beyond `--memory`. No run was made under a cgroup limit.
- Cause: src/node/shell/run.cc:76 touches all of `--memory` first. src/node/shell/disk/catalogue.cc:73 and :189 then hold every row in two vectors, and the records are built beside one of them. No loan (src/node/replicas/replica_table.cc:193) covers those.
- Runs: 2 of 2. Control (no restart): 349 MiB.

### image_overcounts_room
- Class: lost data (minor: by the code, `status` and the gate object beforehand). Promise: D52.
- Trigger and effect: `--memory-dir` is twice the size of `--memory`, and objects are 4 KiB. A SIGTERM restart loses 4,170 of 14,000. The image took 38 MiB of the 128, and all of them need 54.
- Cause: src/node/shell/memory/memory_image.cc:266 adds 8 KiB for each replica, with no cap at the memory's size, and line 369 cuts the list by that.
- Runs: 2 of 2. Control (a folder of eight times the memory): 0 lost.

### full_drive_never_drains
- Class: crash or hang. Promises: D37 ("the drain ends if there is a place with room"), D73.
- Trigger and effect: another program fills a node's file system, and the operator drains that node. All is moved, but after 40 s `kvtarn drain` still waits, and the node counts 86 or 87 replicas in 0 bytes. The drive is of this release, unlike that of full_old_drive_withheld.
- Cause: an erasure needs the catalogue's log to grow. src/node/shell/disk/catalogue.cc:159 has no room reserved, and tries no checkpoint. src/node/storage_node.cc:384 counts the replicas that wait for their erasure. A log that has reached its full size and can be reused may escape; that was not tried.
- Runs: 3 of 3. Control (the file system has room): the drain ends.

### clear_swamps_node
- Class: other promise. Promises: P17, D19 ("unavailable" with no holder away). Plain use on busy cores.
- Trigger and effect: a namespace with 400,000 replicas on one node's SSD is cleared, while six busy loops share the pool's three cores. The node is called absent 4 times in 20 s, and 29 of 144, and 77 of 165, reads of another namespace's single copy say "unavailable". In one run whose log was read, it also called its sound SSD slow and itself stuck. On idle cores it does not show (0 of 2).
- Cause (by reading; not profiled): src/meta/leader/removal/removals.cc:284 repeats every unanswered FREE each 500 ms, with no window for a node. The node handles those, and one posted event for each erasure, on the thread that sends its heartbeats.
- Runs: 2 of 2, and once more when only other tests shared the cores. Control (busy cores, no Clear): 191 of 191 reads, no absence.

### clear_stalls_full_drive
- Class: crash or hang (repeated stalls while the disk stays full). Promises: D138 ("on a full disk reads go on"), D61.
- Trigger and effect: the same Clear on idle cores, after another program has filled the file system. The node is absent 7 to 9 times, and 5 to 8 reads of another namespace in 20 s say "unavailable". In a longer run on ext4, with 235,000 rows, it was absent 17 times in two minutes, and 69 of 500 Puts failed.
- Cause: src/node/ssd/ssd_store.cc:272 tries all failed erasures again in one turn, every second, and each failure is an event of its own (line 213).
- Runs: 2 of 2. Control (the file system has room): passes 2 of 2 on idle cores. It failed once beside other tests, which is clear_swamps_node, so run it alone.

### drives_pass_memory_bound
- Class: other promise. Promise: D142 (3% and 128 MiB beyond `--memory`). Plain use.
- Trigger and effect: a node with `--memory 256MiB` and eight drives takes 412 MiB more, against 145, for one client's chunks of 4 MiB. Two drives are enough on a node of 48 MiB. At 96 GB the 3% would cover it.
- Cause: each drive has 56 MiB of buffers (src/node/shell/disk/file_disk.cc:15), which LimitsFor and CheckMemoryFits do not count by the drive.
- Runs: 2 of 2. Control (one drive): 75 MiB.

### huge_pages_undo_loans
- Class: other promise (a leak; under a memory limit, a crash). Promise: D142 ("records of small objects are paid for out of `--memory`"). Plain use, no fault.
- Trigger and effect: a node with `--memory 256MiB` and 430,000 small objects is left idle. It grows from about 350 MiB past its bound of 401 in 95 to 237 s, and to 424 MiB in the run that went on. Transparent huge pages were at `madvise`, with khugepaged's defaults.
- Cause: a loan (src/node/replicas/replica_table.cc:200) is not aligned to a huge page, and the arena has MADV_HUGEPAGE (src/node/shell/memory/arena.cc:31). So khugepaged fills the dropped pages again; AnonHugePages rose by 16 MiB every 10 s.
- Runs: 3 of 4. In the other it did not grow within 240 s, probably since khugepaged was at other processes, so mark it `open-at-times`. Control (huge pages off for the process): 0 MiB of growth. That control ran beside the run that did not grow, so it is weak evidence.


## Found by a tester of the clients

### shared_calls_end_late
- Class: crash or hang. Promises: P7, D157.
- No fault. A client with `share_with` starts 4,000 restores (the limit is 4,096) with a timeout of 1 s, in which the link carries a quarter of them. The last ends 10.8 to 11.4 s after its deadline. With the metadata server paused (argument `paused`) it is 7.4 to 7.6 s; with 2,000 calls 1.7 s, with 1,000 0.3 s, and with 500 none. Seen once each: 4,000 misses on an idle pool with a timeout of 0.2 s took 5.3 s, and `close()` with 4,000 in flight took 8.5 s.
- Cause: every event on the sharing thread polls every call (src/client/sharing/sharing_thread.cc:100-109, rank.cc:52-56), and each poll of an expired call posts another Cancel to the client's thread (shared_restore.cc:30-31): n²/2 posts.
- 3 of 3 runs, and 7 of 7 with the pause. Control (`shared=False`): on time, 4 of 4.

### late_keep_cancels_wish
- Class: lost data (objects under a granted wish are evicted). Promises: D163, D164.
- One client's connection to one of three metadata servers loses packets for 0.9 s. `keep(keys, 0)` is confirmed by way of the detour, and then the same client's `keep(keys, 3600)` is granted for all 30 keys. TCP then delivers the first copy of the 0, which erases the wishes. Ordinary Puts evict 8 to 13 of the 30.
- Cause: a request to keep is resent (src/client/pending_requests.cc:231-236), and unlike a Remove has no cutoff or number, so every copy acts when it arrives (src/meta/leader/removal/wishes.cc:28-31).
- 8 of 8 runs. Control (no loss): 30 of 30 kept, 3 of 3.

### hasty_rank_fails_others
- Class: other promise (false result). Promises: D19, P17.
- A node's link is busy for 2.5 s. Two ranks restore the same ten 4 MiB prompts, one with a timeout of 0.5 s and one with 30 s. 6 to 10 of the second's ten restores end as "overloaded".
- Cause: a fetch gets the deadline of the first rank that wants it (src/client/sharing/keeper.cc:23-24), its refusal goes to all who have pinned its slots (keeper.cc:126-132), and they stop rather than read directly (shared_restore.cc:33-34).
- 8 of 8 runs. Control (same timeouts, no `share_with`): all ten whole, 3 of 3.

### keeper_full_fails_ranks
- Class: other promise (false result). Promises: D144, D19, P17.
- No fault. Eight ranks each start 700 restores of 64 KiB with a timeout of 30 s, which the link carries in under 4 s. 736 to 1,027 of the 5,600 end as "overloaded", though no client is near its 4,096 calls.
- Cause: the keeper fetches for all ranks through its own client (src/client/sharing/client_pool.cc:43-47), whose limit (src/client/client_actor.cc:61-63) it takes for the pool's refusal (keeper.cc:126).
- 6 of 6 runs. Control (no `share_with`): 5,600 whole, 3 of 3.

### full_buffers_stall_keeper
- Class: crash or hang. Promises: P7, D157 ("if the buffers are full ... every call ends by its deadline").
- No fault. Eight ranks each restore their own prompt of 16,384 chunks of 4 KiB through 256 MiB of buffers. A one-key restore in the keeper's process, with a timeout of 0.5 s, takes 6.9 to 25 s. With the default 1 GiB it takes 1.3 to 1.8 s with chunks of 64 KiB (argument `default`), and 2.7 s with 16 KiB. Cancel and close go through the same thread.
- Cause: while all slots are busy, `Keeper::MakeRoom` walks every one of them for each key that is wanted (src/client/sharing/keeper.cc:48, 66-88), 1,024 keys in an event, on the thread that also keeps that process's deadlines. It goes on long after the ranks have read directly.
- 4 of 4 runs, and 3 of 3 at the default size. Control (three ranks, so there is room): 0.13 s at most, 2 of 2.

### shared_restore_drops_leases
- Class: other promise (a cached prefix is evicted under its restore). Promises: D150, D18.
- No fault. A restore of 110 MiB through the buffers would take 4.7 s on a capped link, while another client's Puts fill the pool. It stops after 3.5 s at key 82 or 83 of 110 with "miss".
- Cause: the rank looks its keys up once, with a lease of 2 s, and never renews it (src/client/sharing/shared_restore.cc:46-57). The keeper leases only the window that it is fetching.
- 4 of 4 runs. Control (`shared=False`, same Puts): all 110, 2 of 2.

### closing_loses_shared_done
- Class: other promise; a hang for whoever waits for that `done`. Promise: D22.
- C++, with `share_with`. Each restore's `done` starts the next of ten, and the client is destroyed during the first. In 19 to 25 of 50 programs, a restore that was started never has its `done` called.
- Cause: once sharing has stopped, a restore only posts its `done` (src/client/sharing/sharing_thread.cc:61-62). The client's thread sees no open call, and stops with that still queued (src/client/client_thread.cc:107-112).
- 4 of 4 runs. Control (no `share_with`): 0 of 100 programs.

### keep_for_skipped
- Class: other promise (objects that were to be kept are evicted). Promise: D165, though "within the same timeout" may be read as allowing it.
- No fault. A publish of 30 keys with `keep_for=3600` runs to its deadline and reports 18 as stored. No wish is made for any, nothing says so, and ordinary Puts evict all 18.
- Cause: the wish is a sequel with the publish's own deadline (src/client/client_actor.cc:79, 93-95), so it expires before it is sent (src/client/lookup_call.cc:92-93).
- 4 of 4 runs. Control (8 keys, which fit in the time): 8 of 8 kept, 2 of 2.

### shared_restore_waits_for_tail
- Class: other promise (a cached prefix is not restored). Promise: D18.
- A client's link to one of three metadata servers is cut. It restores 30 prompts of which only the first 4 MiB chunk is cached, with a timeout of 0.4 s. Plain restores give 14 chunks, and the same through the buffers 1 to 3. It needs a timeout shorter than the outage of one shard (here the detour's 0.8 s).
- Cause: the rank uses a whole Lookup call (src/client/sharing/shared_restore.cc:55-56), which ends only when every key is answered, also those behind the first miss (src/client/lookup_call.cc:100). Nothing is fetched until then.
- 3 of 3 runs. Control (no cut): 30 and 30.

### large_chunk_starves
- Class: other promise (a saved object times out on a healthy pool). Promise: P17; docs/shared-buffers.md says "A rank's restores get slots in the order in which they began".
- No fault. With buffers of 256 MiB, four threads restore prompts of 4 MiB chunks again and again. A restore of one 40 MiB chunk times out after 5 s, while 170 later restores of 128 MiB end. It takes a chunk of between an eighth and a quarter of `shared_bytes`.
- Cause: a call takes room as soon as half a window is free, without regard to an earlier call that needs more (src/client/sharing/shared_restore.cc:86-92), and that one reads directly only if its chunk is over a whole window (:148).
- 3 of 3 runs; first seen under random load. Control (a chunk of 30 MiB): whole in 0.15 s.

### one_bad_piece_called_corrupt
- Class: other promise (false result; a readable object is not read). Promises: D19, P2.
- One node's link spoils bytes (a proxy). Another node is paused for 0.2 s and runs again. With every node running, 13 or 14 of 60 restores of one key of a run end as "corrupt", though four of each run's five pieces are sound. Whole runs are read. With no pause, but three readers at once through their own node's relay, 4 of 180 did too (seen once).
- Cause: to find a bad piece of which it read only a part, the client moves each source in turn to the end of its list (src/client/chunk_read.cc:369-370). But lateness ranks before that order (src/client/choice_of_sources.cc:15-16), so all five tries use the same four pieces. And four restarts (chunk_read.cc:12, 338) leave none for a relay's try.
- 3 of 3 runs. Control (no pause): 60 of 60 read, 2 of 2.

### empty_done_aborts
- Class: crash, by misuse. Promise: D15 (misuse throws; no crash).
- `client.RemoveAsync("key", {})` is accepted, and the client's thread then ends the process with `std::bad_function_call`.
- Cause: `Callback` passes an empty function on (src/client/client.cc:100), and the call invokes it (src/client/command_call.h, `done_`). The other asynchronous calls have the same code.
- 3 of 3 runs. Control (a `done` that does nothing): exits with 0.

### wait_stops_at_1024
- Class: other promise. Promise: D145.
- While another client's publish of 1,500 plain keys is under way, a restore of them with `wait=10` ends at key 1,024 with "miss". All 1,500 are stored 0.2 s later.
- Cause: a publish opens 1,024 Puts at a time (src/client/publish_call.cc:10, 91). The restore takes the first unclaimed key for a final miss (src/client/restore_call.cc:87, 218), even while it waits for earlier ones.
- 4 of 4 runs. Control (1,000 keys): whole.

### local_pool_outlives_owner
- Class: other promise (leak). Promise: D33.
- A process with a `local_pool` and a forked ProcessPoolExecutor gets `kill -9`. All six servers and their folder stay for as long as the idle worker does.
- Cause: the janitor waits for a pipe to close (python/kvtarn/_pool.py:16, 26-32), which a forked child holds too.
- 3 of 3 runs. Control (a spawned worker): nothing is left.

### done_call_holds_buffers
- Class: other promise (slight). Promise: P7; docs/client.md says that a call's buffers are then "yours again, to change or to free".
- After `call.done()` is true, closing the mmap that a restore filled raises BufferError.
- Cause: only `Wait` and `Cancel` release the buffers (python/native/call.cc:98, 122).
- 4 of 4 runs. Control (`result()` first): it closes.

### begun_shared_restore_shed
- Class: other promise (false result). Promises: D124 ("a job that has begun runs until its deadline"), D19.
- No fault. A restore of 192 MiB through the buffers needs 2 s of an idle link, and has 4 s. After its first chunk is ready, another client starts three restores of the same length. The first stops after 3.3 s as "overloaded", with 16 to 24 of its 48 chunks.
- Cause: each window is a new restore of the keeper's (src/client/sharing/keeper.cc:98-110), so a new job that has not begun, is due later and is optional (client_pool.cc:38; src/client/restore_call.cc:28). It takes a restore of over a quarter of `shared_bytes`, so 256 MiB by default.
- 3 of 3 runs. Control (`shared=False`): all 48 in 2.0 s.


## Found by a tester of the engines' connectors

All ran on a CPU. Paths under `engines/` are in `python/kvtarn/`.

### adapter_leaks_into_base_state

- **Class:** wrong answer. Plain use, no fault.
- **Promise:** D89, D88.
- **Trigger:** vLLM 0.32 on a CPU with `--enable-lora`. A prompt for the base model shares a step with a request for an adapter.
- **Effect:** the adapter's state is saved under the base model's keys. An idle server that has never had an adapter restores
  1,024 tokens of it, and 6 of its 6 tokens are wrong.
- **Cause:** the fault begins in vLLM. Its lora/ops/torch_ops/lora_ops.py:31, 74 and 119 index the adapters with -1, which
  means "none", and get the last one. The connector accepts that configuration (engines/vllm/_settings.py:49), and saves what it
  computes (engines/vllm/_names.py:158). Without the connector only the first server is wrong. vLLM 0.36 is not affected.
- **Runs:** 3 of 3. `control`, `plain` and 0.36 pass.
- **Command:** `shared/repros/engines/run adapter_leaks_into_base_state [control | plain]`

### reset_beside_failed_load

- **Class:** wrong answer, in a request that has loaded nothing.
- **Promise:** D184, D90.
- **Trigger:** vLLM 0.32 with two stages and no async scheduling. `/reset_prefix_cache?reset_running_requests=true` comes while
  the report of a failed load is in a step whose output has not been read.
- **Effect:** another request repeats a token, and goes on from there: `4832, 4832, 8179` for `4832, 8179`. It took 12, 34 and
  28 resets. Each time the log has a "Recovered from KV load failure" whose count of tokens is not that of a load.
- **Cause:** engines/vllm/_resets.py:61 frees the load's blocks. engines/vllm/_worker.py:233 drops only the failures that have
  not been reported. The next step gives the blocks to a running request. vLLM then reads the earlier output, and winds that
  request back while its step is in flight.
- **Runs:** 3 of 3. `control` passed 2 of 2, with 630 resets. 0.36 passed 286 resets. With `async`, 24 running requests were
  wound back in one run, and their answers stayed right.
- **Command:** `shared/repros/engines/run reset_beside_failed_load [control]`

### queued_request_gets_old_adapter

- **Class:** wrong answer.
- **Promise:** D173, D175.
- **Trigger:** a request waits for an adapter's slot. Meanwhile its adapter is unloaded, retrained in its folder, and loaded again.
- **Effect:** it loads 1,024 tokens of the old adapter's state, and runs on the new adapter. Its answer is that of neither.
- **Cause:** engines/vllm/_names.py:168-174 compares the files only when the request arrives. The adapter comes back under a new
  number, so _names.py:184 never marks the old one as replaced. The worker reads the new files under the old number.
- **Runs:** 3 of 3 (two on 0.32, one on 0.36). On 0.32, `control` and `plain` give the new adapter's answer.
- **Command:** `shared/repros/engines/run queued_request_gets_old_adapter [control | plain]`

### loaded_request_keeps_old_adapter

- **Class:** wrong answer.
- **Promise:** D173.
- **Trigger:** vLLM 0.36 with `--max-num-inflight-kv-loads`. A request loads while the batch is full, and its adapter is then
  replaced in place, from a new folder.
- **Effect:** it runs on the new adapter with 1,024 tokens of the old one's state. Its answer is that of neither.
- **Cause:** engines/vllm/_planner.py:98 checks the name only before the load. engines/vllm/_names.py:184 discards no load that
  has begun or ended. By reading, the same holds for a new version of the weights (_names.py:122).
- **Runs:** 2 of 2. `control` and `plain` give the new adapter's answer.
- **Command:** `VLLM=newest shared/repros/engines/run loaded_request_keeps_old_adapter [control | plain]`

### weight_version_reused

- **Class:** wrong answer. Known as `weight-version-reused`; it needs the mistake that docs/vllm.md warns of.
- **Promise:** D174, D88.
- **Trigger:** on a CPU, two servers reload fine-tunes that differ only in their linear layers, and both call them version "1".
- **Effect:** the second restores 1,024 tokens of the first one's state, and 6 of its 6 tokens are wrong.
- **Cause:** engines/vllm/_remote.py:85 hashes the parameters, which are empty for layers that the CPU's kernels have packed.
- **Runs:** 2 of 2 (0.32 and 0.36). `control` passes on 0.32.
- **Command:** `shared/repros/engines/run weight_version_reused [control]`

### window_saves_preempt_for_ever

- **Class:** crash or hang.
- **Promise:** D90, B7.
- **Trigger:** the pool is down. The model has a window in every layer, and the cache holds less than that window and two steps.
  vLLM reports room for 1.33 requests of the greatest length. One prompt of 8,000 tokens is sent.
- **Effect:** no answer in 60 s; 0.36 counted 504 preemptions. With a healthy pool it is answered after 3 preemptions.
  Without the connector it takes 0.4 s, and none.
- **Cause:** engines/vllm/_saves.py:72 holds blocks that have left the window, and engines/vllm/_connector.py has no
  `has_pending_block_frees`. So the request preempts itself. Each new stay finds nothing in the pool, and plans the same saves.
- **Runs:** 3 of 3 (two on 0.32, one on 0.36). `control` passes on both.
- **Command:** `shared/repros/engines/run window_saves_preempt_for_ever [control | healthy]`

### sglang_local_hit_hides_pool

- **Class:** other promise (the documented set-up loses its hits). Plain use, no fault.
- **Promise:** B2 as an engine sees it; the set-up of docs/sglang.md:10-19.
- **Trigger:** `"hicache_storage_pass_prefix_keys": true`, as documented, and a server that has the beginning of a prompt in its
  own cache, such as a shared system prompt.
- **Effect:** the rest of the prompt misses, though it is all in the pool. After local hits of 64, 192, 512, 1,024 and 1,088
  tokens, 0 of 7,360 saved tokens were restored.
- **Cause:** engines/sglang/_names.py:23 derives each page's group from its place in `prefix_keys + keys`. For a
  lookup, SGLang's `prefix_keys` leave out the pages of the last matched node (its managers/scheduler.py:4477 and
  mem_cache/unified_cache/unified_tree_core.py:710). For a save they are complete. So the two name a page differently.
- **Runs:** 2 of 2. `control` (no local hit) restored 10,240 of 10,240. `no-prefix-keys` restored 7,360 of 7,360.
- **Command:** `shared/repros/engines/run sglang_local_hit_hides_pool [control | no-prefix-keys]`

### quantized_sizes_not_shared

- **Class:** other promise (never hits). Plain use, no fault.
- **Promise:** D181.
- **Trigger:** a quantized model on one rank, whose worker is in the scheduler's process as on a GPU, and on two ranks. On 0.36
  a `--dtype` other than that of the model's files does the same, with no quantization.
- **Effect:** the namespaces differ, and 0 of 1,024 tokens are restored.
- **Cause:** engines/vllm/_settings.py:107 reads the configuration after a worker in that process has written to it:
  `quant_config.packed_modules_mapping`, `quant_config.target_scheme_map.Linear.format`, and on 0.36 `model_config.hf_config.dtype`.
- **Runs:** 4 of 4 (two on each version). `control` passes on both. `dtype` showed 2 of 2 on 0.36.
- **Command:** `shared/repros/engines/run quantized_sizes_not_shared [control]`, `VLLM=newest shared/repros/engines/run quantized_sizes_not_shared dtype`

### bypassed_request_keeps_old_state

- **Class:** other promise. The answer is stale, but it comes from vLLM's own cache, which by itself knows of no change of weights.
- **Promise:** D175 (docs/vllm.md:171-172 says that requests under a version get a salt).
- **Trigger:** a request with `vllm_xargs` is sent before and after the weights are reloaded and given a new version, with no reset.
- **Effect:** it hits 1,024 tokens of the old weights' state, and 6 of its 6 tokens are wrong. By reading, so does any request with media.
- **Cause:** engines/vllm/_names.py:149-157 returns before `Names` adds the salt (_names.py:53).
- **Runs:** 2 of 2 (0.32 and 0.36). `control` passes on 0.32.
- **Command:** `shared/repros/engines/run bypassed_request_keeps_old_state [control]`

### lmcache_server_grows

- **Class:** crash or hang (a leak; it was not run until memory ran out). Plain use, no fault.
- **Promise:** none by id. docs/lmcache.md says to leave `max_capacity_gb` unset, since the pool evicts.
- **Trigger:** any new chunks.
- **Effect:** LMCache's server grows by 493 bytes for each key that it has ever stored: 74 MB for 150,000, while the pool held
  about 8,060 throughout.
- **Cause:** engines/lmcache.py:158 has no delete, and only a delete takes a key out of `_key_sizes` in LMCache's
  v1/distributed/l2_adapters/native_connector_l2_adapter.py:531.
- **Runs:** 2 of 2. `control` grew by 3 MB, and then stayed level.
- **Command:** `shared/repros/engines/run lmcache_server_grows [control]`


## Found by a tester of the operator's tools

### moved_restore_undoes_removes
- **Class:** wrong answer. **Promises:** P11, P14, D68, D217.
- **Trigger:** docs/operations.md "Recovering etcd", to the letter, where the restored etcd has its old host name at a new
  address (a new machine, or any pod). Three metadata servers run throughout. The removed keys are members of runs.
- **Effect:** in step 4's ten seconds no server reaches etcd, so none gives anything back. At step 5 all exit with 0, and none
  logs that it could not give back. Both conditions under which "Held objects" lets the operator skip repeating are met.
  After `kvtarn release`, 32 of 32 keys with confirmed Removes are read again.
- **Cause:** curl keeps a name's address for 60 s (src/meta/control/gateway.cc:35-60 sets no DNS cache time). That alone is a
  listed lesser fault, said only to delay a failover. What is new: a server that stops without having reached etcd says nothing
  of its Removes (the two warnings are in restitution.cc:29 and recent_writes.cc:42, and the first needs an answer from etcd),
  and docs/operations.md:257 takes silence for success. So mending the cache is not enough: with no move, and one of three
  servers cut off from etcd in those ten seconds, 40 of 128 removed keys returned (one run).
- **Runs:** 3 of 3. Control (old address): 0 of 32 keys, 3 of 3.

### slow_give_back_undoes_removes
- **Class:** wrong answer. **Promises:** P11, P14, D68 ("within 10 s; about 100,000 Removes"), D218 (`recover` refuses while a server runs).
- **Trigger:** the same steps, with over 2.5 MiB of Removes on one server since the backup. With an ordinary namespace, 38,400
  Removes took 25 s to write back; the promised 16 MiB would take 64 s. The script uses 9,375 in a long namespace.
- **Effect:** after step 4's ten seconds the server is still writing. It has logged nothing of that, ignores SIGTERM, and
  `kvtarn recover` succeeds beside it. If the operator then "makes sure" with SIGKILL, as step 5 asks, no failure is logged,
  so the guide lets them skip repeating. After the release, 3,103 to 4,319 of 9,375 removed keys are read again.
- **Cause:** the write-back goes through the 256 KiB/s pace that is meant for tenants (src/meta/control/gateway_archive.cc:25,116).
  Meanwhile `MetaServer::Poll` runs only the restitution (src/meta/meta_server.cc:146-148), so it answers no challenge, and
  `outcome()` ignores a stop (:41).
- **Runs:** 3 of 3 (3,103, 3,487 and 4,319 keys). Control (wait until it exits, after 27 s): 0 keys, 2 of 2.

### gate_shared_memory_dir
- **Class:** lost data. **Promises:** D198 (no for a node that cannot keep its memory), D52.
- **Trigger:** two nodes on one machine, so in one rack and on one tmpfs, which has room for either's memory and not for both
  (80 MiB; 64 MiB nodes, each about 50 MiB full). `status --may-restart a,b` says yes; both get SIGTERM and start again.
- **Effect:** 58, 62 and 100 of 150 single-copy objects are lost. In the worst run both nodes lost everything, though the tmpfs
  had room for most of it. (Objects with parity would be repaired instead.)
- **Cause:** each node counts all the free space as its own (src/node/shell/run.cc:95; memory/memory_image.cc:363), and the gate
  judges them one at a time (src/launch/restart_check.cc:94). A table that then finds no space deletes the whole image (memory_image.cc:409).
- **Runs:** 3 of 3. Control (they ask and restart in turn): 0 lost, 3 of 3.

### first_ssd_drops_memory
- **Class:** lost data. **Promises:** D52, D63 (a drive may be added), D104.
- **Trigger:** a memory-only node (256 MiB, under half full of 4 KiB objects) gets the gate's yes, SIGTERM, and is started with
  the same `--memory` and its first `--ssd`.
- **Effect:** 13,616 of 30,000 single-copy objects are lost, beside an empty SSD. docs/restarts.md lists no such exception.
- **Cause:** with a drive the memory's granule grows, here from 2 to 16 KiB (src/node/replicas/replica_table.cc:37), and the load
  stops at the first replica that does not fit (src/node/shell/memory/memory_image.cc:239). Large objects lose little or nothing.
- **Runs:** 3 of 3. Control (no SSD added): 0 lost, 3 of 3.

### upgrade_token_drops_memory
- **Class:** lost data. **Promises:** D205, D207.
- **Trigger:** the changelog's upgrade from 7bf192d, with an unchanged token file that begins with a byte order mark (or, with
  `comments`, eight comment lines). The changelog names such files, and asks only for new narrow tokens.
- **Effect:** every node discards its whole memory at once ("none of this node's tokens has signed it"), so redundancy does not
  help: 20 of 20 objects lost. One comment line is harmless.
- **Cause:** 7bf192d signed with the mark as part of the token, and with only the file's first eight lines. src/base/token.cc:118-120
  now strips both, so src/node/shell/memory/memory_image.cc:152 finds no signature.
- **Runs:** 3 of 3 for each kind. Control (a plain file): 0 lost, 3 of 3. Needs 7bf192d's program, in `KVTARN_OLD_BINARY`.

### relabel_blocks_give_back
- **Class:** other promise (removed keys return, but the server warns). **Promise:** D68.
- **Trigger:** between the backup and the restore, nodes are added and then restarted with a `--rack` label. Anything that makes a
  server write one node's key twice within 64 of its writes will do. One such node delayed two of three servers, by 2 and 5 s, and stopped the third.
- **Effect:** the server retries one batch for 10 s, logs "could not give back", and exits. None of its later Removes is written back.
  After the release 70 to 76 of 128 removed keys are read again, unless the operator knows them or clears their namespaces.
- **Cause:** `RecentWrites` remembers the node register's puts too, and repeats 64 at a time (src/meta/control/recent_writes.cc:17-23,55-68).
  `GatewayArchive::Run` joins them in one transaction (gateway_archive.cc:120-133), which etcd refuses if a key is put twice.
- **Runs:** 3 of 3. Control (labels from the start): 0 keys, 3 of 3.

### from_ssd_takes_unsigned
- **Class:** security. **Promise:** D234 (an unsigned image is taken only after an upgrade from a release that signed nothing).
- **Trigger:** a pool with a token that has only ever run this release is recovered with `--from-ssd`. The stopped node's image
  has been altered and stripped of its signature, by the project's own tests/harness/forgery.py.
- **Effect:** after `kvtarn release`, a key that was never put is read. This is not the listed window of the upgrade: it opens again at every such recovery.
- **Cause:** "first rebuild" means only that etcd has no format 1 pack of bars for the shard (src/meta/leader/removal/bars.h:29-31,
  bars.cc:121), and `--from-ssd` brings none. The node trusts that flag (src/node/sessions/vetting.cc:20). By reading, a backup
  from before the upgrade does the same, and either also lets a withheld drive open whole (vetting.cc:34-36).
- **Runs:** 3 of 3. Control (recovery from one etcd disk): it misses, 3 of 3.

### recover_stops_older_pool
- **Class:** crash. **Promises:** D218 (`recover` refuses while a server runs), D13 (a command of another protocol changes nothing).
- **Trigger:** this release's `kvtarn recover` is run while the metadata servers of 7bf192d still run, as from a machine on which
  the new package is already installed. That is the mistake which its check is there to catch.
- **Effect:** all three servers exit ("does not hold a pool's record"), and `recover` exits with 0. The pool is down, and the old
  release cannot start on that record. The way on is an unplanned upgrade with every object held.
- **Cause:** the challenge is serialized as format 2 (src/meta/control/recovery.cc:71), so the old servers die in place of answering.
  `recover` does not call `CheckNoServerOfOtherProtocol`.
- **Runs:** 3 of 3. Control (the old program's `recover`): it refuses and the pool serves, 3 of 3. Needs `KVTARN_OLD_BINARY`.

### from_ssd_evicts
- **Class:** lost data. **Promises:** D46 (recovering etcd by the guide loses no chunk), D108, D196.
- **Trigger:** "With no disk and no backup" in docs/operations.md, on a full, idle pool of six nodes. The guide has one node stopped for
  `--from-ssd`, and no step starts it again. Here it is stopped with SIGTERM, and started 5 s after the rebuild ends, before the release.
- **Effect:** 34 to 37 of about 218 objects (a sixth) are evicted for good, with no Put, though every node returns with all that it had.
- **Cause:** the list of nodes is only in etcd, and not in a notebook. So `may_be_starting_` (src/meta/leader/nodes/fleet.cc:329-334) knows
  of no node that has yet to report, and `MayEvictOn` (src/meta/leader/copies/repairs.cc:252) evicts to repair all of its pieces at once.
  By reading, a backup that is older than a node does the same if that node is late.
- **Runs:** 3 of 3. Control (etcd keeps its disk; same stop, `recover` and delay): 0 lost, 3 of 3.

### restore_revives_quotas
- **Class:** lost data. **Promises:** D68, D46, D213, P14.
- **Trigger:** more than 128 quotas are removed between a backup and a recovery by the guide (140 here; a pool may have 4,000). The server
  runs throughout and logs that it gave the quotas back, so nothing is repeated.
- **Effect:** the 12 that were removed first are in force again. A tenant that had cleared its namespace and then stored 40 MiB loses
  34 to 36 of its 40 objects to its old 4 MiB limit, with no Put. (By reading, without that Clear the limit counts only its later Puts.)
- **Cause:** the record forgets all but 128 removals (src/meta/control/quota_changes.cc:14,34-40), and `GiveBackQuotas`
  (give_back.cc:34-35) walks only that list. It does not erase a quota that the lost record simply lacks. No document states the bound.
  It is akin to the fixed recovery_restores_small_quota, but here every witness is present.
- **Runs:** 3 of 3. Control (128 removals): none back and 0 lost, 3 of 3.

### quick_restore_loses_remove
- **Class:** wrong answer, with a narrow trigger. **Promises:** P11, P14 (none of the four cases: a running server knew of the Remove), D213.
- **Trigger:** etcd is replaced by a restored copy with the same cluster id and Raft term, so quickly that no call fails. The record has
  not changed since the backup, and a Remove was confirmed just before, so its mark is still due (30 to 300 ms). It first showed with
  no proxy, in 3 of 21 plain restores that took under a second.
- **Effect:** no server exits or writes anything back, and there is no hold. The next rebuild serves the removed key.
- **Cause:** unmarked writes are repeated only after a lapse (src/meta/meta_server.cc:170), and none is counted
  (src/meta/control/record_store.cc:76; gateway.cc:224). The mark then lands in an etcd that lacks the write (record_store.cc:55).
- **Runs:** 6 of 6; it needs a race, so `open-at-times`. Control (two seconds out of reach): it misses, 4 of 4.

### up_fails_on_rejoined_disk
- **Class:** other promise (the pool stays down). **Promises:** D220, D212, D46.
- **Trigger:** `kvtarn restart etcd-a` ends, nothing writes to etcd afterwards, and all members are killed. Only etcd-a's disk is left.
- **Effect:** every `kvtarn up` exits with 3, as etcd panics with "removed all voters". With `intact`, all three disks are left: `up` takes
  34 s, says that only etcd-a's is left, and kills the running metadata server, so the index is rebuilt. Plain `restart etcd-a`, `down`, `up` also says so.
- **Cause:** the commit of the member's promotion was never flushed, so it restarts as a learner. `up` ranks it first, tries only pairs that
  include it (src/launch/etcd_recovery.cc:77), kills the metadata servers (:119), and forces a learner to serve alone (:120).
- **Runs:** 3 of 3, and `intact` 1 of 1 (its false message, 5 of 5). Control (one Remove after the restart): `up` succeeds, 3 of 3.

### passphrase_cannot_be_replaced
- **Class:** other promise. **Promise:** D77.
- **Trigger:** the pool's token has a space, which is accepted. It is replaced by the three steps of docs/security.md.
- **Effect:** servers ignore the files of steps 1 and 2, so clients that move to the new token are locked out: 10 of 10 reads fail.
  The guide calls such a line an error beside other tokens, but gives no way to replace it.
- **Cause:** src/base/token.cc:53-56,125-130.
- **Runs:** 3 of 3. Control (no spaces): 0 of 10 fail, 3 of 3.

### restart_in_rebuild_evicts
- **Class:** lost data. **Promises:** D108 (both halves), D52, D200, D86.
- **Trigger:** a full, idle pool of six nodes. The metadata servers restart (as in a recovery or an upgrade), and one node gets SIGTERM after
  its first heartbeat and before its inventory. That window is 1.5 s here, and as long as the inventories take in a large pool. It is back after 20 s.
- **Effect:** 23 of 149 objects are evicted, with no Put, while `status` says "Repair waits for that for up to 100s more".
- **Cause:** an absent node counts as yet to report only if it was never heard (src/meta/leader/nodes/fleet.cc:332). And a repair is a
  `precaution` only if the index lists the restarting node's piece (src/meta/leader/copies/repairs.cc:295). So neither guard of `MayEvictOn` applies.
- **Runs:** 3 of 3, and 1 of 1 with three metadata servers. Control (SIGTERM after its inventory): 0 lost, 3 of 3.

### drain_evicts_in_restart
- **Class:** lost data. **Promises:** D107, D37, D104.
- **Trigger:** four full nodes of 32 MiB and a new one of 512 MiB, so the pool is a fifth full. The large node gets the gate's yes and
  SIGTERM, and is back in 5 s. A small node is being drained in those seconds.
- **Effect:** 16 of 62 objects with two copies are evicted, with no Put. The drain does not wait for the room.
- **Cause:** fullness counts only the nodes that take replicas now (src/meta/leader/nodes/fleet.cc:323), so not one that is awaited.
  `MayEvictOn` (src/meta/leader/copies/repairs.cc:252) spares only the repairs of that node's own pieces.
- **Runs:** 3 of 3. Control (it is back before the drain): 0 lost, 3 of 3.

### command_keeps_old_token
- **Class:** other promise. **Promise:** D77 (docs/security.md: files given as `--token-file` are followed as they change).
- **Trigger:** a token is replaced in three steps while `kvtarn roll --token-file` runs.
- **Effect:** the roll stops part way, with code 4. By reading, a long `drain` or `retire` fails too.
- **Cause:** commands read the file once (src/cli/pool_flags.cc:103 passes no path on).
- **Runs:** 3 of 3. Control (no step 3): it ends with 0, 3 of 3.

### old_backup_outranks_removes
- **Class:** wrong answer. **Promises:** P10, P11, P14 (one loss, whose eras are shown), D68, D213, D217.
- **Trigger:** over 2,048 eras begin between the backup and a recovery by the guide. Each failed call to etcd begins one, and so does each start
  of a server, so a flaky link or a server in a restart loop does it. The script fails one call in six, 2,300 times, which takes about two minutes.
- **Effect:** the server runs throughout and logs no failure, so nothing is repeated. After the release, 32 of 32 keys that were removed a second
  before the loss are read again. With 2,200 starts of a second server instead, a confirmed Clear was undone too (20 of 20 objects on a returning node),
  whether a running server or a notebook gave it back. With 1,500 starts nothing was.
- **Cause:** the lost record has forgotten every era that it shared with the backup, so `Eras::GiveBack` inserts its eras at the front
  (src/meta/control/eras.cc:92-96). They then rank before the backup's, and objects from before the backup outrank every cutoff that is given back.
- **Runs:** 3 of 3, and 2 of 2 by restarts. Control (100 failed calls): 0 keys, 3 of 3.


## Found by a tester of tenants and guards

### forgotten_name_escapes_quota

- **Class:** security (a quota is bypassed, and another tenant's objects are evicted).
- **Promises:** D75, D80, D229; also D81 and D73 (`kvtarn clear 'TENANT/*'` does not give the space back).
- **Trigger:** one narrow token for `evil/*`, under a quota of 16 MiB, and no fault. It connects once under each of 4,096 names. Then, again and
  again, it writes an object under the oldest name, sends the Publish while the server has a few milliseconds of work queued, hangs up, and hangs
  up under one new name.
- **Effect:** in under 10 s it holds 344 to 352 MiB of a pool of 384 MiB, while `kvtarn quota` shows 16 MiB used. The other tenant, which had 39% of the
  pool, loses 30 of 30 objects. 41 or 42 namespaces are listed by digest only. After `kvtarn clear 'evil/*'` the nodes still hold 328 to 336 MiB.
- **Cause:** a namespace counts as idle although it has a live claim (src/meta/tenants/namespaces.cc:110), and is forgotten after 4,096 others (:117).
  A connection's end overtakes its queued frames (src/net/inbox.cc:104, src/net/actor_loop.cc:218), so the Publish is decided when the name has gone.
  The object then has no name and no quota (namespaces.cc:236). Neither the shard's log nor etcd ever had the name, and nodes tell it only in an inventory.
- **Runs:** 3 of 3. Control (it waits for each answer before it hangs up): 0 of 30 lost and 16 MiB held, 2 of 2.

### renewals_depose_leader

- **Class:** crash or hang (a narrow token silences a metadata server until it is deposed); security.
- **Promises:** D67 (an overloaded metadata server is not taken for dead), D76 (128 MiB of buffers for each token).
- **Trigger:** one narrow write token under a quota of 8 MiB claims one run of 64 one-byte keys. It sends eight legal frames, 1.9 MB in all, each with
  16,000 renewals of that claim. Four frames (1 MB) were enough in another run.
- **Effect:** the leader is silent for so long that all its 22 shards fail over, and it grows from 30 MiB by 224 to 823 MiB. Repeated once a second at all three
  servers, it caused 287 shard failovers in 15 s. Another tenant's restores then took up to 3.4 s, where they take 0.01 s; one ended `overloaded`, and one Put was refused.
- **Cause:** each renewal of 15 bytes is answered with the whole ticket and its 2 KiB list (src/meta/leader/writes/claims.cc:40, `Grant`). Each target's proof is an HMAC
  over that list (src/wire/rights.cc:34, 200-203). They are all made in one turn (src/net/stint_mail.cc:17), which reckons 2 µs for a claim (src/meta/lanes.cc:10, 19).
  Answers are charged to the token only once they are encoded (src/net/io_thread.cc, `Recount`).
- **Runs:** 4 of 4. Control (frames as long, with one renewal and padding): no failover, and 3 MiB of growth.

### handover_drops_wishes

- **Class:** lost data (kept objects are evicted), by plain use and a graceful restart.
- **Promise:** D163 (a granted wish outlives failovers and handovers; none of its exceptions applies).
- **Trigger:** a tenant with a quota of 128 MiB keeps 182 keys of eight prompts for an hour, through the Python client. They take 58 MiB, and every wish was granted.
  It goes on writing at its limit. The operator runs `kvtarn restart` on one metadata server at a time, and waits for a healthy pool in between.
- **Effect:** 16 to 20 kept keys are gone after the first, second or fifth restart (28 of 196 in a similar run). `kvtarn explain` says "evicted ..., because its tenant was
  over its quota". There was no failover, no rebuild and no override by a node, and the pool was a sixth full.
- **Cause:** `Wishes::Spares` (src/meta/leader/removal/wishes.cc:57-60) disregards all of a tenant's wishes on a server if they pass 1.5 times `RoomUnder`, which goes by the number of
  shards that the server leads just then (:74-80). A restarted server gets its shards back two at a time. With two of 64, the bound is 3 MiB, and one kept run takes 5.
- **Runs:** 6 of 7, and 2 of 2 with a fuller room. Control (no restart): 0 lost in 5 of 6. The sixth lost keys too, on a machine with a load of about 70, before the script printed the
  count of failovers. A chance failover, after which shards are handed back likewise, would explain it, but that was not checked.

### stale_reports_blind_gate

- **Class:** security (a read-only token does lasting harm to the restart gate and `status`), which gives a wrong yes.
- **Promises:** D53, D39, P13, D27 (`status` names a node that a client cannot reach), D76 (reports of nodes cause only a line in `status`).
- **Trigger:** a read-only token opens 8,000 connections, 400 at a time. Each reports one node as unreachable and hangs up at once, while the server has a few milliseconds of work
  queued. The token then goes away, and the pool is healthy. Later another tenant's client is cut off from store-a, and reports that as usual.
- **Effect:** `status` stays healthy, and `--may-restart store-b` says yes. While store-b restarts, 12 to 14 of that tenant's 20 saved objects are unreadable. By the code, this lasts until the
  metadata server restarts.
- **Cause:** reports are capped at 4,096 clients (src/meta/leader/nodes/reachability.cc:29), never expire, and are erased only by the connection's end (src/meta/shards.cc:104). That end overtakes
  queued frames (src/net/inbox.cc:104), and src/net/actor_loop.cc:218-241 still acts on them afterwards. By the same order, `detoured_at_` and `have_map_from_here_`
  (src/meta/meta_server.cc) would leak an entry for each such connection, with no cap; that was not measured.
- **Runs:** 3 of 3. Control (each report is acted on before its connection ends): `status` is NOT HEALTHY, and the gate says no.

### crowd_starves_owner

- **Class:** other promise, by plain use.
- **Promises:** D230 (tenants share each link equally, the pool's token counts as one, and none can stop another's restores).
- **Trigger:** nodes are capped at 20 MB/s. One tenant runs twelve ordinary read-only clients on four servers (`local_node`), four to a prompt, so that fan-out begins. A client with the pool's
  token restores 2 MiB from the same holder.
- **Effect:** none of its restores ends whole. Each says `overloaded` after 3.9 s, or `timeout`. Its half of the link would take 0.2 s. A narrow token that reads directly does get its half.
- **Cause:** a relay fetches with the pool's token, so the holder's line files the tenant's bytes under the pool's own share (src/peer/order/line.cc:27, 42). There they are due 10 s early
  (src/node/copies/relay_fetch.cc:93, 99), which is more than a restore's timeout.
- **Runs:** 3 of 3, and 2 of 2 with eight and sixteen readers. Control (`--no-fan-out`): 5 of 5 whole, in 213 ms.

### relay_liar

- **Class:** security (one read-only token stops another tenant's restores).
- **Promises:** D230 and D76 (a token's due times order only its own jobs; it gains nothing by lying).
- **Trigger:** the same pool. A read-only token names other nodes as its own, and reads its own objects through them on signed plans, with `due_us` an hour in the past. The victim is another
  narrow tenant with two ordinary readers on one server, so its second reader goes through its own node.
- **Effect:** every restore of that reader times out after 5 s (3 of 3 in each run). Beside the same reads with a true due time, they take 0.22 s.
- **Cause:** `RelayFetch::JobFor` (src/node/copies/relay_fetch.cc:91-100) copies the reader's due time, up to ten minutes either way, into a fetch that has the pool's token. The holder orders
  all tenants' relay fetches as one token's jobs. Charging a fetch to the plan's tenant should mend this and crowd_starves_owner together.
- **Runs:** 3 of 3 that reached a verdict. One more, with four pools on the three cores, had a timeout before the lie began. Control: 6 of 6 whole, in 216 ms.

### abandons_hang_metadata

- **Class:** crash or hang (one narrow token stops the whole pool); security.
- **Promises:** D76, D67, P17 (no "unavailable" without a stated cause), D230 (no token can stop another's restores).
- **Trigger:** one narrow write token, under a quota of 1 MiB. To each of three metadata servers, for each of three keys, it sends one frame in which 4,096 attempts claim the key, and one that
  abandons them in order. That is 18 legal frames of about 150 KB, and no payload.
- **Effect:** all three servers stop for 7.5 to 8.5 s. Another tenant's restores of saved objects end as `timeout` and then `unavailable`, 42 to 60 of them in a row. Each pair of frames costs a server over 2 s,
  and can be sent again.
- **Cause:** each Abandon of the holder calls `Claims::End` (src/meta/leader/writes/claims.cc:413-432), which takes out every waiter, sorts them, and adds each to the heir (:435). With 4,096 waiters (:12), whom one
  connection may supply, a frame costs 8 million such moves. They are made in one turn, which reckons 2 µs for an item (src/meta/lanes.cc:10).
- **Runs:** 3 of 3. Control (the same frames, with the holder abandoned last): no failure, and the longest restore takes 0.01 s.

### made_up_repairs_wear_ssd

- **Class:** security (a narrow token bypasses the SSDs' write budget).
- **Promises:** D76 (a token spends an equal part of the allowance, and what others leave), D64.
- **Trigger:** two nodes with SSDs of 256 MiB, at 3 writes a day. A narrow write token under a quota claims two copies, writes one, and publishes with a made-up seal for the other. A seal is only the node's session
  number, which any earlier write has told it.
- **Effect:** in 20 s a node writes 546 to 552 MiB to its SSD, where the budget allows 32. The loan of about 520 MiB takes half of every tenant's allowance for the next 33 hours, and it grows for as long as the token goes on.
- **Cause:** the leader believes the seal (src/meta/leader/writes/publish.cc:18-24), the node reports the replica missing, and the leader then repairs an object whose Put was never confirmed
  (src/meta/leader/nodes/verdicts.cc:54). What a repair displaces is always admitted, on a loan that has no bound and no tenant (src/node/ssd/ssd_tier.cc:103-111, 199).
- **Runs:** 3 of 3. Control (both copies are written, at the same pace): 12 MiB written, and no loan.

### half_headers_swell_node

- **Class:** security (a read-only token takes a node far past its memory bound).
- **Promises:** D142 (3% and 128 MiB beyond `--memory`), D76 (floods and buffers are bounded).
- **Trigger:** a read-only token opens 8,000 connections to a node, and on each sends all but one byte of a header of 64 KiB.
- **Effect:** a node of 64 MiB takes 631 to 650 MiB, where its bound is 193. By the code, the node's 20,000 connections would make that 1.4 GB, and a byte every few seconds would keep it. A node under a memory limit
  that follows the guide would be killed, and lose what is in its memory; that was not tried.
- **Cause:** src/peer/sockets/frame_reader.cc:73 keeps the unfinished header, and nothing counts it against the token, as a metadata server does. The budget of 2 MB a second is charged only for finished headers
  (src/peer/sockets/visit.cc:86). src/node/shell/data_server.cc:10 reckons 2 KiB for a connection.
- **Runs:** 3 of 3. Control (the same connections, silent): 99 MiB.

### relay_liar_stalls_neighbour

- **Class:** security (a remote read-only token delays every restore on a server of its choice by 2 s).
- **Promises:** D230 and D76 (a token's due times order only its own jobs). D83 allows such a delay only to a user of that machine.
- **Trigger:** the victim's server has a node, a client of another tenant, and an inbound link of 400 Mbit/s. From another machine, a read-only token names that node as its own. It asks it for one byte of each of its
  objects, due an hour ago, and so receives next to nothing itself.
- **Effect:** the victim's median restore goes from 75-87 ms to 2,146-2,149 ms. One to six sound nodes also fail their trials, and `status` or their logs call them stuck.
- **Cause:** as for relay_liar (src/node/copies/relay_fetch.cc:91-100). The node then writes that due time in the link file (src/peer/order/channel.cc:239), and its neighbours give way to it (:197).
- **Runs:** 3 of 3. Control (a true due time): 77 and 87 ms, and no node is called stuck.

### listed_tenants_multiply_copies

- **Class:** other promise (minor; the operator has to make such a token).
- **Promises:** D133 and D76 (the copies of one narrow token take a 32nd of a node).
- **Trigger:** one token with twelve `--read` flags, for twelve tenants, reads four objects of 1 MiB of each through one relay.
- **Effect:** its copies take 48 MiB of a node of 128 MiB, where a 32nd is 4.
- **Cause:** a plan names the connection's tenant, and not its token (src/wire/rights.cc:120), and the room goes by that (src/node/copies/relays.cc:134, 171). Claims are counted both ways.
- **Runs:** 3 of 3. Control (twelve namespaces of one tenant): 4 MiB.

### nine_tenths_still_evicts

- **Class:** lost data (another tenant's objects are evicted), by plain use with no fault.
- **Promise:** D75 (0 objects of others, if the quotas sum to 90% of the pool). That a tenant may take twice its share of a full node is known; this shows that the guide's advice fails with ordinary prompts.
- **Trigger:** 16 nodes of 128 MiB, with the default redundancy. The quotas are 65% and 25% of the pool. The first tenant fills its own, and the second publishes three poolfuls, in prompts of 32 grouped chunks of 1 MiB, two at a time.
- **Effect:** the first tenant loses 92 to 132 of 1,056 objects, none of them to its own quota. In single runs of other shapes it lost 178 of 1,064 beside plain keys of 4 MiB, and 268 of 798 beside single copies on six nodes.
  On six nodes with the default redundancy it lost 0 to 4. A prompt is 4% of each of its nodes here, so large nodes may suffer less; they were not tried.
- **Cause (by reading):** a node lacks room from 7/8 on (src/meta/leader/writes/put_room.cc:10, 31), which is under 90%. So at the advised sum `most_have_room` is false, and the steering of
  src/meta/leader/writes/claim_layout.cc:52 is off. What remains allows twice the tenant's share of a node (claim_layout.cc:93, src/meta/tenants/quotas.cc:250), which is 115% of it beside the other tenant.
- **Runs:** 3 of 3. Control (the quotas sum to 80%): 0 lost.


## Found by the check of clients' records against the promises

### held_key_not_awaited

- **Class:** other promise. **Promises:** D145, D146 (P14 allows only that older objects miss).
- **Trigger and effect:** after `kvtarn recover`, a writer replaces a held key with a Put that takes 2 s. A lookup says `being_written` is false, and a
  restore with `wait=10` misses after 0.01 s. That holds for every older key until an operator releases the hold.
- **Cause:** `const bool writing = !held && ...` (src/meta/leader/reads/lookups.cc:154).
- **Runs:** 3 of 3, and `direct.py waits_in_a_hold`. Control (same hold, new key): 0 of 2.

### handover_breaks_wishes

- **Class:** other promise (objects that were promised to stay are evicted). **Promise:** D163 (a granted wish binds the quota, and outlives handovers).
- **Trigger and effect:** an ordinary graceful roll of the metadata servers, each restart after the gate's yes. A tenant with a quota of 128 MiB has 192 grouped keys
  (12 runs) kept for an hour, and goes on writing at its limit. After two or three restarts, 16 to 32 of the kept keys have been evicted. No shard was rebuilt, no node was full, and
  the quota was not changed. It needs wishes near their limit and few, large objects, so it is likeliest under small quotas.
- **Cause:** `Wishes::Spares` (src/meta/leader/removal/wishes.cc:59) takes a server whose kept bytes are over 1.5 times its share of the room for one whose quota was cut.
  The share goes by the number of shards that it leads (`ShareOf`), and handovers deal the shards anew.
- **Runs:** 5 of 5 (0 of 1 with 256 MiB and only about half of the room wished). Control (no restart): 0 of 2.

Also, for hasty_rank_fails_others: `history.py` met it by itself, with no fault and no capped link (pool `pieces-secure`, seed 9). One rank had a timeout of 11 ms, and
two others with 5 s were told `overloaded` after 10 ms.

### storm_at_cut_off_node

- **Class:** other promise (a publish storm has no winner; nothing saved is lost). **Promises:** B6 and P5 (one winner, the rest are told "exists"), D27 (a Put goes round
  a node that its client cannot reach; the first waits 1.5 s). X19 lets a *loser* be refused, but here often nobody wins, in an idle, empty pool with five sound nodes.
- **Trigger and effect:** one ordinary fault. One of six nodes is cut off from the clients, but still heard by the metadata servers. Twelve clients put one key together, for each of
  12 keys. 50 to 69 of the 144 Puts wait their whole 5 s and are refused, and in half of the runs 3 to 5 of the 12 keys are stored by nobody. One writer alone stores each in 1.5 s.
  It lasts until each client has met the node itself, and only the holder of a claim does. So more writers make it worse.
- **Cause:** a writer that goes round a node gives up its claim (`Put::Avoid` and `DropAttempt`, src/client/put.cc:304 and 311). The leader hands the claim to the waiter that it heard last
  (src/meta/leader/writes/claims.cc:429), and places it by that writer's `avoid_nodes` alone, which is empty. Each heir loses another 1.5 s, while the writers that know wait behind it.
- **Runs:** 6 of 6. Control (same cut, one writer for each key): 0 of 3. With no cut (`whole`): 0 of 2. `history.py` met it first, as `P5 told`, with five writers (pool `pieces-secure`, seed 12).

Also, for handover_breaks_wishes: `history.py` met it once by itself, as two killed metadata servers took their shards back (pool `pieces-full-racks`, seed 11).


## Found by trying situations from public bug reports

### one_name_hung_server
- **Class:** crash or hang. **Promise:** D66 (a caller needs to reach only one metadata server), D42, P17.
- **Trigger:** `--address` is one name that resolves to the three metadata servers, and the first in the resolver's order hangs (SIGSTOP).
- **Effect:** the failover works, and a client that was already connected reads on. But a new client gets 0 of 50 reads in 30 s, a restarted node
  is not back in that time, and `kvtarn status` says "The pool is DOWN", while two servers serve every shard.
- **Cause:** src/net/connect_race.cc:39 and :52. Every dial begins at the first address, and the first TCP connection wins. A hung server's kernel
  still accepts, and a silent handshake never moves the dial on.
- **Runs:** 6 of 7. The other, whose starting shell ended during the run, recovered at its fourth read; why is not established.
  `control` (the server is killed) passed 3 of 3, and `listed` (it hangs, but the addresses are listed) 3 of 3.
- **Limits:** the name was in /etc/hosts, so its order was fixed. A resolver that rotates its answers should hide this. The guides list addresses, and neither allow nor forbid such a name.

### chown_discards_memory
- **Class:** lost data. **Promise:** D52, D205; D58 for `fsgroup`.
- **Trigger:** between a SIGTERM and the next start, `chown -R` to the same owner is run on the volume of `--memory-dir`, as containers' entry points often do.
  With `fsgroup` it is `chmod -R g+rwX`, as the kubelet does for a pod with an fsGroup.
- **Effect:** with all three nodes restarted together, 40 of 40 objects are gone, and `status` lists no problem. The signed, intact images are deleted as "changed or copied".
  With `fsgroup` they are ignored instead, 80 MiB stay in the tmpfs, and `kvtarn release-memory` refuses to delete them. The log warns in both cases.
- **Cause:** src/node/shell/memory/memory_image.cc:357 and :425 compare a fingerprint that has the ctime (src/node/shell/disk/folder.cc:143).
  For `fsgroup`, memory_image.cc:64, which `ReleaseIn` (:332) also goes through.
- **Runs:** 3 of 3, and `fsgroup` 3 of 3. `control` passed 3 of 3.
- **Limits:** by reading, the packaged chart and units do neither. Refusing a group-writable image is deliberate; that nothing deletes it seems not to be.

### unreadable_token_file
- **Class:** security. **Promise:** D77, D86.
- **Trigger:** the servers run as an ordinary user. After a leak, root renames a new token file of mode 0600 over the old one, as under umask 077.
- **Effect:** 5 s later the leaked token still stores, and the new one is rejected. No server logs that it cannot read the file, even at `debug`, and `status` (with the old token) lists no problem.
- **Cause:** src/net/identity.cc:79. `ReadFile(path).value_or("")` turns "permission denied" into an empty file.
- **Runs:** 3 of 3. `control` (the file is the servers' user's) passed 3 of 3.
- **Limits:** docs/security.md says that a missing or empty file changes nothing, and says nothing of an unreadable one. The fault is the silence.

### tls_same_mtime
- **Class:** other promise. **Promise:** D78 (changed files are used for new connections).
- **Trigger:** new TLS files are renamed into place with the old ones' mtime, as from a Nix store or a reproducible archive.
- **Effect:** the servers go on presenting the old certificate. In another run that one then expired: new clients were `Rejected` and `status` exited with 4, with a valid certificate on disk.
- **Cause:** src/net/identity.cc:23 and :125 compare only the mtimes.
- **Runs:** 3 of 3. `control` (the present time) passed 3 of 3.

## Found by later testers of the records, the operator's tools, the clients and the nodes' fixes

### crash_loop_never_repaired
- **Class:** lost data. **Promises:** D40, and through it P2. It proves the lead "a node that is heard every few seconds, but never attaches, may never be repaired".
- **Trigger and effect:** one of four nodes crashes, and then again in each start, between its first heartbeat and its inventory. It is restarted after a second (the shipped
  `RestartSec=1`). After 45 s there have been 0 repairs, and 30,255 objects are short. The next death loses 83 to 87 of 300 objects, though the first node then runs again.
  `status` does count them as short. The kill is a timed SIGKILL; by reading, `restart_doubles_memory` under a memory limit would die in that window at every start.
- **Cause (by reading):** any heartbeat, also a new incarnation's, zeroes the silence (src/meta/leader/nodes/fleet.cc:122), so the node is never given up. It sends one while its drives
  open, but gives no inventory until then (src/node/storage_node.cc:116). Its old replicas are hidden (src/meta/leader/nodes/inventories.cc:38), and stay listed until an inventory is whole (:91).
  This is not `inventories_stop_repair`, in which other nodes' pages put off the search: bounding `HoldOff` would not get this node given up.
- **Runs:** 3 of 3. `history.py --pools roomy-ssd --faults story_never_starts` shows it too (235 short, 0 repaired in 30 s). Control (the node stays down): 0 of the 300 lost, twice, though the repair of the filler had not ended in the first.

### deleted_folder_passes_gate
- **Class:** lost data. **Promises:** D52, D86. It confirms a lead of leads.md.
- **Trigger and effect:** a running node's SSD folder is deleted. 100 single copies are then stored, and all can be read. `status` lists no problem, the gate says yes, and a SIGTERM restart loses 86 of them.
- **Cause (read):** all I/O, the gate's probe included (`FileDisk::Rewrite`, src/node/shell/disk/file_disk.cc), goes through open descriptors. Nothing checks that the files still have names, and the probe ignores the error of its one call by path (`filesystem::space`).
- **Limits:** docs/ssd.md says that a node with a wiped drive starts empty. The fault is the healthy status and the yes, while a drain could still move everything.

### failed_up_drops_memory
- **Class:** lost data (local pools). **Promises:** D52, P2.
- **Trigger and effect:** six nodes and the metadata server get SIGTERM, and `kvtarn up` starts them again. Ctrl-C ends its wait for the rebuild; or, with `exits`, one node exits at start because its folder is still locked. After a second `up`, 40 of 40 objects with parity are gone.
- **Cause (read):** `Launcher::Undo` (src/launch/launcher.cc) stops all that it started with a patience of 0 s. The nodes have loaded and deleted their images by then, and are killed before they can save again. `restart` shares that path (`Conclude`, local_pool.cc); that was not tried.
- **Runs:** Ctrl-C 3 of 3, `exits` 1 of 1. Control: 0 lost, twice. An `up` that fails at once, on a taken port, lost nothing (1 run).

### more_memory_drops_memory
- **Class:** lost data. **Promises:** D52. A second trigger of the cause of `first_ssd_drops_memory`.
- **Trigger and effect:** a node with an SSD gets the gate's yes and SIGTERM, and starts with `--memory` raised from 200 to 256 MiB. 4,616 of 21,000 single copies of 8 KiB are lost.
- **Cause (read):** `LimitsFor` (src/node/replicas/replica_table.cc:37) rounds the granule up to a power of two, here from 8 to 16 KiB, so more memory holds fewer replicas. `LoadReplicas` (src/node/shell/memory/memory_image.cc) drops those that do not fit.
- **Limits:** by that formula it takes small objects and a node of a few GB at most.

### probes_take_every_connection
- **Class:** other promise (a saved object on sound, idle nodes times out). **Promises:** P17, P2 (any one rack may fail); docs/client.md says that probes are "in the background".
- **Trigger and effect:** a client with `max_connections=4` cannot reach one rack of four nodes, which the metadata servers still hear. Once its Puts have found that out, 9 of 78 restores of a 64 KiB object with no replica there time out after 0.5 s, in 15 s. It takes a limit of four or less, and a timeout under 1.5 s.
- **Cause:** up to four probes run at once, whatever the limit (`src/client/prober.cc:9`). Each holds a place for 1.5 s and is repeated 0.25 s later, and a read waits behind them (`Transfers::LaunchFirst`, `src/peer/flows/transfers.cc`).
- **Runs:** 2 of 2. Control (the same cut, eight connections): 145 of 145 whole.

### reads_keep_every_connection
- **Class:** other promise (Puts starve on a healthy pool). **Promise:** D28.
- **Trigger and effect:** no fault. A client with `max_connections=1` has six threads that restore one chunk again and again. 4 or 5 of its five Puts of 64 KiB are refused, each with a timeout of 5 s, while seven nodes idle. It takes overlapping restores that keep as many nodes busy as the limit allows; limits of 2, 4 and 8 did not show it on uncapped loopback (one run).
- **Cause:** `Transfers::LaunchFirst` (`src/peer/flows/transfers.cc`) holds a write back while every place is needed, but launches later reads to nodes that already have a transfer. A waiting write holds up only its own line, so those nodes never fall idle.
- **Runs:** 2 of 2. Control (16 connections): all stored, 1 of 1.

### stale_connections_tried_in_turn
- **Class:** other promise (a saved object times out, and Puts are refused, though every node can be reached). **Promises:** P17, B7 ("recovers when the fault does").
- **Trigger and effect:** a client has restored long prompts, and so has up to eight connections to each of five nodes. While it is idle, the packets of those connections begin to be dropped, as when a firewall or NAT loses its table. New connections work: a new client reads a 4 MiB chunk in under 0.1 s. The first client's restores of it time out once or twice, and it takes 6 to 13 s to get the chunk. With the argument `put`, a Put is refused. A long restore, which tries many connections at once, took 3.8 s.
- **Cause:** a silent connection retires only itself (`Dialled::NoteCancel`, `src/peer/flows/peers.cc`), which takes about 1.5 s. `Peers::Choose` then takes the next old one, since it is first and not full, and dials nothing until none is left. Keepalive begins only after 30 s (`src/net/stream.cc:31`).
- **Runs:** 2 of 2, and 2 of 2 with `put`. Control (nothing dropped): whole at once, 1 of 1.

### prefetch_after_put_evicts
- **Class:** loss of saved objects. **Promises:** D161 (a prefetch "evicts nothing"), D104.
- **Trigger and effect:** no fault. The default write budget is full. One Put of 1 MiB, and 0.2 s later a prefetch of 200 MiB, evict 134 to 147 of 600 objects. The SSD is 22% full. Kin to the known "reads evict under a spent budget", but here the prefetch itself spends it.
- **Cause (from reading):** `SsdTier::RoomForPromotions` has no limit while `inflow_.flowing()`. Promotions are no `Arrival`, so `CauseToSkipWrite` still sees `kPut`, and blames Puts.
- **Runs:** 3 of 3. No Put, or no prefetch: none lost, 1 run each. **Base has it too:** 81 lost, 1 run.

### readers_pass_memory_bound
- **Class:** incomplete fix of drives_pass_memory_bound; intermittent. **Promise:** D142.
- **Trigger and effect:** no fault. With 12 drives and 64 readers a node took 177 MiB beyond its memory, against 141, in 1 of 3 runs (else 97 and 119; control 101). With 64 MiB of memory, full drives and 48 readers: 167 MiB with 8 drives, 200 with 24. With 256 MiB and 8 drives: 119 and 131. The fix's own script took 139, so it passes only by its extra 10 MiB.
- **Likely cause, not confirmed:** `Staging::Take` grows past a drive's share, and `kMostHeldByToken` (64 buffers a drive) was not scaled with it.
- **Base is worse:** 420 to 437 MiB.

### spent_loan_fails_crowd
- **Class:** regression from the fix of fan_out_evicts_beside_room. **Promises:** B9, D51.
- **Trigger and effect:** no fault; default write budget, capped links. Crowds alternate with Puts that refill memory. The fourth crowd takes 3.2 to 5.0 s, in place of 1.1 to 1.7 s. Nobody failed at the default timeout of 5 s; the script uses 3 s.
- **Cause (from reading):** once `SsdTier::LendsToCopies` is false, `Relays::Supply` and `MakeRoom` give copies only free memory, which is the headroom. The loan takes hours to repay, and meanwhile not even a full node makes way for a copy.
- **Runs:** slow in 4 of 4, and in one with other settings. The fourth crowd is not slow on **base** (3 runs), nor with no budget (2). Base's fifth once took 3.2 s, on overloaded cores.
