# The bugs that are open after 0.4.0

Effects were measured on real processes. Causes were read from the code, mostly of 9484a8c.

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

## Found by a tester of the data path and the storage node

### restart_doubles_memory
- Class: other promise (under a memory limit, a crash at every start). Promises: D142, D52. Plain use, no fault.
- Trigger and effect: a node with `--memory 256MiB` and 400,000 objects of 4,000 bytes runs in 353 MiB, and peaks at 519 MiB (VmHWM) when it restarts; the bound is 401 MiB with the README's allowance. With 512 MiB and 750,000 objects: 632 MiB running, 679 MiB stopping and 986 MiB starting, against 665. The excess is about 450 bytes a replica. deploy/helm allows 4% beyond `--memory`. No run was made under a cgroup limit.
- Cause: src/node/shell/run.cc:76 touches all of `--memory` first. src/node/shell/disk/catalogue.cc:73 and :189 then hold every row in two vectors, and the records are built beside one of them. No loan (src/node/replicas/replica_table.cc:193) covers those.
- Runs: 2 of 2. Control (no restart): 349 MiB.

## Found by a tester of the clients

### shared_calls_end_late
- Class: crash or hang. Promises: P7, D157.
- No fault. A client with `share_with` starts 4,000 restores (the limit is 4,096) with a timeout of 1 s, in which the link carries a quarter of them. The last ends 10.8 to 11.4 s after its deadline. With the metadata server paused (argument `paused`) it is 7.4 to 7.6 s; with 2,000 calls 1.7 s, with 1,000 0.3 s, and with 500 none. Seen once each: 4,000 misses on an idle pool with a timeout of 0.2 s took 5.3 s, and `close()` with 4,000 in flight took 8.5 s.
- Cause: every event on the sharing thread polls every call (src/client/sharing/sharing_thread.cc:100-109, rank.cc:52-56), and each poll of an expired call posts another Cancel to the client's thread (shared_restore.cc:30-31): n²/2 posts.
- 3 of 3 runs, and 7 of 7 with the pause. Control (`shared=False`): on time, 4 of 4.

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


## Found by the check of clients' records against the promises

### held_key_not_awaited

- **Class:** other promise. **Promises:** D145, D146 (P14 allows only that older objects miss).
- **Trigger and effect:** after `kvtarn recover`, a writer replaces a held key with a Put that takes 2 s. A lookup says `being_written` is false, and a
  restore with `wait=10` misses after 0.01 s. That holds for every older key until an operator releases the hold.
- **Cause:** `const bool writing = !held && ...` (src/meta/leader/reads/lookups.cc:154).
- **Runs:** 3 of 3, and `direct.py waits_in_a_hold`. Control (same hold, new key): 0 of 2.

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

## Found by later testers of the records, the operator's tools, the clients and the nodes' fixes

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

### readers_pass_memory_bound
- **Class:** incomplete fix of drives_pass_memory_bound; intermittent. **Promise:** D142.
- **Trigger and effect:** no fault. With 12 drives and 64 readers a node took 177 MiB beyond its memory, against 141, in 1 of 3 runs (else 97 and 119; control 101). With 64 MiB of memory, full drives and 48 readers: 167 MiB with 8 drives, 200 with 24. With 256 MiB and 8 drives: 119 and 131. The fix's own script took 139, so it passes only by its extra 10 MiB.
- **Likely cause, not confirmed:** `Staging::Take` grows past a drive's share, and `kMostHeldByToken` (64 buffers a drive) was not scaled with it.
- **Base is worse:** 420 to 437 MiB.


## Found by testers of the fixes

