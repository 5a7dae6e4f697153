# The journal

Why kvtarn is as it is. Each file takes one problem, and gives the options that were tried, their numbers, the choice, and the
guesses that proved wrong. A file describes the code at the commits that it cites; [docs/](../docs) describes it as it is now.
The [glossary](../docs/glossary.md) explains the terms.

If you read only three, read the first of each of the first three tables.

## The protocol

| File | The question |
|---|---|
| [who-owns-space-and-leases](who-owns-space-and-leases.md) | Who decides that space may be reused, when a reader may still be fetching it? |
| [metadata-replication](metadata-replication.md) | How does the index survive a server's death, and why is it neither in etcd nor under Raft? |
| [etcd-reads](etcd-reads.md) | What can a leader with no backup prove, when etcd's reads may be stale? |
| [remove](remove.md) | How is a Remove made final, when the index cannot know every copy of the key? |
| [index-layout](index-layout.md) | How do 30 million objects fit in 100 bytes each, with no operation that walks them all? |
| [warm-restart](warm-restart.md) | How does a node's memory outlive its process, and why is it not a mapped file? |
| [operators](operators.md) | How is a pool kept from calling a loss safe when it is not, and from repairing a rack that is only restarting? |
| [launching-a-pool](launching-a-pool.md) | How is etcd brought back when none of its disks can be trusted? |
| [credentials](credentials.md) | How does each node judge a caller without asking anyone, and what does that cost? |
| [tenants](tenants.md) | How do many tenants share a pool, each seen and each bounded, when servers know only digests? |
| [partial-partitions](partial-partitions.md) | What happens when a server keeps its peers, but loses its clients or its nodes? |
| [strangers](strangers.md) | How is a peer with no credential kept from spending a server's time? |

## Speed and space

| File | The question |
|---|---|
| [one-order](one-order.md) | Which transfer gets a server's link next, and how much of it do Puts get? |
| [moving-bytes](moving-bytes.md) | What does a byte cost on ordinary sockets, and what halved it? |
| [right-of-way](right-of-way.md) | What else was running when the slowest restores were slow, and how is it kept out of their way? |
| [short-restores](short-restores.md) | Why does a restore of one chunk wait longer under load? |
| [eviction-policy](eviction-policy.md) | What is evicted, and where is a new object placed, to come near an ideal LRU? |
| [pieces](pieces.md) | How does an object outlive a node for less than a second copy, and a prompt depend on few nodes? |
| [memory-extents](memory-extents.md) | How does a node stay 95% full of objects of all sizes? |
| [ssd-tier](ssd-tier.md) | How are objects kept on SSD through power cuts and bad disks? |
| [scrubbing](scrubbing.md) | How is damage found that nobody reads, and when may the pool be called healthy? |
| [ssd-admission](ssd-admission.md) | Which objects deserve a drive's limited writes? |
| [ssd-saturation](ssd-saturation.md) | What should a node do when its disk cannot keep up? |
| [metadata-speed](metadata-speed.md) | What limits a metadata server? |
| [overload](overload.md) | What happens at three times the capacity, or with 900 writers of one key? |
| [slow-nodes](slow-nodes.md) | What does one bad link do to every restore, and who can notice it? |
| [busy-is-not-dead](busy-is-not-dead.md) | Why was a server on a full link taken for dead, and what stops that without slowing a failover? |
| [fan-out](fan-out.md) | How do 900 readers get one prompt? |
| [wide-fan-out](wide-fan-out.md) | What fails on 200 servers that works on eight, and how is fan-out planned now? |
| [slow-links](slow-links.md) | Why did one read starve on a slow link, and how is its order kept? |
| [scaling](scaling.md) | Do waits grow with the pool? |
| [real-machines](real-machines.md) | What did real machines show that one could not, and was the yardstick sound? |
| [measuring-the-wait](measuring-the-wait.md) | How is a restore timed, and a peer driven, fairly? |

## Knowing that it is right

