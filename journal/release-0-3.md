# What release 0.3.0 changed in detail

[The changelog](../CHANGELOG.md) has what was new, and what to do.

## Changed formats and protocol

The two releases' servers and clients still work side by side, and can be rolled back.

| Where | What is new | Release 0.2.0 |
|---|---|---|
| etcd: the pool's record | Quotas, each change of which begins a generation; `leaps`, `recoveries`, `version_seen_by_nodes`, `upgraded_in` and `upgraded_lately`. A server's first Clear, and a recovery, raise the version to the clock, about 2^38, so **it no longer counts swaps.** | Erases `upgraded_in`, and keeps the rest unread |
| etcd: other keys | Each shard's latest Removes, with their horizon and its `moved_in`, under `kvtarn/POOL/bars/`. The nodes and their drains, under `kvtarn/POOL/nodes/`. | Ignores them |
| A shard's log | Removes and their *horizon*, namespaces' names, the progress and end of a rebuild, and two more small entries for each eviction. An object's id follows its server's clock. | Reads them, and does not obey the Removes. The heir of a shard that it rebuilt may refuse Puts there for 12 s more. |
| An SSD's folder | A file, `node`. In the catalogue, namespaces' names and two rows of horizons. | Ignores the first two, and drops those rows with a warning |
| The memory image | A signature, horizons, names, and the SSD's order of eviction. An unsigned image is refused, except the one that 0.2.0 leaves in an upgrade. | Ignores them |

Protocol 5 only adds fields. [src/wire](../src/wire) explains each.

| For | It adds |
|---|---|
| Logins | The server that was dialled, and whether the caller is a metadata server. A client's batches name its pool. |
| Tenants | The request that sets a quota, reports of usage and of space that no index lists, a stamp in heartbeats and tickets, each claim's token, and namespaces' names in inventories and repairs |
| Removes | Horizons, a withdrawal that is answered in part, an inventory's `dating`, `Heartbeat.undated` and `Attached.took_all_undated` |
| Restarts and drains | When a node will be back, `drain_unknown` and its answer, the node's name in a drain, and what metadata servers tell each other of nodes that are restarting, drained or retired, or have a failed drive |
| The status and the gate | Reservations, probes of drives and of etcd, the count of exposed objects, and more of each node's figures, such as its newest generation |
| Reads | Answers in steps or with reminders, that a drive could not read a replica, links' rates, all the sources of a fan-out copy, the sum that a node found when it checked a replica, and whether a drive could not read one |

## Bugs of 0.2.0 that are fixed

Release 0.2.0 has the bugs below, and also the known issues that concern neither quotas, a fast clock, a resumed drain nor the upgrade itself. Most were shown on later code, and
are put down to 0.2.0 because it has their cause. [The journal](bugs/README.md) has a file for each, and for those that no release had.

#### Wrong answers from the pool

- Removed objects came back from a node that had been absent, or from an SSD that failed or was rolled back. A confirmed Remove now binds those, also through a rebuild.
- Of two objects of one key, the older won if the younger's nodes reported late.
- After etcd had lost writes, a Clear could be confirmed and then undone, and a Put be confirmed and then lose to an earlier object.
- An interrupted Python call could go on using its buffers, and so store other bytes under its keys.
- A client moved to another pool that had taken one of its addresses.

#### Saved objects that were lost

- `kvtarn status` and `--may-restart` missed objects that one rack's loss would take, after new labels, a drain, or a rack's return.
- `--may-restart` said yes beside a node that had just failed, was cut off, had a bad drive, or was retired as dead and unrepaired; beside a full etcd; and to two askers for different racks.
- A roll that was tried again took down another rack. A roll took a metadata server for the node of the same name, and the chart's took a failed call to Kubernetes for "no such pods".
- A slow rolling restart cost a full pool much of its contents. What is left of an object whose nodes are away is now kept on SSD for an hour, so that their return completes it.
- If etcd came back with an older disk, the nodes' newer objects were freed. `kvtarn status` and the gauge `etcd_behind` now say that it has. A repeated recovery could set epochs back.
- Repairs and drains evicted for want of write budget, or from a full node while others had room. Repair stopped while Puts were being refused, or kept choosing a node that could reach no other.
- Reading alone evicted from a full pool with SSDs, or under a tight write budget. The copies that [fan-out](../docs/fan-out.md) makes may still displace objects.
- A drive that was dead at its node's start, a file system that another program had filled, or damage to the SSD copy of a promoted replica, had whole objects evicted.
- Adding a drive erased part of the others, and a drive that changed nodes put two pieces on one. A bad page in a catalogue lost the rows after it. A node whose SSD hung lost its memory at a restart.
- Restarts used up the room for an SSD's catalogue, and an SSD that had once been full stayed so.
- One reader's overlapping buffers had objects dropped for everybody. A complaint now only has nodes check their replicas.
- `drain` and `retire` could empty the wrong node, or end too soon. A rebuild could end while its leader was paused.

