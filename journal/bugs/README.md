# Bugs, one by one

Those that were fixed for release 0.3.0 and since, and a few that are open. Earlier ones are in [bugs](early.md).

- [Some accepted models, and SGLang's server, had never been run](accepted-never-run.md)
- [A step that waited for a grammar saved a new adapter's state under the old one's name](adapter-changes-in-mid-step.md)
- [`kvtarn add` returned before the server had joined](add-returns-early.md)
- [Adding a drive erased part of the first](added-drive-drops-replicas.md)
- [No alert fired with every node gone](alerts-silent.md)
- [One reader's overlapping buffers made the pool drop objects for everybody](alias.md)
- [An exception from a signal's handler could leave coroutines waiting for ever](async-wake-interrupted.md)
- [A test's attack began only by chance](attack-never-began.md)
- [With the plug-in, vLLM forgot the tensors that a renderer had sent](bare-hash-fails.md)
- [A leader could lack some of its shard's Removes, or wait for etcd without need](bars-half-read.md)
- [Many large calls at once ended long after their timeout](big-batches-end-late.md)
- [A publish of 16,384 keys collapsed under its own claims](big-publish-lapses.md)
- [A transfer that ended just after a cancel overflowed the time left](cancel-overflows-deadline.md)
- [Any local user could test guesses against the catalogue](catalogue-gives-prompts.md)
- [One bad page lost the rest of the catalogue](catalogue-page-loses-rest.md)
- [The chart's roll took a failed call to Kubernetes for "no such pods"](chart-api-error.md)
- [The fault suite's checker excused too much](checkers-excuse-too-much.md)
- [A forked child's client could move to another pool](child-changes-pool.md)
- [A token that made up tenants held all the claims of a shard](claim-hog-tenants.md)
- [One tenant held all the claims of a shard](claim-hog.md)
- [A Clear that was confirmed after etcd had lost writes was undone by the recovery](clear-while-etcd-behind.md)
- [During a hold, one tenant's Clears stop every Remove](clears-starve-held-removes.md)
- [A client moved to another pool that had taken one of its addresses](client-changes-pool.md)
- [A client's threads passed over the program's own new-handler](client-ignores-new-handler.md)
- [A client with no descriptor to spare aborted its process](client-no-descriptors.md)
- [A Get of an object that did not fit in memory aborted the process](client-no-memory.md)
- [A client that could start only some of its threads hung](client-no-threads.md)
- [A client's own threads aborted a process that had no memory left](client-thread-no-memory.md)
- [A copy of another node's SSD leaves space taken](cloned-drive-leaks.md)
- [A client whose token began with `#` went on with none](comment-for-no-token.md)
- [A comment in the token file was a pool token](comment-is-a-token.md)
- [A crowd at times has a healthy node marked as slow (one cause mended)](crowd-marks-healthy-node.md)
- [A fix for quotas cost honest tenants their objects, and was undone](crowded-name-loses-objects.md)
- [An interrupted call went on using its buffers](ctrl-c-call-lives-on.md)
- [A node that started with a dead drive had most of the pool evicted](dead-drive-empties-pool.md)
- [A pipeline of eight stages hung on long prompts](deep-pipeline-hangs.md)
- [A claim in doubt told of another tenant's namespaces](doubt-tells-of-others.md)
- [A node that restarted in mid-drain was called empty](drain-after-crash.md)
- [A drained node took Puts again after a restart](drain-forgotten.md)
- [A piece of a lost object kept a drain from ending](drain-fragment.md)
- [A copy of a hot chunk kept a drain from ending](drain-hot-copy.md)
- [A drain evicted objects beside an empty node](drain-ignores-room.md)
- [Retiring a node that was gone emptied the one that had its address](drain-wrong-node.md)
- [A drained node with a failed SSD made the next restart evict a full pool](drained-bad-ssd-ends-wait.md)
- [A node that had been drained and stopped made the next roll evict a full pool](drained-ends-wait.md)
- [A drive that changed nodes put two pieces on one](drive-changes-node.md)
- [A failover that a full etcd refused left its shards down](etcd-full-at-swap.md)
- [An etcd at its quota was taken for a healthy one](etcd-full.md)
- [Each Clear stays in etcd's memory](etcd-growth.md)
- [The metadata servers did not trust etcd's new authority](etcd-new-authority.md)
- [An older etcd disk had the nodes free every newer object](etcd-rollback.md)
- [A program that exited just after making a client could crash](exit-after-new-client.md)
- [Python crashed at exit while a daemon thread handed tensors to a call](exit-while-borrowing.md)
- [A C++ program with a client in a global crashed at exit](exit-with-global-client.md)
- [Under torchrun, the ranks fell out of step](external-launcher.md)
- [A replica that had failed a step went on to the next](failed-replica-goes-on.md)
- [When one stage failed a step, the next saved nonsense](failed-stage-is-saved.md)
- [A step that failed was saved all the same](failed-step-is-saved.md)
- [A failover just after an upgrade let a drive of 0.2.0 bring removed objects back](failover-retrusts-old-drive.md)
- [A fast clock spoils etcd's recovery, and can undo a Clear](fast-clock-undoes-clear.md)
- [A drive that was out for 300 Removes lost its objects](few-removes-cost-a-drive.md)
- [A lost era that is forgotten ranks lowest, and looks newly lost](forgotten-lost-era.md)
- [A forked child could hang on a lock of OpenSSL's](fork-child-hangs.md)
- [A forked child could take its parent's wake-up](fork-shares-completions.md)
- [A file that hung could hold up a fork, or a child's first call](fork-waits-for-hung-file.md)
- [A child that was forked while its parent's client logged hung for ever](fork-while-client-logs.md)
- [An object was lost although every node returned intact](fragments-evicted.md)
- [A flood of requests slows other tenants, though it moves no bytes](frame-flood.md)
- [A repeated FREE could leave a node with only an unconfirmed copy](free-overtakes-publish.md)
- [One full file system stopped every Remove of a shard](full-drive-blocks-removes.md)
- [One node's full file system had objects evicted from a nearly empty pool](full-drive-empties-pool.md)
- [A full file system failed its SSD at the first start after an upgrade](full-drive-fails-upgrade.md)
- [A full drive of an earlier release is withheld, though it was never away (open)](full-old-drive-withheld.md)
- [A node with a full SSD never joined again](full-ssd-never-attaches.md)
- [A full XFS that an earlier release had stopped could not be opened](full-xfs-after-upgrade.md)
- [The gate said yes just after another node had failed](gate-at-once.md)
- [One bad sector in free space kept the gate at no](gate-bad-sector.md)
- [The gate said yes beside a drive that had failed, took no writes, or hung while empty](gate-failed-ssd.md)
- [The gate said yes while another node's SSD hung](gate-hung-ssd.md)
- [The gate let the only metadata server that the nodes could reach restart](gate-last-way-in.md)
- [The gate took nodes of release 0.2.0 at their word](gate-old-nodes.md)
- [A question to the gate, during a passing error, cost the drives](gate-question-breaks-ssd.md)
- [The restart gate said yes too early](gate-retire-dead.md)
- [Two askers were both told yes for different racks](gate-two-askers.md)
- [`GetAsync` aborted the process if `allocate` threw an exception of its own kind](get-allocate-throws.md)
- [A node that was given up loses its objects to Removes of other keys](given-up-node-loses.md)
- [A tenant could test guesses at another's prompt](guess-anothers-prompt.md)
- [A tenant could test guesses at a prompt that was being read](guess-by-demand.md)
- [A tenant could count others' reads by what a shard forgot](guess-by-forgetting.md)
- [A node whose drain had only begun was taken for empty, and removed objects came back](half-drained-counts-as-empty.md)
- [A graceful handover could make a Put end as `unknown`](handover-unknown.md)
- [The pool was called healthy before a leader had heard a node that was back](healthy-before-leader-hears.md)
- [Honest tenants that overloaded a link had every Put refused](honest-puts-all-refused.md)
- [Most of 900 readers of one prompt failed](hot-prompt.md)
- [A node with a hung SSD lost its memory at a restart](hung-ssd-never-stops.md)
- [An idle client lost the pool when its metadata servers were replaced](idle-client-stranded.md)
- [An idle drive was called full for a minute after it had room again](idle-drive-stays-full.md)
- [After an upgrade, a stopped node's memory was never given back](image-outlives-upgrade.md)
- [An image's `uuid` was trusted across the fleet](image-uuid.md)
- [A drive's read error was reported as "corrupt"](io-error-called-corrupt.md)
- [The gate said yes beside a node that could not move payload](jumbo-frames-lost.md)
- [The chart's example engine could read and forge a node's memory image](kept-memory.md)
- [One flipped bit in a drive's label wiped the drive](label-bit-wipes-drive.md)
- [A lane read a frame that had been freed](lane-reads-freed-frame.md)
- [A late repeat of a proposal leaked its replica's space](late-proposal-leaks.md)
- [A Clear's leap hid a rollback of etcd from a paused server](leap-hides-rollback.md)
- [A restart of the metadata servers forgot a reserved yes](leave-forgotten.md)
- [One start with less memory erased replicas from the SSD](less-memory-erases-ssd.md)
- [A node with thousands of reads waiting delivered next to nothing](line-quadratic.md)
- [One write to the link files stopped a machine's transfers for minutes](link-file.md)
- [Behind LMCache, the adapter believed what it was told of the engine](lmcache-believes-engine.md)
- [Behind LMCache, a pause of its server put another request's state into the pool](lmcache-copies-late.md)
- [Behind LMCache, an engine that died in mid-store left unwritten memory in the pool](lmcache-dead-engine.md)
- [Behind LMCache, a load that failed made other requests answer wrongly](lmcache-failed-load.md)
- [Behind LMCache, a step that failed was saved](lmcache-failed-step.md)
- [Behind LMCache, a client that hung up in mid-load killed vLLM](lmcache-hang-up.md)
- [A lookup that died with LMCache's server held its request for five minutes](lmcache-lookup-lost.md)
- [Behind LMCache, a request got a LoRA adapter's state](lmcache-lora.md)
- [Behind LMCache and inside MultiConnector, a failed load failed its request](lmcache-multi-connector.md)
- [Behind LMCache, an empty block was saved as a recurrent state](lmcache-null-state.md)
- [Behind LMCache, a model with only recurrent layers saved empty states](lmcache-only-recurrent.md)
- [Behind LMCache, a prefix LM got another question's state](lmcache-prefix-lm.md)
- [A restart of LMCache's server hung vLLM](lmcache-restart.md)
- [LMCache servers that pack state differently read each other's bytes](lmcache-serde.md)
- [Behind LMCache, a recurrent state from inside a block was saved as that of its end](lmcache-state-mid-block.md)
- [Behind LMCache, a sliding window's empty blocks were saved as a prompt's head](lmcache-stores-null-block.md)
- [Behind LMCache, a half-computed chunk was saved for the whole fleet](lmcache-stores-too-soon.md)
- [A warm restart lost replicas to the table's loan](loan-wipes-kept-memory.md)
- [A stalled reader of the log hung every server and client](log-reader-stalls.md)
- [A waiting restore missed a Put that its own client had just begun](lookup-passes-own-claim.md)
- [A lost order for a fan-out copy made restores time out](lost-plan.md)
- [A local pool whose token file had gone was started open](lost-token-file-opens-pool.md)
- [The audit of `kvtarn bench meta` could hide a loss, or report a false one](meta-audit.md)
- [Metadata servers that fell behind did not recover](metadata-overload.md)
- [A quick restart of all the metadata servers forgot that a rack was restarting](metas-forget-restart.md)
- [A node with a metadata server's name could not restart while another such server was down](namesake-node-meta-down.md)
- [Nodes filled up with pieces that waited for each other's memory](nodes-wait-for-each-others-memory.md)
- [An array of Python objects was taken for plain memory](object-array-buffer.md)
- [vLLM's own flags for LMCache silently took the guard away](offloading-flags-drop-guard.md)
- [A drive that hung on one key held up the Removes of others](one-key-holds-batch.md)
- [A reader of one key counted as demand for its whole run](one-member-counts-as-its-run.md)
- [Under overload, one node began restores that another turned away](one-node-begins-what-another-refuses.md)
- [A server of one rank shared nothing with one of two](one-rank-to-two.md)
- [The node that had the name of a pool's only metadata server could not be rolled](only-meta-shares-name.md)
- [A node's overhead at times passes its bound (open)](overhead-at-its-limit.md)
- [After a pause, a client said "overloaded" in an idle pool](overloaded-after-pause.md)
- [An id below a leader's own was first taken for lost history, and then overlooked](own-epoch-low-id.md)
- [A padded request took 1.9 MB of a node's memory](padded-requests.md)
- [A Put whose buffer was changing could be stored with a parity of other bytes](parity-of-other-bytes.md)
- [A pause failed while a loaded request waited for room in a step](pause-after-load.md)
- [vLLM could not pause while a hit was being loaded](pause-during-load.md)
- [`kvtarn up` trusted a pool.json that another user had planted](planted-pool-file.md)
- [Readers in a pod did not find their server's node](pod-has-no-node.md)
- [Nodes with several drives were starved, so the fault suite's pools barely filled](pool-does-not-fill.md)
- [A user who bound a server's port could take over its callers' logins](port-squatter.md)
- [After a power cut, a repair evicted objects that were wholly on SSD](power-cut-evicts.md)
- [A prefill by the old weights was saved under the new ones' name](prefill-from-old-weights.md)
- [A server that scheduled by priority saved state that it had never computed](priority-poisons-pool.md)
- [Protobuf's own log lines still waited for a stalled reader](protobuf-log-stalls.md)
- [One tenant could hold every inbound turn of a link](put-turn-starve.md)
- [A Put that was confirmed while etcd was behind lost to an earlier object](put-while-etcd-behind.md)
- [In a nearly full pool, a tenant could aim its whole quota at one node](quota-aimed-full.md)
- [A tenant with a quota could evict another's objects](quota-evicts-others.md)
- [A tenant could take its objects out of its quota](quota-lost-names.md)
- [A quota evicts a prompt from its head](quota-order.md)
- [A tenant could evict others' objects by removing what it kept leased or pinned](quota-removed.md)
- [One rack's loss took up to 35% of a healthy pool's objects](rack-exposure.md)
- [A token that may only read killed the engine](read-only-token-kills-engine.md)
- [A read-only token took a metadata server's memory](reader-takes-memory.md)
- [Reading alone still evicted, if the write budget began full](reading-evicts-after-restart.md)
- [With the write budget spent, reading alone evicted saved objects](reading-evicts-on-tight-budget.md)
- [Reading a full pool with SSDs evicted up to 15% of it](reading-evicts.md)
- [Reading evicted objects from a node whose file system was full](reads-evict-on-full-drive.md)
- [Two tests asked for `/readyz` too soon](readyz-after-up.md)
- [A node with no metadata server stayed ready](readyz-stale.md)
- [After thousands of Removes a rebuild was slow, and on a busy etcd did not end](rebuild-cannot-read-bars.md)
- [A rebuild ended while its leader was paused](rebuild-cut-short.md)
- [A node in a restart loop kept a rebuild open](rebuild-endless.md)
- [A rebuild, and so a lease, has no fixed bound (open)](rebuild-has-no-bound.md)
- [`kvtarn recover --from-ssd` recovers another pool](recover-other-pool.md)
- [A recovery brings back a smaller quota, which evicts at once](recovery-restores-small-quota.md)
- [A recovery of etcd resumes a cancelled drain](recovery-resumes-drain.md)
- [A server that reloaded its weights kept using the pool](reload-weights.md)
- [With 8,000 readers waiting, a node did little but remind them](reminders-fill-a-node.md)
- [One tenant's Removes make those of the others fail](remove-flood.md)
- [A Remove could free a replica that was under a lease](remove-frees-leased-demotion.md)
- [Removed objects came back after a rebuild or from a failed SSD, and a dead node blocked Removes](removed-returns-for-good.md)
- [Removed objects came back with an absent node](removed-returns.md)
- [One tenant's Removes keep a rebuilt shard closed for good](removes-close-shard.md)
- [Removes of other keys freed objects whose nodes came back](removes-destroy-returning.md)
- [A node that could reach no other drew every repair](repair-cut-off.md)
- [Repairs into one small node evicted most of a pool that had room](repair-evicts-beside-room.md)
- [A repair or a drain evicted a fifth of an idle pool](repair-outruns-budget.md)
- [Repair made no progress while Puts were refused](repair-overload.md)
- [Repairs and drains stopped at seven eighths of a node](repair-stops-short.md)
- [vLLM could not reset its running requests while a hit was being loaded](reset-during-load.md)
- [A node that restarted in mid-drain was taken for empty, and removed objects came back](restarted-drain-counts-as-empty.md)
- [Restarts used up the room for the catalogue](restarts-fill-disk.md)
- [A restore that outlasted two steps of a roll failed](restore-spans-two-restarts.md)
- [Restoring etcd undid confirmed Removes and Clears](restore-undoes-calls.md)
- [Every metadata server could be retired at once](retire-every-server.md)
- [`up` waited for a server that had exited, and `retire` believed an empty map](retire-interrupted.md)
- [A metadata server that had been retired was reported as stuck](retire-loses-its-witness.md)
- [A dead node could not be retired while a metadata server had its name](retire-namesake-node.md)
- [`kvtarn retire --dead` could refuse a metadata server that had just died](retire-too-soon.md)
- [A retired node came back in a roll, and made it evict a full pool](retired-node-returns.md)
- [A node's retirement can be missed](retirement-missed.md)
- [The pool's token could outlive its replacement](revoked-pool-token-holds-on.md)
- [A revoked token stayed in force](revoked-token-holds-on.md)
- [A roll of a full pool evicted 1.8% of it](roll-evicts.md)
- [Each try of a roll took down one more node that had no rack label](roll-retried-unlabelled.md)
- [Each try of a roll took down another rack](roll-retried.md)
- [A node's name could run a command on the operator's machine](roll-runs-node-name.md)
- [A roll took a metadata server for the node of the same name](roll-shared-name.md)
- [After a rollback, a recovery of etcd freed every object stored since a Clear](rollback-then-recover.md)
- [Damage on one node's SSD evicted whole objects](rot-evicts-object.md)
- [Keys that shared a hash froze every node](same-hash-freezes-nodes.md)
- [One digest in many namespaces stalled the metadata servers](same-hash-stalls-metadata.md)
- [SGLang's loads missed unless a lookup had come first](sglang-load-without-lookup.md)
- [The shared buffers took memory that was not there](shared-buffers-take-missing-memory.md)
- [A shared restore did not wait for its own client's Put](shared-wait-misses-own-put.md)
- [The simulator freed a drive's lent buffer with its node](sim-frees-lent-buffer.md)
- [An engine in its caller's process could not sleep after a save](sleep-after-save.md)
- [A drain or a repair evicted from an idle pool whose drives lagged](slow-flush-drain-evicts.md)
- [On a slow link, one read could get a twentieth of an even share, and time out](slow-link-starves.md)
- [Readers time out on their own node's copy of a hot chunk, if that node is slow](slow-own-relay.md)
- [One slow reader had every other tenant's restores turned away](slow-peer-sets-rate.md)
- [A slow reader filled a sender's window](slow-reader-fills-the-window.md)
- [A slow rolling restart cost a full pool nearly half of its objects](slow-roll.md)
- [A wrong exit status, and a URL taken for an address](small-refusals.md)
- [A pool with one metadata server stops when etcd loses its quorum (open)](sole-server-needs-etcd.md)
- [A batch that was split into frames lost fields, or became malformed](split-frames.md)
- [A login could still be passed on within one machine](squatter-one-machine.md)
- [A reader that took no answers held all of an SSD's buffers](ssd-buffer-hog-unread.md)
- [An unfinished request held an SSD's buffer for ever](ssd-buffer-hog.md)
- [An SSD's folder took all but 2% of the system's disk](ssd-fills-system-disk.md)
- [One flush without space left an SSD full until a restart](ssd-full-for-good.md)
- [Readers in line for an SSD gave up](ssd-line-taken-for-death.md)
- [Readers of one SSD blocked each other](ssd-readers-deadlock.md)
- [Metadata servers grew without end while shards were stalled](stall-memory.md)
- [An idle client called every restore "overloaded" for ten seconds](stalled-peers-measured.md)
- [Under a quota, `bench meta` stored no Put](stand-in-forgets-generation.md)
- [A server gave up on an etcd member that had just started](start-after-power-cut.md)
- [A metadata server that started without a quorum gave up](start-without-quorum.md)
- [Metadata servers that had all restarted missed no node](status-forgets-nodes.md)
- [A stop hook took a silent server for the end of the pool](stop-hook-after-blip.md)
- [A stop hook gave up while etcd was down, and so stopped the pool](stop-hook-gives-up.md)
- [A metadata server that missed a rack's stop repaired it](stop-unheard.md)
- [One failing node made every miss "unavailable"](straggler-hides-misses.md)
- [In a surge, links carry restores that do not end](surge-wasted.md)
- [A tenant's false complaints kept the restart gate at no](tenant-holds-gate.md)
- [One tenant could spend the whole of an SSD's write budget](tenant-spends-budget.md)
- [A token file that hung kept every call from ending](token-file-blocks-calls.md)
- [Two tenants that lie about due times stop a third tenant's restores](turn-liars.md)
- [Several tokens together could sit on all of a node's turns, or on all of an SSD's places](turn-starve-many.md)
- [One tenant with two tokens could stop another's restores](turn-starve-one-tenant.md)
- [A reading token could stop its tenant's owner while another tenant kept the link busy](turn-starve-owner-busy.md)
- [A token that may only read could still stop its own tenant's restores](turn-starve-owner.md)
- [One token for two tenants could hold every turn of a link](turn-starve-wide-token.md)
- [A read-only token stopped another tenant's restores](turn-starve.md)
- [Two nodes of one server could leave their link idle](turn-two-nodes-idle.md)
- [A drive of release 0.2.0 that was put back brought removed objects back](undated-drive.md)
- [Two engines that were refused a seal shared state in one LMCache server](unsealed-engines-share.md)
- [After many Removes, `kvtarn up` could not recover etcd from its last disk](up-after-removes.md)
- [Interrupted commands left a local pool that `up` did not mend](up-interrupted.md)
- [A node that was upgraded from 0.2.0 discarded all that it held](upgrade-after-removes.md)
- [An upgrade from 0.2.0 forgets a node that was given up (the loss is open)](upgrade-forgets-down-node.md)
- [A false recurrent state in vLLM's own cache spread to the pool](vllm-caches-false-state.md)
- [One user got the answer about another's image](vllm-counted-images.md)
- [An embedding server with mean pooling died at its first hit](vllm-mean-pooling.md)
- [Under MultiConnector the first request killed the server](vllm-multi-connector.md)
- [A model whose attention is not causal was accepted, and answered wrongly](vllm-not-causal.md)
- [A retrained LoRA adapter got the old one's state](vllm-retrained-adapter.md)
- [Waking vLLM 0.36 killed it](wake-up.md)
- [Restarting all the nodes, seconds apart, evicted a quarter of the pool](whole-restart-evicts.md)
- [Ranks with different heads were taken for copies](window-heads.md)
- [A sender's window rounded down to nothing](window-of-no-bytes.md)
- [On XFS, a restarted node lost its SSD](xfs-restart-loses-ssd.md)
- [A key's earlier object won over the saved one](younger-freed.md)

## After 0.4.0

- [An adapter's state was saved under the base model's keys](adapter_leaks_into_base_state.md)
- [A bypassed request was answered from the old weights' state](bypassed_request_keeps_old_state.md)
- [One bit of a catalogue erased 1,986 of 2,000 objects](catalogue-bit-loses-drive.md)
- [Cleared objects stayed in the drives' files](clear-leaves-bytes.md)
- [Detours swamped a large pool whose network was overloaded](detours-swamp-a-large-pool.md)
- [A drive at its quota was given up as failed](disk-quota-fails-drive.md)
- [A drain freed a replica whose copy was not confirmed](drain-outruns-verdict.md)
- [Erasure evicted from a pool with room](erasure-evicts.md)
- [A call with 5 s gave up on a failover that took 1.5 s](failover-behind-an-election.md)
- [A restore outlived its deadline when a chunk failed in the same turn](failure-at-the-deadline.md)
- [Two readers evicted a quarter of another prompt](fan-out-evicts-beside-room.md)
- [Kept objects were destroyed while two of their nodes were away](fragment-ignores-keep.md)
- [A rank with 5 s was told "overloaded" because another had 31 ms](hurried-fetch-declines-all.md)
- [Nodes that kept restarting stopped all repair](inventories-stop-repair.md)
- [A node drowned its heartbeats in repeats of its inventory](inventory-floods-heartbeats.md)
- [The pages of many shards made a frame that the server had to refuse](inventory-too-long.md)
- [A restart left a node stopped](late-child-holds-port.md)
- [A drive that was never opened was marked clean](late-mount-marks-clean.md)
- [A load that had ended outlived its adapter](loaded_request_keeps_old_adapter.md)
- [One hung drive of four evicted 30% of a pool](one-slow-drive-evicts.md)
- [The bugs that are open after 0.4.0](open-after-0-4.md)
- [A tenant at its quota evicted another's objects from a pool with room](own-tickets-fill-the-pool.md)
- [A writer in a pod kept no piece on its own server](pod-writer-has-no-node.md)
- [A prefetch promoted only what fitted into the free memory](prefetch-outruns-demotions.md)
- [A Put across a release made a second winner](put-displaces-released-member.md)
- [`kvtarn put -` stored bytes that it was not given, or hung](put-rereads-stdin.md)
- [A queued request loaded its old adapter's state, and ran on the new adapter](queued_request_gets_old_adapter.md)
- [A restore made a quota evict its prompt from the head](quota-order-after-restore.md)
- [A rebuild filled its server's link with repeats, and ended without the saved keys](rebuild-swamps-link.md)
- [A restore timed out on relays that had no memory, while its holders were well](relays-without-memory.md)
- [A repair tried the same unreachable source for ever](repair-clings-to-source.md)
- [A reset had a failed load blamed on its blocks' next owner](reset_beside_failed_load.md)
- [No repair ended over a long round trip](round-trip-stops-repair.md)
- [Shared restores were counted by their fetches](shared-restores-miscounted.md)
- [A slow crowd fetches pieces twice](slow-crowd-fetches-twice.md)
- [A node on a slow link never attached again](slow-link-never-attaches.md)
- [Two stalled restores held up a rank's others](stalled-shared-restores.md)
- [Rows of a NumPy array of strings lost their trailing zeros](string-rows-cut-short.md)
- [A token that read as a comment counted as none](token-that-is-a-comment.md)
- [Two fine-tunes had the same hashes on a CPU](weight_version_reused.md)
- [A lone request preempted itself for ever](window_saves_preempt_for_ever.md)
- [A run's member with a wrong checksum could not be put again](wrong-member-checksum-stays.md)
- [Rows of a flat array were still stored as altered copies](array-rows-still-copied.md)
- [Repairs and drains evicted while a node was about to return](awaited-room-not-counted.md)
- [One Clear made sound nodes absent](clear-floods-heartbeats.md)
- [A quota evicted for objects that had been cleared](cleared-space-evicts.md)
- [A first SSD, or more memory, cost a node its small replicas](coarser-granule-drops-memory.md)
- [Servers that copied a peer's weights, before and after its update, shared a namespace](copied_weights_share_a_name.md)
- [A crash of the metadata servers forgot a reserved yes](crash-forgets-leave.md)
- [A node that died in every start was never repaired](crash-loop-never-repaired.md)
- [A node whose SSD folder had been deleted was allowed to restart](deleted-folder-passes-gate.md)
- [A new session in the middle of a demotion freed both replicas](demotion-outruns-verdict.md)
- [A drain ended when its node had been away for an hour](drain-lapses.md)
- [A connection's end overtakes its own frames](end-overtakes-frames.md)
- [etcd's password was logged](etcd-password-logged.md)
- [A failed `kvtarn up` cost the nodes their memory](failed-up-drops-memory.md)
- [A drive whose writes failed took its readable replicas with it](failed-writes-drop-replicas.md)
- [After a version that could not be hashed, new weights went unnoticed](failed_hash_hides_later_weights.md)
- [A length that was fitted to memory hid LongRoPE's factors](fitted_length_hides_rope.md)
- [A full drive could erase nothing](full-drive-cannot-erase.md)
- [A recovery of etcd by the guide brought removed keys back](give-back-undoes-removes.md)
- [Kept objects were evicted when a metadata server restarted](handover-drops-wishes.md)
- [A server that had been cut off dropped nodes that only it had given up](healed-server-drops-nodes.md)
- [Two holes that are still open](holes-left-open.md)
- [The kernel filled in the memory that a node had lent to its records](huge-pages-undo-loans.md)
- [A drive that did not answer kept its node from starting](hung-drive-blocks-start.md)
- [`kvtarn up` erased a local pool that was serving](hung-up-pool-erased.md)
- [The room for a memory image was counted wrongly](image-room-miscounted.md)
- [A publish that ran to its deadline made no wish](keep-for-skipped.md)
- [A late copy of `keep(keys, 0)` took back a later wish](late-keep-cancels-wish.md)
- [New rack labels evicted objects from an idle pool](new-labels-evict.md)
- [Quotas that summed to 90% cost a tenant a tenth of its objects](nine-tenths-still-evicts.md)
- [Repair stopped on nodes that had run out of records](no-records-no-repair.md)
- [The pool does a tenant's work with its own rights](pool-works-for-a-tenant.md)
- [A prefetch after one Put evicted a fifth of the pool](prefetch-after-put-evicts.md)
- [The pool's own payload got sound nodes given up](readers-get-node-given-up.md)
- [`kvtarn recover` stopped a running pool of 0.3.0 for good](recover-stops-older-pool.md)
- [A node deleted kept memory that it could not use just now](refused-memory-deleted.md)
- [A gateway's retry of a NIXL hand-off put wrong state in the pool](repeated_hand_off_is_saved.md)
- [After a restore of etcd, a withheld drive of 0.2.0 opened whole](restore-repeats-first-rebuild.md)
- [SGLang's namespace did not say which format of FP8 a page had](sglang_mixes_fp8_formats.md)
- [A drive that was only slow was given up](slow-drive-given-up.md)
- [A server forgot a loss that a slow node had shown it](slow-witness-forgotten.md)
- [Small requests cause unbounded work or memory](small-requests-large-costs.md)
- [A metadata server behind a slow link never got its copies](snapshots-never-end.md)
- [Crowds were slow once fan-out copies had spent their loan](spent-loan-fails-crowd.md)
- [A node that could not send payload took Puts, and was not repaired](splice-denied.md)
- [A TLS connection used one key for any number of bytes](tls-keys-never-updated.md)
- [Token and TLS files were misread, or not followed](token-files.md)
- [State was saved with the RoPE of the longest prompt in its step](transformers_rope_follows_batch.md)
- [The first `up` destroyed the operator's token and key](up-deletes-own-secrets.md)
- [`kvtarn up` could not use the disk of an etcd member that had just rejoined](up-fails-on-rejoined-disk.md)
- [A pool recovered from an SSD took an unsigned memory image](from-ssd-takes-unsigned.md)
- [Handovers let wishes outgrow their room](handovers-overfill-wishes.md)
- [The first way to mark a passphrase changed the secret](marks-of-passphrases.md)
- [A drive that was being emptied was given up during an outage of the metadata service](evacuation-ends-in-outage.md)
- [One bad piece made a readable key "corrupt"](one-bad-piece-called-corrupt.md)
- [A node loaded the older of two images, and deleted the newer](stale-image-beats-fresh.md)
- [A node that could only send was no source for a repair or a drain](stuck-node-is-no-source.md)
- [A node signed its memory with a token that its pool never had](wrong-token-signs-image.md)
- [The status said that all was given back, and calls were still undone](all-given-back-too-soon.md)
- [A relay on a busy server stalls its crowd](busy-relay-stalls-crowd.md)
- [A seed did not always replay exactly](seed-replays-differently.md)
- [`kvtarn add` changed a local pool of another protocol](add-across-protocols.md)
- [One broken link between two servers stopped Clears and quotas](broken_link_blocks_clear.md)
- [A stream of Clears kept a failover from happening](clears_starve_failover.md)
- [A client that its own callback destroyed ended the process](client_dropped_in_callback.md)
- [A copied `advertise` retired a running metadata server](copied-advertise-retires-server.md)
- [A command on a copied `--dir` acted on the original pool](copied-dir-stops-pool.md)
- [While a node crashed in every start, its keys could not be put again](crash-loop-blocks-puts.md)
- [A dead waiter inherited a whole term](dead_waiter_inherits.md)
- [A Python call that was done still held its buffers](done_call_holds_buffers.md)
- [An empty `KVTARN_TOKEN` started an open pool](empty-token-opens-pool.md)
- [An empty `done` ended the process](empty_done_aborts.md)
- [Servers kept etcd's old addresses for a minute](etcd_changes_address.md)
- [A readable drive was given up because time had passed](evacuation-ends-in-pause.md)
- [`kvtarn explain` said that a saved key misses, during a failover](explain-misses-failover.md)
- [One failed drive hid all of its node's other replicas](failed-drive-hides-node.md)
- [A stale first glance began a hold](first_glance_holds_objects.md)
- [The drain of a forgotten node could not be ended](forgotten-node-stays-drained.md)
- [The gate let a node restart whose drive could not be opened again](gate-read-only-drive.md)
- [The namespace missed what a worker writes to the configuration](generation_config_changes_state.md)
- [A chunk that the shared buffers handed back got no fan-out](handed-back-gets-no-relays.md)
- [A restore did not wait for the Put that replaces a held object](held-key-not-awaited.md)
- [The stop hook asked about the wrong server](hook-ignores-variables.md)
- [A hung drive held up the rest of its node](hung-drive-blocks-frees.md)
- [An image that came with another got the state of that image alone](image_count_changes_state.md)
- [A lookup of over 8,192 keys starved behind small ones](large_lookup_starves.md)
- [A keep that had timed out undid a later one](late_keeps_undo_later_ones.md)
- [LMCache's server grew with every key that it stored](lmcache_server_grows.md)
- [A local pool outlived its killed owner](local_pool_outlives_owner.md)
- [A path that had grown longer was taken for a queue](longer-path-throttles.md)
- [A handshake that was never answered kept a client from a node for 30 s](lost-handshake-wedges-client.md)
- [Kept memory depended on a guess at the right token](monitor-token-signs-image.md)
- [Nodes never found a server that had only just joined](nodes_miss_new_server.md)
- [One hung server hid the others that share its name](one-name-hung-server.md)
- [Two wrong assumptions about the software around the pool](outside-assumptions.md)
- [Probes, reads and dead connections kept a client's calls from sound nodes](places-for-connections.md)
- [One failed read let a server into a pool of another protocol](protocol_check_skipped.md)
- [A lower quota left holes in a prompt](quota_leaves_holes.md)
- [Readers of an SSD took a node past its memory bound](readers-pass-memory-bound.md)
- [A recovery left files that were root's, or not durable](recovery-takes-catalogue.md)
- [A node took twice its memory to restart](restart-doubles-memory.md)
- [A second `up` deleted secrets that the operator had put there since the first](retried-up-deletes-secrets.md)
- [A node refused the rootless containers of its own host](rootless-engine-refused.md)
- [A server that had lost etcd alone kept its shards](server_without_etcd_keeps_shards.md)
- [In SGLang, an image's state depended on where a step ended](sglang_cuts_images.md)
- [SGLang found nothing in the pool after a hit in its own cache](sglang_local_hit_hides_pool.md)
- [A restore through shared buffers kept few of a restore's promises](shared_restores_break_promises.md)
- [A server behind a slow link kept losing its copies](slow_link_never_in_sync.md)
- [A stall ended in a frame that no client takes](stall_overfills_frame.md)
- [A node on a new port lost its kept memory while it waited for its pool](started-node-loses-image.md)
- [`status` called a pool healthy that needed its operator](status-says-too-little.md)
- [A storm beside a cut-off node had no winner](storm_at_cut_off_node.md)
- [A restore stopped waiting at key 1,024 of a long publish](wait_stops_at_1024.md)
- [A server with a wrong `--etcd` confirmed Removes that removed nothing](wrong-etcd-confirms-removes.md)
- [A drive was never emptied if its replicas had to move into a shared rack](evacuation-never-ends.md)
- [A removed member of a run could be fetched](removed-member-is-fetched.md)
- [Removes starved a server that is far from etcd, and every Clear waited for it](removes-starve-failover.md)
- [A node whose token had been replaced lost its kept memory while it waited for its pool](replaced-token-expires-memory.md)
- [A superseded member of a run returned in a rebuild](superseded-member-returns.md)
- [Backups resigned just as they lost etcd, and stalled shards that were serving](takeover-stalls-etcd-outage.md)
- [A node whose limit suited 0.4.0 did not start after the upgrade](upgrade-needs-more-memory.md)
- [One image had two names](one_image_two_names.md)
- [Identical quantized vLLM servers shared nothing](quantized_twins_not_shared.md)
- [Behind full links to all metadata servers, some restores say "unavailable"](full-links-say-unavailable.md)
- [The janitor ignored `memory-dir`](janitor-ignores-memory-dir.md)
- [The upgrade that mended a bad setting deleted the nodes' kept memory](janitor-replacement-drops-memory.md)
- [A server that paid after the release made saved objects miss, and be replaced](late-payment-hides-objects.md)
- [Servers that keep one model in different folders share no image's state](moved-model-shares-no-image.md)
- [Needless bars filled the members' room, and then a Put freed its neighbours](needless-bars-free-runs.md)
- [Callers that knew a pool by one name acted on a neighbouring pool](one-name-leads-to-neighbour.md)
- [Commands on a stopped pool's folder acted on a running copy](original-dir-clears-copy.md)
- [Behind etcd's HTTP proxy, an old payment counted again](proxy-vouches-for-etcd.md)
- [A restore that one node had turned away went on at the others](refused-restores-go-on.md)
- [A retrained adapter's keys got the old adapter's view of an image](retrained-tower-keeps-old-image.md)
- [A server with a wrong `--etcd` that no other reached passed for the pool](unreached-stranger.md)
- [After a kill, the Puts of `bench meta` waited for seconds, and some timed out](stand-in-holds-claims.md)
- [Three ways in which a new caller still took a neighbour's pool](choice-takes-neighbour.md)
- [A client that was still choosing its pool never learnt a name's new addresses](moved-name-strands-client.md)
- [A server without etcd lost its shards only by luck](takeover-waits-for-luck.md)
- [Beside a cut-off rack, sound nodes were called stuck, and Puts failed](examiners-in-lockstep.md)
- [The fault checker excused too much](checker-excused-too-much.md)
- [A file was named by its path, so an edit gave wrong answers](files-named-by-path.md)
- [A server without descriptors refused honest logins as "passed on"](honest-login-called-passed-on.md)
- [An object that was published with `keep_for` was evicted within its time](keep-for-turned-away.md)
- [A late answer made a restore miss an object that was there](late-answer-ends-read.md)
- [Packet loss stopped repair](lossy-links-stop-repair.md)
- [A recovered server believed a late message from the history that etcd had lost](lost-history-overheard.md)
- [Two nodes on one server starved restores, and a token could gain by lying](two-nodes-starve-restores.md)
- [A Clear erased its own witnesses](empty-node-drops-notebook.md)
- [One refused save made the rest of an SGLang conversation useless](sglang_hole_never_filled.md)
- [A wrong guess at the pool costs more than misses](wrong-guess-outlives-remove.md)
- [Near copies evicted from a pool with room](near-copies-evict-beside-room.md)
- [Trials that passed late never ended](late-trials-never-end.md)
- [A server of another pool could open a session on a node](stranger-opens-a-session.md)
- [A starting node joined no pool](starting-node-joins-nothing.md)
- [A group's keeper greeted new ranks late](keeper-greets-late.md)
- [An edit while a server started gave old state the new files' name](edit-while-starting.md)

## After 0.6.0

- [A Put's wait was added to its greatest age](age-counts-from-claim.md)
- [A writer that avoided the empty nodes evicted from the full ones](avoiding-writer-evicts-beside-room.md)
- [A client that fell behind never caught up](backlog-never-clears.md)
- [A bad drive dropped a copy whose twin was stuck](bad-drive-drops-needed-piece.md)
- [A large Clear was freed at 30 s for each million objects](big-clear-erases-late.md)
- [The chart drained on after a taint was taken back, and never drained after one in a closed pool](chart-missed-changes-of-taint.md)
- [The chart could not set `memory-dir`](chart-set-variables-twice.md)
- [The chart brought back a metadata server that had been retired](chart-undid-retire.md)
- [A client remembered only 32 nodes that it could not reach](client-forgets-unreachable-nodes.md)
- [One server's congestion made sound nodes absent at another](congestion-elsewhere-makes-nodes-absent.md)
- [A reader's copy can evict the head of the prompt that it is reading](copy-evicts-own-prompt.md)
- [Wrong state from vLLM's build for CPUs could reach the pool](cpu-state-only-warned-of.md)
- [Without AMX, vLLM's state on a CPU was not packed, and nothing said so](cpu-state-stays-raw.md)
- [A crowd's relays evicted saved objects](crowds-evict.md)
- [A drain exited with 0 on old counts if its node was cut off from the metadata servers](cut-off-drain-says-0.md)
- [A date in a settings file became an empty value](dates-in-settings-were-dropped.md)
- [A client stood still while it freed its dead node's near copies](dead-node-freezes-client.md)
- [`kvtarn depart --within 9m` gave up after a second](depart-gave-up-at-once.md)
- [A drain waited for a stuck node to take its replicas](drain-counts-stuck-node.md)
- [A drain said that it had too few nodes, when one was only late](drain-gave-up-on-late-nodes.md)
- [A drain exited with 0 where stopping its node lost objects](drain-said-0-too-soon.md)
- [Large drives and small replicas were wiped minutes late](drives-wiped-late.md)
- [The image of an empty node was never deleted](empty-image-stayed.md)
- [Failed loads could deadlock vLLM for a model with local attention](failed-loads-deadlock.md)
- [A network that passed too few packets was offered ever more](few-packets-collapse.md)
- [A server that downloaded its model as it started shared nothing](first-download-shares-nothing.md)
- [The first machine to start set the calendar alone](first-machine-sets-calendar.md)
- [A healthy vLLM server died at its first request if its token's file was empty just then](first-request-needs-token-file.md)
- [A forked worker kept regions, slots and a keeper's place](forked-child-keeps-near-copies.md)
- [`recover --from-ssd` forgets retired servers' addresses (open)](from_ssd_forgets_addresses.md)
- [A node's old drive evicted beside its new ones](full-drive-evicts-beside-new-one.md)
- [A full file system kept removed members of runs](full-drive-keeps-removed-members.md)
- [Full nodes evicted beside new ones that were over half of the pool](full-nodes-evict-beside-small-ones.md)
- [In a full pool without SSDs, half of a crowd's restores timed out](full-pool-fails-crowd.md)
- [In a full pool with SSDs, a third of a long prompt's readers timed out](full-ssd-pool-fails-readers.md)
- [A drain made the gate's yes false while it was reserved](gate-ignored-drain.md)
- [Large Gets in C++ made all other calls late](get_stalls_other_calls.md)
- [Objects that were read every second were evicted while a holder was unheard](given-up-rack-loses-hot-objects.md)
- [A glimpse of a link's rate made a sound network look congested](glimpse-taken-for-links-rate.md)
- [Kept memory expired while its node greeted the metadata servers](greeting-outlasts-kept-memory.md)
- [Puts replaced objects whose holder another server heard](heard-holder-replaced.md)
- [What landed after a token had changed was never erased](hung-up-slots-unwiped.md)
- [A client with a short timeout cannot put a stuck key again](hurried-reader-never-replaces.md)
- [With large chunks, full nodes evict while small new ones have room](large-chunks-evict-early.md)
- [A sound drive was given up while it was being allocated](large-drive-called-failed.md)
- [In a pool of over 32 nodes, a fifth with room did not stop evictions](large-pool-ignores-new-fifth.md)
- [Witnesses that took over 12 s did not stop a Remove from being undone](late-witnesses-undo-remove.md)
- [Puts ended as "unknown" for as long as their metadata server was late](late_server_fails_puts.md)
- [The manual's cure for a lent drive left its owner down](lent-drive-keeps-owner-down.md)
- [Behind LMCache, a request for one image was answered from the state of another](lmcache-31-bits-of-image.md)
- [The guide to LMCache could not be followed](lmcache-guide-cannot-start.md)
- [Behind LMCache, two requests with one id were kept apart only by 32 random bits](lmcache-ids-collide.md)
- [Behind LMCache, a pinned `--revision` ended all sharing](lmcache-pinned-revision.md)
- [Behind LMCache, a reused request id got another prompt's keys](lmcache-reused-request-id.md)
- [Beside vLLM 0.32's offloading, one prompt's state was saved under another's keys](load-overwrites-offloading.md)
- [A node that was loading its memory blamed its address](loading-node-blames-address.md)
- [While only the nodes were out of reach, every hit waited](loads-wait-for-silent-nodes.md)
- [Lookups named a stuck node's piece, and hid its repaired copy](lookup-hides-repaired-piece.md)
- [An overloaded metadata server shed heartbeats, and called sound nodes absent](lookups-make-nodes-absent.md)
- [A node that 0.6.0 had run for a moment made the next rebuild free whole objects](lost-wait-splits-object.md)
- [A greatest age was confirmed past servers that still answered](max-age-skips-fence.md)
- [An old metadata server that stops late lets the pool open before memory is loaded](mismatch-opens-before-memory.md)
- [A node that was turned away rewrote its kept memory](mismatch-rewrites-memory.md)
- [A second restart during a mismatch lost kept memory](mismatch-second-restart.md)
- [A server that missed `close --cancel` let every node go](missed-cancel-opens-gate.md)
- [A pool whose metadata servers all moved stayed down, and `status` did not say why](moved_server_waits_for_retire.md)
- [A confirmed Clear of a prefix erased nothing](nameless-never-erased.md)
- [Idle clients took all of a node's descriptors](near-clients-take-descriptors.md)
- [Idle clients took a node past its bound on memory](near-clients-take-memory.md)
- [Near copies were charged to the engine's container](near-copies-charged-to-engine.md)
- [A near probe denied the copy of a key that was put again](near-probe-misses-new-copy.md)
- [Restores evicted saved objects for their near copies](near-reads-evict.md)
- [Nodes that join during the wait for witnesses never count](newcomers-never-count.md)
- [Beside a full node, ranks each fetched the whole prompt](node-stops-ranks-sharing.md)
- [A running node never learned of a quota](nodes-never-hear-of-quota.md)
- [One wrong clock set the pool's time](one-clock-sets-calendar.md)
- [An outage raised `Rejected`](outage-raises-rejected.md)
- [Packing objects of many sizes took twice the stated memory](packing-takes-twice-its-memory.md)
- [One paused node timed out other servers' restores](paused-reader-times-out-others.md)
- [Idle nodes refused everybody's Puts for a second after a writer was paused](paused-writer-refuses-puts.md)
- [A client's repeated pauses added up to congestion](pauses-add-up-to-congestion.md)
- [A popular relay's copy lost its long life after a minute](popular-copy-loses-its-life.md)
- [Idle clients' probes used up their token's budget on a node](probes-spend-tokens-budget.md)
- [With a multimodal model, no server could load what a `kv_producer` saved](producer-shares-nothing.md)
- [A purge freed objects that were spared from their age](purge-frees-spared-objects.md)
- [A quota charged one left-over piece as a whole object](quota-charges-fragments.md)
- [Raising a greatest age brought back what had expired](raised-age-revives-expired.md)
- [`--max-rate 10Gb` allowed 80 Gbit/s](rate-in-bits-taken-as-bytes.md)
- [A read-only token could read and forge others' near copies](read-only-token-sees-near-copies.md)
- [A Put replaced an object that clients could read](readable-object-replaced.md)
- [Read-only clients missed a quarter of their near copies](readers-miss-near-copies.md)
- [A restore crossed the link twice when another tenant wanted its share](recall-reads-twice.md)
- [One late transfer fails whole relay trees for 3 s](relay-bans-late-source.md)
- [A busy relay kept all the readers below it waiting until their timeout](relay-keeps-readers-waiting.md)
- [Removed ages of single namespaces filled the record](removed-ages-fill-record.md)
- [A removed member of a run stayed on the nodes](removed-member-not-erased.md)
- [A chart that was rendered and applied could not be upgraded](rendered-chart-could-not-upgrade.md)
- [Repair read from a slow node that it could do without](repair-stays-with-slow-source.md)
- [An address that was written three times chose another pool](repeated-address-picks-pool.md)
- [Repeating a lost raise of a greatest age freed the tenant's objects](repeated-raise-frees-objects.md)
- [A key that was put again gave its first bytes after further losses](replaced-object-returns.md)
- [The report of a run on many machines divided by zero](report-divides-by-no-time.md)
- [A restored shorter age freed held objects](restored-age-frees-held-objects.md)
- [After over half of the nodes had been drained and stopped, a death was repaired ten times as late](scale-down-delays-repair.md)
- [The chart's drain never began under two of the autoscalers that it named](scale-down-never-drained.md)
- [A machine that scaled down during a roll made it fail](scale-down-stopped-roll.md)
- [`kvtarn.serve` answered "timeout" for ever to nine namespaces in turn](serve-never-warmed-nine.md)
- [`/prefetch` took 0.8 s of its 0.5](serve-prefetch-was-late.md)
- [`kvtarn.serve` failed every namespace after the 35th, under a limit of 1,024 files](serve-ran-out-of-descriptors.md)
- [One small request with no token took gigabytes in `kvtarn.serve`](serve-took-all-memory.md)
- [SGLang's servers that differed in a harmless setting shared nothing](sglang-harmless-separates.md)
- [SGLang left a hole if the refused save was its last, or if the pool evicted a page](sglang-next-turn-leaves-hole.md)
- [In SGLang, a short prompt waited for other requests' slow restores](sglang-short-prompts-wait.md)
- [SGLang could take old weights from its daemon under a new revision](sglang-weight-daemon.md)
- [Slow callers could shut routers out of `kvtarn.serve`](slow-callers-held-serve.md)
- [A writer on a slow link made a sound one's publish fail in the middle](slow-cowriter-cuts-prompt.md)
- [After one stall, the pool kept a slow etcd from answering](slow-etcd-never-recovers.md)
- [One reader behind a bad link timed out the other readers of a prompt](slow-reader-times-out-others.md)
- [Cleared bytes stayed under a slow restore of other keys](slow-restore-keeps-cleared.md)
- [A client went back to nodes that passed only its small packets](small-packets-fool-prober.md)
- [A skew of 2 s hid every older object for good](small-skew-hides-for-ever.md)
- [After a split of the nodes, the smaller side could store nothing](smaller-side-cannot-put.md)
- [A sole metadata server polled without rest once etcd and all its nodes were gone](sole-server-polls-without-etcd.md)
- [On vLLM 0.32, a pipeline that speculated held its saves' blocks for ever](speculating-pipeline-never-saves.md)
- [Two stalled requests made `kvtarn.serve` answer 503 to everybody](stalled-bodies-blocked-routers.md)
- [Plain reading evicted half of a tenant's objects](steady-readers-evict-quota.md)
- [Under systemd, no stop hook could read the token](stop-hooks-had-no-token.md)
- [A key on stuck nodes existed for every writer, and no reader could get it](stuck-key-exists.md)
- [Two stuck nodes passed each other's trials](stuck-pair-vouches-for-itself.md)
- [Two tests failed now and then](tests-that-counted-on-luck.md)
- [A restore of 24 bytes was refused as "overloaded"](tiny-restore-refused.md)
- [A trial waited behind its examiner's hung write](trial-waits-behind-hung-write.md)
- [Trials took all of a crawling link](trials-fill-a-crawling-link.md)
- [An entry in `trust_engine` outlived an edit that a new download undid](trust-survives-new-download.md)
- [With `trust_engine`, a restart of LMCache gave old state the edited files' name](trusted-engine-outlives-edit.md)
- [With `trust_engine`, an engine that had read an undone edit shared its state](trusted-engine-read-undone-edit.md)
- [Two fast clocks of five free every young object](two-fast-of-first-half.md)
- [Two reports of loss that had no cause](unexplained-losses.md)
- [Packed bytes that did not unpack kept their key](unpackable-object-stays.md)
- [A member whose bar was never saved gave its earlier bytes](unsaved-bar-revives-member.md)
- [The upgrade from 0.6.0 freed young objects](upgrade-frees-young-objects.md)
- [A restore with `wait` missed the later chunks of a running publish](wait-misses-unclaimed-keys.md)
- [While one unit's stop hook waited, systemd did not restart the machine's other servers](waiting-hook-blocked-restarts.md)
- [Wanted publishes with a long timeout made restores time out](wanted-publish-starves-restores.md)
- [vLLM died when the pool began to refuse its token](withdrawn-token-kills-vllm.md)
- [A layout of very many channels made calls outlast their timeout](wrong-layout-outlasts-timeout.md)
- [A wrong lead was stored, and freed every aged object](wrong-lead-is-stored.md)
- [A start under a wrong name, or with another node's folder, had the SSD erased](wrong-name-erases-ssd.md)
- [The wrong nodes counted towards half of the witnesses](wrong-nodes-count-as-witnesses.md)