| File | The question |
|---|---|
| [bugs](bugs.md) | Which bugs were found, by which layer of tests, and which layers missed them? |
| [model-checking](model-checking.md) | What did modelling the protocol change in it? |
| [simulator](simulator.md) | What does the simulator check, and would it notice a bug? |
| [cost-of-fixes-0.3](cost-of-fixes-0.3.md) | What did this release's fixes cost on the main job? |
| [last-runs-0.3](last-runs-0.3.md) | What did the sanitizers and the engines' tests show for this release? |
| [promises-check-0.3](promises-check-0.3.md) | Which of [the 113 frozen promises](promises-list.md) does this release keep, by an outside check? |
| [limits](limits.md) | Which of the limits that were written down after a failing run are allowed? |
| [promises-check](promises-check.md) | Do real pools keep each promise under faults? Are the tests that were changed still strict? |
| [promises-check-0.1](promises-check-0.1.md) | The same for release 0.1, whose runs on real machines did not pass. |
| [fuzzing](fuzzing.md) | Can any input crash a process? |

## Using it

| File | The question |
|---|---|
| [flaky-tests](flaky-tests.md) | Which tests failed by chance, and why? |
| [engine-adapters](engine-adapters.md) | How do Python, vLLM, SGLang and LMCache use it safely? |
| [engines-first-token](engines-first-token.md) | How does state get from the pool into a GPU's blocks without holding the engine up, and when is it better recomputed? |
| [watching-a-pool](watching-a-pool.md) | How are metrics served without disturbing the pool? |
| [packaging](packaging.md) | How does one wheel fit every engine's Python, and keep out of the way of its libraries? |
| [upgrades](upgrades.md) | How do two releases share a pool, and how are 1,800 nodes restarted within an hour? |
| [names](names.md) | Which words and folders did a newcomer stumble on, and what are they called now? |
| [new-user](new-user.md) | What went wrong for someone who followed the guides on a bare machine? |

## Bugs, one by one

Those that were fixed for release 0.3.0, and a few that are open. Earlier ones are in [bugs](bugs.md).