#### Security holes

- **A login could be passed on** by whoever bound a server's port. It is now good only for the server that was dialled, once both have this release.
- **A tenant could test guesses at another's prompt,** and learn the names of its namespaces. Any local user could test guesses against an SSD's catalogue.
- **The chart's example engine could read and forge every tenant's state** in a restarting node's memory image.
- A node's name could run a command in `kvtarn roll`. `kvtarn up` trusted another user's `pool.json`, and started a pool open if it had lost its token file.
- A revoked token, or a replaced pool's token, could stay in force by taking all of a server's descriptors.
- One narrow token could hold all of a link's turns, an SSD's buffers or a shard's claims, spend the whole write budget, fill a metadata server's memory, or stall servers with keys that share a hash.
  [docs/security.md](../docs/security.md#what-is-not-bounded) says what tenants can still do to each other.
- Tokens that lie about when their reads are due, or how long their Puts have waited, can do less. Each token whose restore waits for a link now gets half of an equal share of the bytes that move in turns, and a lie about a Put gains 250 ms.
- One write to the link files could stop a machine's transfers for minutes. They can now delay a transfer by 2 s at most.

#### Crashes and hangs

- A lack of descriptors, threads or [memory](../docs/client.md#when-memory-runs-out) aborted or hung a client's process. So could a fork, an exit or an array of objects.
- Calls missed their deadlines while the token file hung, or beside very large calls. A publish of thousands of keys could collapse on a slow link, and a very large batch have its connection closed.
- Metadata servers that fell behind did not [recover](../docs/metadata.md#overload), and called nodes absent because of their own queues. They also grew while their shards were stalled.
- A node that kept restarting kept [a rebuild](../docs/metadata.md#when-a-rebuild-ends) open, a node with millions of replicas never joined again, and a hot chunk or a fragment kept a drain from ending.
- A failover that a full etcd refused left its shards down. Metadata servers did not trust a changed `ca.crt` for etcd.
- Hundreds of readers of one SSD blocked each other, and a node with thousands of reads waiting delivered next to nothing. A drive that hung on one key held up the Removes of others.
- An idle client lost the pool when the metadata servers were replaced. An interrupted `kvtarn up` left a pool that could not start.

#### Other promises

- Among 200 servers, most of 900 readers of one prompt failed. [Fan-out](../docs/fan-out.md) is now planned for a whole prompt, and needs neither `local_node` nor `--max-rate`.
- Waiting in a busy node's line counted as slowness. Readers stayed with a slow node's extra copies until they timed out, and on a slow link one read could starve.
- A restore could fail when its holders restarted in turn, and a lookup while they sought a way round to their metadata server. A graceful handover could make a Put end as `unknown`.
- A Remove could free a replica that was under a lease.
- A client that had been paused said "overloaded" in an idle pool.
- A restore said "corrupt" where a drive had failed a read. It now says "unavailable", once the node and the client both have this release.
- A late repeat of a proposal to evict leaked its replica's space. A node with several drives was given too few replicas, and a stopped node's memory was not given back once its program had been replaced.
- Metadata servers that had all restarted missed no node. `kvtarn add` returned before the server had joined.
- Metadata servers that were retired together could leave none, or be reported as stuck when they had left.

#### Engines

- vLLM: a request with a LoRA adapter, prompt embeddings, streamed input, or unknown `vllm_xargs` or `kv_transfer_params` no longer uses the pool. A retrained adapter
  got the old one's state.
- vLLM: [more servers are refused at start-up](../docs/vllm.md#what-is-refused-at-start-up). Among them are a model that takes images with prefix caching
  off, which answered about another request's image; a prefix LM on vLLM 0.36; and `MEAN` pooling, which died at its first hit.
- vLLM: which heads a rank holds is read from each layer. In MiMo-V2, ranks with different heads were taken for copies of one another. The namespace
  changes for a model whose layers differ in their heads, and can for one that has a draft model or lacks vLLM's usual projection.
- vLLM: a worker saves nothing once a step has failed. **A server with `--scheduling-policy priority` may only load,** since it saved state that it had never computed.
- vLLM: with several workers, a step is saved only once all have finished it. When one stage of a pipeline failed, the next saved nonsense.
- vLLM: a worker with other ranks, stages or replicas runs no step after one has failed, also behind LMCache. Replicas that share experts could otherwise save nonsense.
- vLLM: `/reset_prefix_cache?reset_running_requests=true` waits for the loads in flight, where it failed. A deep pipeline in its caller's process saves its last prompt whole.
- vLLM: a pause that keeps its requests no longer fails when a loaded request is waiting for room in a step.
- vLLM: only the executors `uni` and `mp` are accepted. `external_launcher` gave wrong answers, and **Ray is refused** as untested. So are elastic expert
  parallelism, fault tolerance, short convolutions, and workers, schedulers and layers that are not vLLM's own. So are SGLang's untested host layouts, and its decoding servers with a radix cache.
- SGLang: [more servers are refused](../docs/sglang.md#what-is-refused-at-start-up), among them those with `--lora-paths`, embedding models, and LongRoPE
  beyond its original length.
- vLLM and SGLang stop using the pool when their weights are replaced in place.
- LMCache: `engine` must be a command line of vLLM or SGLang, and [is refused](../docs/lmcache.md#what-keys-cover-and-what-is-refused) if it has LoRA, prompt
  embeddings or pooling.
- LMCache: its own connector stores a step that has failed, chunks that are half computed, a sliding window's empty blocks, and after a pause of its server another request's state.
  `GuardedLMCacheConnector` does not. It refuses pipelines, and several ranks with async scheduling.
- LMCache: the keys change, since that connector adds a hash of the engine's real settings to the model's name, and it stops at a change of weights. It takes only vLLM 0.32 and 0.36.
- LMCache: the namespace changes, since it now covers LMCache's own settings, and the hardware. Servers with different `serde` read each other's bytes.
- LMCache: only a model that is plainly causal is shared. A prefix LM was answered wrongly.
- LMCache: its `--shm-name` is refused, since an engine that died in mid-copy had unwritten memory stored. A recurrent layer's empty block is no longer stored as its state. A load that fails is
  recomputed, without spoiling other requests, and a copy waits for a silent server for two heartbeats at most.
- LMCache: a recurrent state from inside a block is no longer stored as that of its end, so the keys of such models change. **A model with only recurrent layers goes without LMCache,** as does one with any and no seal, and `--null-block-id` is refused:
  these stored empty states. An engine with another connector beside the guard shares nothing. Inside `MultiConnector`, the first request no longer kills the server, and a failed load is recomputed. A lookup waits for one heartbeat at most.
- vLLM: a recurrent state from inside a block is taken out of vLLM's own cache, also behind LMCache. A request that went on from it saved nonsense to the pool.
  On vLLM 0.32 such a model is refused beside `OffloadingConnector`, and in a pipeline on a CPU without `--block-size`, since both bring that state back.
- vLLM's connector works [under `MultiConnector`](../docs/vllm.md#beside-other-connectors), beside NIXL and beside vLLM's offloading. The first request used to kill the server.
  The failure policy is checked where the scheduler reads it.
- On vLLM 0.36, `/wake_up` no longer kills a server that has a request running. An engine in its caller's process can sleep, or reset its prefix cache, after a save.
- vLLM's `/pause` and `/sleep` with `mode=keep` no longer fail while a hit is being loaded. A token that may only read no longer kills an engine at its first save.
- A vLLM server whose one rank runs in the scheduler's process, as on a GPU, now shares state with servers of several ranks. Its namespace changes.