### retried_up_deletes_secrets
- **Class:** other, minor (the operator's files are lost; no object is). **An incomplete fix** (0252e5bc), not a regression. **Promise:** its journal's "only what it wrote is ever removed".
- **Trigger:** an `up` with a token fails, here on a wrong flag. The operator writes their own `token` and `tls/tls.key` into the folder, and runs `up` again, with no token flag.
- **Effect:** both are deleted, and an open pool starts. `up` exits with 0 and warns of nothing.
- **Cause (read):** `RemoveSecrets` (src/launch/local_pool.cc) goes by what `pool.json` says was written to those paths, and not by what they hold now.
- **Runs:** 1 of 1. Control (no first `up`): refused, and nothing lost.
- **Command:** `tests/bugs/one retried_up_deletes_secrets [control]`

### longer_path_throttles
- **Class:** other promise; **regression, caused by afd163a5.** **Promises:** P17 (no timeout if the links can carry it), within D35's round trips of under 1 s.
- **Trigger and effect:** a client's round trip to the nodes grows to 220 ms, as after a change of route. No queue, loss or other traffic. Every restore of one 4 MiB chunk then times out.
- **Cause:** `Pacer::Review` takes `tcpi_rtt - tcpi_min_rtt` for a queue of its own making, and caps the connection at 16 KiB / (growth - 100 ms), here 136 KB/s. Slowing down cannot shorten that delay. The kernel keeps its minimum for 300 s. docs/transfers.md admits only that other traffic gets most of a link.
- **Runs:** 6 of 6 restores time out, at 220 and at 300 ms. `control` (a new client, same path, 220 ms): 6 of 6 whole. With `SO_MAX_PACING_RATE` made a no-op by LD_PRELOAD, the old client: one timeout, then whole in 2.8 falling to 0.7 s.
- **Why the pacing stays:** without it, readers get a sound node given up, which loses data. No cure has been tried.

### slow_late_witness_holds_again
- **Class:** a hold without cause. **Promise:** D217 (a late node from the same loss causes no second hold).
- **Trigger:** a recovery by the guide, whose hold had a notebook's facts, is released. A node that saw later eras of the same lost history then returns, and its connection stalls for 4 s between its first heartbeat and its facts (iptables drops that packet).
- **Effect:** a second hold, in which 40 of 40 objects that were stored after the release miss. It stays after the stall ends.
- **Cause (read):** after 1.5 s `Witnesses::Poll` checks the bare version. `Eras::FirstAfter` places an unknown era by its number, so it looks like another restore.
- **Did the fix cause it?** Yes, by reading (fafb1ab4); its parent was not run. Its journal entry admits a like cost, but docs/restores.md excuses only a witness that follows "a hold which began without any facts".
- **Runs:** 3 of 3. `control` (no stall): no hold.
- **Limits:** the stall must begin within one round trip of the first heartbeat, or the facts must take over 1.5 s to send.

### hung_drive_blocks_frees
- **Class:** other promise, minor; **regression, caused by 8452e3bb.** **Promise:** D73 (a Clear's space is given back), for as long as the drive hangs: by the documents, up to 30 s. Nothing was lost.
- **Trigger and effect:** a node's drive hangs (fsfreeze). A namespace with replicas in both tiers is cleared. Six seconds later memory is still 88% full of cleared objects, and Puts fail.
- **Cause:** FREEs of replicas on the drive linger unanswered, and take all 16 places of each shard's `FreeWindows`. FREEs of replicas in memory wait behind them; by reading, so do those on the node's sound drives. The node has no way to say "heard, not yet erased".
- **Runs:** 16 of 32 Puts fail, in 2 of 2. `control`: 0. A build with no window (`frees_have_no_window`): 0.

### upgraded_pool_holds_for_nothing
- **Class:** a hold without cause; etcd lost nothing. **Promises:** D214, P2.
- **Trigger:** a node of 0.4.0 stops. A flaky link to etcd fails 2,300 calls, each of which should begin an era. The pool is upgraded, and the node returns.
- **Effect:** the whole pool is held: 40 of 40 objects miss, though they were stored after the upgrade, on another node.
- **Cause (read):** 0.4.0 saved no past eras, so `PastEras::LookUp` finds no volume, and doubts the notebook.
- **Did the fix cause it?** Yes (2089cbf3), knowingly: journal/debts-after-a-restore.md admits it. CHANGELOG.md and docs/upgrades.md do not, though the latter says to bring back any node that is down.
- **Runs:** 2 of 2. `control` (100 failed calls): no hold, twice. `new` (no 0.4.0): no hold, once. A run takes about three minutes; OLD_KVTARN names 0.4.0's program.

#### evacuation_ends_in_pause
- **Class:** loss of single copies. **Not caused by the fix; a gap in 3a6d1bfa.** **Promises:** B2, D71. docs/ssd.md does say that the drive fails once none has moved for 22 s, but this is the loss that the commit set out to end.
- **Trigger and effect:** a drive that takes no writes is being emptied, in a pool with one metadata server. etcd is paused for 26 s: 134 of 150 objects are lost, though the drive reads well and a node has room. With `heir`, the one node with room is paused instead: 135 and 136 lost.
- **Cause (read):** `StorageNode::Poll` excuses the time only while the node lacks a session or does not hear a leader. A leader that can move nothing, for want of etcd or of a target, is still heard.
- **Runs:** 2 of 2 for each. `control`: 0 lost. A pause of the metadata server, or of the node itself: 0 lost. Three metadata servers were not tried.
- **Command:** `tests/bugs/one evacuation_ends_in_pause [heir|control]`

#### monitor_token_signs_image
- **Class:** loss of kept memory after an operator's mistake; minor. **Not caused by the fix; a gap in 3a6d1bfa.** **Promises:** B2; CHANGELOG.md's "Kept memory outlives a wrong token".
- **Trigger and effect:** the pool's monitoring token is put in a running node's file, and the node is stopped. With the right token back, its image is discarded: 10 of 10 objects lost.
- **Cause (read):** `ImageSigners::Choose` takes a successful `Greet` to mean that the token would do for a node. A monitoring token passes it, and so signs alone.
- **Runs:** 2 of 2. `control` (a tenant's token): 0 lost, 2 of 2.
- **Command:** `tests/bugs/one monitor_token_signs_image [control]`

## Leads that nobody has tried

From reading the fixes of 0.5.0, unless a run is named.

- Any signer of a memory image can recover its key. So a leaked token could forge an image that was signed during steps 1 and 2 of a replacement.
- A node that goes straight to a new token, and stops before any metadata server has it, signs with the old one and loses its memory. 0.4.0 kept it.
- A rebuild of over 34 s still ends the emptying of a drive whose writes fail.
- After a cut of over 13.5 s, a Put can replace an object that is intact but unlisted.
- A hung drive may take all 256 places for proposals. One failed drive hides a node's other replicas until its new inventory ends.
- Transformers' PhiMoE picks `long_mscale` by the batch, and is not refused.
- A `keep(keys, 0)` that timed out could end a wish that was lengthened later. Wishes that outlive their publish take the client's places for calls.
- After an hour, `drain --cancel` and `retire --dead` cannot find a drained node.
- Shedding may drop Publishes or Removes in the tail of a half-served frame. A node that loses a replica before its confirmation may get an honest writer blamed.
- `KVTARN_TOKEN=""` starts an open pool, `up` changes the mode of a linked token file, and `--may-restart-config` ignores the file's `token-file` (each seen once).
- If a sole metadata server dies just after `add meta`, the nodes never find the new one (3 of 3). A copied `--dir` acts on the original pool.

## What second readers asked of the checks

- The simulated operator repeats Clears and quotas in 273 rounds of 3,000 seeds, where 161 need it. It should do so only when the lost history's `facts_changed_in` is forgotten.
- The second phase of the restored runs has no recovery. It should have a real one, with a release.
- `_still_starting` in `tests/faults/outages.py` has no made-up history in `test_checker.py`.
- The NIXL test checks that nothing is saved only before its crowd. No test checks that a forgotten drain's order leaves etcd.
- 20,000 seeds no longer catch the mutant `ssd_entry_outlives_space` by the check `served`, so a unit test is its catcher. That change has had no second reader.

## Found by CI

`kvtarn explain` asks once, so it fails if the shard's leader changes meanwhile. That is the likely cause, by reading, of one failure in the set-up of `stuck_node_not_repaired`,
2 s after its pool started. The scripts now ask again on that error alone. The command is not yet fixed, and has no test of this.