- [`kvtarn add` returned before the server had joined](bug-add-returns-early.md)
- [Adding a drive erased part of the first](bug-added-drive-drops-replicas.md)
- [No alert fired with every node gone](bug-alerts-silent.md)
- [One reader's overlapping buffers made the pool drop objects for everybody](bug-alias.md)
- [An exception from a signal's handler could leave coroutines waiting for ever](bug-async-wake-interrupted.md)
- [A test's attack began only by chance](bug-attack-never-began.md)
- [Many large calls at once ended long after their timeout](bug-big-batches-end-late.md)
- [A publish of 16,384 keys collapsed under its own claims](bug-big-publish-lapses.md)
- [A transfer that ended just after a cancel overflowed the time left](bug-cancel-overflows-deadline.md)
- [Any local user could test guesses against the catalogue](bug-catalogue-gives-prompts.md)
- [One bad page lost the rest of the catalogue](bug-catalogue-page-loses-rest.md)
- [The chart's roll took a failed call to Kubernetes for "no such pods"](bug-chart-api-error.md)
- [The fault suite's checker excused too much](bug-checkers-excuse-too-much.md)
- [A forked child's client could move to another pool](bug-child-changes-pool.md)
- [A token that made up tenants held all the claims of a shard](bug-claim-hog-tenants.md)
- [One tenant held all the claims of a shard](bug-claim-hog.md)
- [A Clear that was confirmed after etcd had lost writes was undone by the recovery](bug-clear-while-etcd-behind.md)
- [A client moved to another pool that had taken one of its addresses](bug-client-changes-pool.md)
- [A client's threads passed over the program's own new-handler](bug-client-ignores-new-handler.md)
- [A client with no descriptor to spare aborted its process](bug-client-no-descriptors.md)
- [A Get of an object that did not fit in memory aborted the process](bug-client-no-memory.md)
- [A client that could start only some of its threads hung](bug-client-no-threads.md)
- [A client's own threads aborted a process that had no memory left](bug-client-thread-no-memory.md)
- [A fix for quotas cost honest tenants their objects, and was undone](bug-crowded-name-loses-objects.md)
- [An interrupted call went on using its buffers](bug-ctrl-c-call-lives-on.md)
- [A node that started with a dead drive had most of the pool evicted](bug-dead-drive-empties-pool.md)
- [A pipeline of eight stages hung on long prompts](bug-deep-pipeline-hangs.md)
- [A claim in doubt told of another tenant's namespaces](bug-doubt-tells-of-others.md)
- [A node that restarted in mid-drain was called empty](bug-drain-after-crash.md)
- [A drained node took Puts again after a restart](bug-drain-forgotten.md)
- [A piece of a lost object kept a drain from ending](bug-drain-fragment.md)
- [A copy of a hot chunk kept a drain from ending](bug-drain-hot-copy.md)
- [A drain evicted objects beside an empty node](bug-drain-ignores-room.md)
- [Retiring a node that was gone emptied the one that had its address](bug-drain-wrong-node.md)
- [A node that had been drained and stopped made the next roll evict a full pool](bug-drained-ends-wait.md)
- [A drive that changed nodes put two pieces on one](bug-drive-changes-node.md)
- [An etcd at its quota was taken for a healthy one](bug-etcd-full.md)
- [A failover that a full etcd refused left its shards down](bug-etcd-full-at-swap.md)
- [The metadata servers did not trust etcd's new authority](bug-etcd-new-authority.md)
- [An older etcd disk had the nodes free every newer object](bug-etcd-rollback.md)
- [A program that exited just after making a client could crash](bug-exit-after-new-client.md)
- [Python crashed at exit while a daemon thread handed tensors to a call](bug-exit-while-borrowing.md)
- [A C++ program with a client in a global crashed at exit](bug-exit-with-global-client.md)
- [Under torchrun, the ranks fell out of step](bug-external-launcher.md)
- [When one stage failed a step, the next saved nonsense](bug-failed-stage-is-saved.md)
- [A step that failed was saved all the same](bug-failed-step-is-saved.md)
- [A fast clock spoils etcd's recovery, and can undo a Clear (open only before the recovery)](bug-fast-clock-undoes-clear.md)
- [After a rollback, a recovery of etcd freed every object stored since a Clear](bug-rollback-then-recover.md)
- [A forked child could hang on a lock of OpenSSL's](bug-fork-child-hangs.md)
- [A forked child could take its parent's wake-up](bug-fork-shares-completions.md)
- [A file that hung could hold up a fork, or a child's first call](bug-fork-waits-for-hung-file.md)
- [A child that was forked while its parent's client logged hung for ever](bug-fork-while-client-logs.md)
- [An object was lost although every node returned intact](bug-fragments-evicted.md)
- [A repeated FREE could leave a node with only an unconfirmed copy](bug-free-overtakes-publish.md)
- [One full file system stopped every Remove of a shard](bug-full-drive-blocks-removes.md)
- [A full file system failed its SSD at the first start after an upgrade](bug-full-drive-fails-upgrade.md)
- [A node with a full SSD never joined again](bug-full-ssd-never-attaches.md)
- [The gate said yes just after another node had failed](bug-gate-at-once.md)
- [One bad sector in free space kept the gate at no](bug-gate-bad-sector.md)
- [The gate said yes beside a drive that had failed, took no writes, or hung while empty](bug-gate-failed-ssd.md)
- [The gate said yes while another node's SSD hung](bug-gate-hung-ssd.md)
- [The gate let the only metadata server that the nodes could reach restart](bug-gate-last-way-in.md)
- [The gate took nodes of release 0.2.0 at their word](bug-gate-old-nodes.md)
- [A question to the gate, during a passing error, cost the drives](bug-gate-question-breaks-ssd.md)
- [The restart gate said yes too early](bug-gate-retire-dead.md)
- [Two askers were both told yes for different racks](bug-gate-two-askers.md)
- [`GetAsync` aborted the process if `allocate` threw an exception of its own kind](bug-get-allocate-throws.md)
- [A node that was given up loses its objects to Removes of other keys (open)](bug-given-up-node-loses.md)
- [A tenant could test guesses at another's prompt](bug-guess-anothers-prompt.md)
- [A tenant could test guesses at a prompt that was being read](bug-guess-by-demand.md)
- [A tenant could count others' reads by what a shard forgot](bug-guess-by-forgetting.md)
- [A node whose drain had only begun was taken for empty, and removed objects came back](bug-half-drained-counts-as-empty.md)
- [A graceful handover could make a Put end as `unknown`](bug-handover-unknown.md)
- [The pool was called healthy before a leader had heard a node that was back](bug-healthy-before-leader-hears.md)
- [Most of 900 readers of one prompt failed](bug-hot-prompt.md)
- [A node with a hung SSD lost its memory at a restart](bug-hung-ssd-never-stops.md)
- [An idle client lost the pool when its metadata servers were replaced](bug-idle-client-stranded.md)
- [After an upgrade, a stopped node's memory was never given back](bug-image-outlives-upgrade.md)
- [A drive's read error was reported as "corrupt"](bug-io-error-called-corrupt.md)
- [The chart's example engine could read and forge a node's memory image](bug-kept-memory.md)
- [A Clear's leap hid a rollback of etcd from a paused server](bug-leap-hides-rollback.md)
- [A restart of the metadata servers forgot a reserved yes](bug-leave-forgotten.md)
- [A node with thousands of reads waiting delivered next to nothing](bug-line-quadratic.md)
- [One write to the link files stopped a machine's transfers for minutes](bug-link-file.md)
- [Behind LMCache, the adapter believed what it was told of the engine](bug-lmcache-believes-engine.md)
- [Behind LMCache, a pause of its server put another request's state into the pool](bug-lmcache-copies-late.md)
- [Behind LMCache, an engine that died in mid-store left unwritten memory in the pool](bug-lmcache-dead-engine.md)
- [Behind LMCache, a load that failed made other requests answer wrongly](bug-lmcache-failed-load.md)
- [Behind LMCache, a step that failed was saved](bug-lmcache-failed-step.md)
- [Behind LMCache, a client that hung up in mid-load killed vLLM](bug-lmcache-hang-up.md)
- [Behind LMCache, a request got a LoRA adapter's state](bug-lmcache-lora.md)
- [Behind LMCache, an empty block was saved as a recurrent state](bug-lmcache-null-state.md)
- [Behind LMCache, a prefix LM got another question's state](bug-lmcache-prefix-lm.md)
- [A restart of LMCache's server hung vLLM](bug-lmcache-restart.md)
- [LMCache servers that pack state differently read each other's bytes](bug-lmcache-serde.md)
- [Behind LMCache, a sliding window's empty blocks were saved as a prompt's head](bug-lmcache-stores-null-block.md)
- [Behind LMCache, a half-computed chunk was saved for the whole fleet](bug-lmcache-stores-too-soon.md)
- [Behind LMCache, a recurrent state from inside a block was saved as that of its end](bug-lmcache-state-mid-block.md)
- [Behind LMCache, a model with only recurrent layers saved empty states](bug-lmcache-only-recurrent.md)
- [Behind LMCache and inside MultiConnector, a failed load failed its request](bug-lmcache-multi-connector.md)
- [A lookup that died with LMCache's server held its request for five minutes](bug-lmcache-lookup-lost.md)
- [A false recurrent state in vLLM's own cache spread to the pool](bug-vllm-caches-false-state.md)
- [A local pool whose token file had gone was started open](bug-lost-token-file-opens-pool.md)
- [The audit of `kvtarn bench meta` could hide a loss, or report a false one](bug-meta-audit.md)
- [After a power cut, a repair evicted objects that were wholly on SSD](bug-power-cut-evicts.md)
- [Reading alone still evicted, if the write budget began full](bug-reading-evicts-after-restart.md)
- [Two tests asked for `/readyz` too soon](bug-readyz-after-up.md)
- [After thousands of Removes a rebuild was slow, and on a busy etcd did not end](bug-rebuild-cannot-read-bars.md)
- [A Remove could free a replica that was under a lease](bug-remove-frees-leased-demotion.md)
- [Repairs and drains stopped at seven eighths of a node](bug-repair-stops-short.md)
- [Every metadata server could be retired at once](bug-retire-every-server.md)
- [Metadata servers that had all restarted missed no node](bug-status-forgets-nodes.md)
- [A quick restart of all the metadata servers forgot that a rack was restarting](bug-metas-forget-restart.md)
- [A node with a metadata server's name could not restart while another such server was down](bug-namesake-node-meta-down.md)
- [An array of Python objects was taken for plain memory](bug-object-array-buffer.md)
- [vLLM's own flags for LMCache silently took the guard away](bug-offloading-flags-drop-guard.md)
- [A server of one rank shared nothing with one of two](bug-one-rank-to-two.md)
- [The node that had the name of a pool's only metadata server could not be rolled](bug-only-meta-shares-name.md)
- [A node's overhead at times passes its bound (open)](bug-overhead-at-its-limit.md)
- [After a pause, a client said "overloaded" in an idle pool](bug-overloaded-after-pause.md)
- [A pause failed while a loaded request waited for room in a step](bug-pause-after-load.md)
- [vLLM could not pause while a hit was being loaded](bug-pause-during-load.md)
- [vLLM could not reset its running requests while a hit was being loaded](bug-reset-during-load.md)
- [A replica that had failed a step went on to the next](bug-failed-replica-goes-on.md)
- [Some accepted models, and SGLang's server, had never been run](bug-accepted-never-run.md)
- [`kvtarn up` trusted a pool.json that another user had planted](bug-planted-pool-file.md)
- [Nodes with several drives were starved, so the fault suite's pools barely filled](bug-pool-does-not-fill.md)
- [A user who bound a server's port could take over its callers' logins](bug-port-squatter.md)
- [A server that scheduled by priority saved state that it had never computed](bug-priority-poisons-pool.md)
- [One tenant could hold every inbound turn of a link](bug-put-turn-starve.md)
- [A Put that was confirmed while etcd was behind lost to an earlier object](bug-put-while-etcd-behind.md)
- [In a nearly full pool, a tenant could aim its whole quota at one node](bug-quota-aimed-full.md)
- [A tenant with a quota could evict another's objects](bug-quota-evicts-others.md)
- [A tenant could take its objects out of its quota](bug-quota-lost-names.md)
- [A quota evicts a prompt from its head](bug-quota-order.md)
- [A tenant could evict others' objects by removing what it kept leased or pinned](bug-quota-removed.md)
- [One rack's loss took up to 35% of a healthy pool's objects](bug-rack-exposure.md)
- [A token that may only read killed the engine](bug-read-only-token-kills-engine.md)
- [A read-only token took a metadata server's memory](bug-reader-takes-memory.md)
- [With the write budget spent, reading alone evicted saved objects](bug-reading-evicts-on-tight-budget.md)
- [Reading a full pool with SSDs evicted up to 15% of it](bug-reading-evicts.md)
- [A node with no metadata server stayed ready](bug-readyz-stale.md)
- [A recovery brings back a smaller quota, which evicts at once](bug-recovery-restores-small-quota.md)
- [A rebuild ended while its leader was paused](bug-rebuild-cut-short.md)
- [A node in a restart loop kept a rebuild open](bug-rebuild-endless.md)
- [A server that reloaded its weights kept using the pool](bug-reload-weights.md)
- [Removed objects came back with an absent node](bug-removed-returns.md)
- [Removed objects came back after a rebuild or from a failed SSD, and a dead node blocked Removes](bug-removed-returns-for-good.md)
- [Removes of other keys freed objects whose nodes came back](bug-removes-destroy-returning.md)
- [A node that could reach no other drew every repair](bug-repair-cut-off.md)
- [Repairs into one small node evicted most of a pool that had room](bug-repair-evicts-beside-room.md)
- [A repair or a drain evicted a fifth of an idle pool](bug-repair-outruns-budget.md)
- [A drain or a repair evicted from an idle pool whose drives lagged (open with Puts)](bug-slow-flush-drain-evicts.md)
- [A copy of another node's SSD leaves space taken (open)](bug-cloned-drive-leaks.md)
- [A recovery of etcd resumes a cancelled drain (open)](bug-recovery-resumes-drain.md)
- [A node's retirement can be missed (open)](bug-retirement-missed.md)
- [Repair made no progress while Puts were refused](bug-repair-overload.md)
- [Restarts used up the room for the catalogue](bug-restarts-fill-disk.md)
- [`up` waited for a server that had exited, and `retire` believed an empty map](bug-retire-interrupted.md)
- [A dead node could not be retired while a metadata server had its name](bug-retire-namesake-node.md)
- [`kvtarn retire --dead` could refuse a metadata server that had just died](bug-retire-too-soon.md)
- [A retired node came back in a roll, and made it evict a full pool](bug-retired-node-returns.md)
- [A restore that outlasted two steps of a roll failed](bug-restore-spans-two-restarts.md)
- [The pool's token could outlive its replacement](bug-revoked-pool-token-holds-on.md)
- [A revoked token stayed in force](bug-revoked-token-holds-on.md)
- [A roll of a full pool evicted 1.8% of it](bug-roll-evicts.md)
- [Each try of a roll took down one more node that had no rack label](bug-roll-retried-unlabelled.md)
- [Each try of a roll took down another rack](bug-roll-retried.md)
- [A node's name could run a command on the operator's machine](bug-roll-runs-node-name.md)
- [A roll took a metadata server for the node of the same name](bug-roll-shared-name.md)
- [Damage on one node's SSD evicted whole objects](bug-rot-evicts-object.md)
- [Keys that shared a hash froze every node](bug-same-hash-freezes-nodes.md)
- [One digest in many namespaces stalled the metadata servers](bug-same-hash-stalls-metadata.md)
- [An engine in its caller's process could not sleep after a save](bug-sleep-after-save.md)
- [On a slow link, one read could get a twentieth of an even share, and time out](bug-slow-link-starves.md)
- [A slow rolling restart cost a full pool nearly half of its objects](bug-slow-roll.md)
- [A wrong exit status, and a URL taken for an address](bug-small-refusals.md)
- [A pool with one metadata server stops when etcd loses its quorum (open)](bug-sole-server-needs-etcd.md)
- [A batch that was split into frames lost fields, or became malformed](bug-split-frames.md)
- [A login could still be passed on within one machine](bug-squatter-one-machine.md)
- [A reader that took no answers held all of an SSD's buffers](bug-ssd-buffer-hog-unread.md)
- [An unfinished request held an SSD's buffer for ever](bug-ssd-buffer-hog.md)
- [One flush without space left an SSD full until a restart](bug-ssd-full-for-good.md)
- [Readers in line for an SSD gave up](bug-ssd-line-taken-for-death.md)
- [Readers of one SSD blocked each other](bug-ssd-readers-deadlock.md)
- [Metadata servers grew without end while shards were stalled](bug-stall-memory.md)
- [Metadata servers that fell behind did not recover](bug-metadata-overload.md)
- [Each Clear stays in etcd's memory (open)](bug-etcd-growth.md)
- [An idle client called every restore "overloaded" for ten seconds](bug-stalled-peers-measured.md)
- [A server gave up on an etcd member that had just started](bug-start-after-power-cut.md)
- [A metadata server that started without a quorum gave up](bug-start-without-quorum.md)
- [A stop hook gave up while etcd was down, and so stopped the pool](bug-stop-hook-gives-up.md)
- [A stop hook took a silent server for the end of the pool](bug-stop-hook-after-blip.md)
- [A metadata server that missed a rack's stop repaired it](bug-stop-unheard.md)
- [One failing node made every miss "unavailable"](bug-straggler-hides-misses.md)
- [In a surge, links carry restores that do not end (open)](bug-surge-wasted.md)
- [A crowd at times has a healthy node marked as slow (one cause mended)](bug-crowd-marks-healthy-node.md)
- [A tenant's false complaints kept the restart gate at no](bug-tenant-holds-gate.md)
- [One tenant could spend the whole of an SSD's write budget](bug-tenant-spends-budget.md)
- [A token file that hung kept every call from ending](bug-token-file-blocks-calls.md)
- [Two tenants that lie about due times stop a third tenant's restores](bug-turn-liars.md)
- [Several tokens together could sit on all of a node's turns, or on all of an SSD's places](bug-turn-starve-many.md)
- [One tenant with two tokens could stop another's restores](bug-turn-starve-one-tenant.md)
- [A reading token could stop its tenant's owner while another tenant kept the link busy](bug-turn-starve-owner-busy.md)
- [A token that may only read could still stop its own tenant's restores](bug-turn-starve-owner.md)
- [One token for two tenants could hold every turn of a link](bug-turn-starve-wide-token.md)
- [A read-only token stopped another tenant's restores](bug-turn-starve.md)
- [Two nodes of one server could leave their link idle](bug-turn-two-nodes-idle.md)
- [Two engines that were refused a seal shared state in one LMCache server](bug-unsealed-engines-share.md)
- [After many Removes, `kvtarn up` could not recover etcd from its last disk](bug-up-after-removes.md)
- [Interrupted commands left a local pool that `up` did not mend](bug-up-interrupted.md)
- [A node that was upgraded from 0.2.0 discarded all that it held](bug-upgrade-after-removes.md)
- [A leader could lack some of its shard's Removes, or wait for etcd without need](bug-bars-half-read.md)
- [A drained node with a failed SSD made the next restart evict a full pool](bug-drained-bad-ssd-ends-wait.md)
- [A failover just after an upgrade let a drive of 0.2.0 bring removed objects back](bug-failover-retrusts-old-drive.md)
- [A drive that was out for 300 Removes lost its objects](bug-few-removes-cost-a-drive.md)
- [One node's full file system had objects evicted from a nearly empty pool](bug-full-drive-empties-pool.md)
- [Honest tenants that overloaded a link had every Put refused](bug-honest-puts-all-refused.md)
- [An image's `uuid` is trusted across the fleet (open)](bug-image-uuid.md)
- [A drive of release 0.2.0 that was put back brought removed objects back](bug-undated-drive.md)
- [An upgrade from 0.2.0 forgets a node that was given up (the loss is open)](bug-upgrade-forgets-down-node.md)
- [An id below a leader's own was first taken for lost history, and then overlooked](bug-own-epoch-low-id.md)
- [A late repeat of a proposal leaked its replica's space](bug-late-proposal-leaks.md)
- [A drive that hung on one key held up the Removes of others](bug-one-key-holds-batch.md)
- [A rebuild, and so a lease, has no fixed bound (open)](bug-rebuild-has-no-bound.md)
- [A node that restarted in mid-drain was taken for empty, and removed objects came back](bug-restarted-drain-counts-as-empty.md)
- [A metadata server that had been retired was reported as stuck](bug-retire-loses-its-witness.md)
- [Readers time out on their own node's copy of a hot chunk, if that node is slow (open)](bug-slow-own-relay.md)
- [One user got the answer about another's image](bug-vllm-counted-images.md)
- [An embedding server with mean pooling died at its first hit](bug-vllm-mean-pooling.md)
- [Under MultiConnector the first request killed the server](bug-vllm-multi-connector.md)
- [A model whose attention is not causal was accepted, and answered wrongly](bug-vllm-not-causal.md)
- [A retrained LoRA adapter got the old one's state](bug-vllm-retrained-adapter.md)
- [Waking vLLM 0.36 killed it](bug-wake-up.md)
- [Restarting all the nodes, seconds apart, evicted a quarter of the pool](bug-whole-restart-evicts.md)
- [Ranks with different heads were taken for copies](bug-window-heads.md)
- [A key's earlier object won over the saved one](bug-younger-freed.md)
