# The journal

Why kvtarn is as it is. Each file takes one problem, and gives the options that were tried, their numbers, the choice, and the
guesses that proved wrong. A file describes the code at the commits that it cites; [docs/](../docs) describes it as it is now.
An entry describes what has shipped, unless its opening says that it did not ship or has been replaced.
The [glossary](../docs/glossary.md) explains the terms.

If you read only three, read the first of each of the first three tables.

## The protocol

| File | The question |
|---|---|
| [who-owns-space-and-leases](who-owns-space-and-leases.md) | Who decides that space may be reused, when a reader may still be fetching it? |
| [metadata-replication](metadata-replication.md) | How does the index survive a server's death, and why is it neither in etcd nor under Raft? |
| [etcd-reads](etcd-reads.md) | What can a leader with no backup prove, when etcd's reads may be stale? |
| [remove](remove.md) | How is a Remove made final, when the index cannot know every copy of the key? |
| [keeping-every-bar](keeping-every-bar.md) | Why is every Remove kept, and what bounds that? |
| [eras-and-notebooks](eras-and-notebooks.md) | How does a pool notice that etcd has lost writes, with no clock? |
| [held-objects](held-objects.md) | What do leaders and tools do about such a loss? |
| [orders](orders.md) | Who owns the fact that a node is to be drained or retired? |
| [eviction-causes](eviction-causes.md) | What may cause an eviction? |
| [stored-formats](stored-formats.md) | What may a node erase, and how do old formats stay readable? |
| [trials](trials.md) | How is it known that a node can move payload? |
| [one-protocol](one-protocol.md) | Why does a pool speak only one protocol? |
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
| [one-window](one-window.md) | Whose bytes cross a server's link next, and how many? |
| [even-fill](even-fill.md) | Where did a busy pool's hits go? |
| [short-queues](short-queues.md) | What kept the mean wait above a perfect link's? |
| [fast-links](fast-links.md) | What kept fast links from filling? |
| [runs-in-the-index](runs-in-the-index.md), [runs-of-bytes](runs-of-bytes.md) | How do many keys share one record and one stripe, and keep their own promises? |
| [records-on-loan](records-on-loan.md) | How does a node list 30 TB of small chunks? |
| [lanes](lanes.md) | How does a metadata server decide on several threads? |
| [relays-as-sources](relays-as-sources.md) | What made a crowd's last reader late, and a half-broken node costly? |
| [shared-buffers](shared-buffers.md) | How does state that ranks share cross the link once? |
| [idle-fleets](idle-fleets.md) | What do 1,800 nodes cost when they do nothing, and when they roll? |
| [pulled-flows](pulled-flows.md) | How does one protocol move restores, Puts, relays and repairs? |
| [loops](loops.md) | Which threads move the bytes, and how near is that to the hardware's limit? |
| [calls-hand-over-jobs](calls-hand-over-jobs.md) | What is left for a call to decide, and how does the simulator run the rest? |
| [ssd-pulled-reads](ssd-pulled-reads.md) | How does a drive read ahead of readers who may stop? |
| [waiting-for-puts](waiting-for-puts.md) | Where do agents lose their hits? |
| [plans-in-answers](plans-in-answers.md) | How is fan-out kept from swamping the metadata servers? |
| [grouped-keys](grouped-keys.md) | How does a prompt come to cost few frames? |
| [whole-lookups](whole-lookups.md) | Why did an overloaded server finish no long lookup? |
| [repair-pace](repair-pace.md) | What limits the repair of a rack? |
| [engines-answers](engines-answers.md), [lookups](engines-lookups.md), [named-weights](engines-named-weights.md), [late-and-warm](engines-late-and-warm.md) | How does a fleet of vLLM servers come to compute little more than one sticky server? |
| [one-order](one-order.md) | How did transfers share a link by turns, until release 0.4? |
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
| [standard-runs](standard-runs.md) | What did each corner measure before the data path and the metadata were redesigned? |
| [measuring-the-wait](measuring-the-wait.md) | How is a restore timed, and a peer driven, fairly? |

## Knowing that it is right

| File | The question |
|---|---|
| [bugs](bugs/README.md) | Which bugs were found, by which layer of tests, and which layers missed them? |
| [model-checking](model-checking.md) | What did modelling the protocol change in it? |
| [simulator](simulator.md) | What does the simulator check, and would it notice a bug? |
| [cost-of-fixes-0.4](cost-of-fixes-0.4.md), [0.3](cost-of-fixes-0.3.md) | What did each release's fixes cost on the main job? |
| [thread-sanitizer](thread-sanitizer.md) | Which of its reports on the cluster suite are real? |
| [last-runs-0.3](last-runs-0.3.md) | What did the sanitizers and the engines' tests show for this release? |
| [promises-check-0.3](promises-check-0.3.md) | Which of [the 113 frozen promises](promises-list.md) does this release keep, by an outside check? |
| [limits](limits.md) | Which of the limits that were written down after a failing run are allowed? |
| [promises-check](promises-check.md) | Do real pools keep each promise under faults? Are the tests that were changed still strict? |
| [promises-check-0.1](promises-check-0.1.md) | The same for release 0.1, whose runs on real machines did not pass. |
| [fuzzing](fuzzing.md) | Can any input crash a process? |

## Using it

| File | The question |
|---|---|
| [test-graph](test-graph.md) | How do all the suites share one machine? |
| [flaky-tests](flaky-tests.md) | Which tests failed by chance, and why? |
| [engine-adapters](engine-adapters.md) | How do Python, vLLM, SGLang and LMCache use it safely? |
| [media-names](media-names.md) | Which images may share state? |
| [engines-first-token](engines-first-token.md) | How does state get from the pool into a GPU's blocks without holding the engine up, and when is it better recomputed? |
| [watching-a-pool](watching-a-pool.md) | How are metrics served without disturbing the pool? |
| [retention](retention.md) | How do callers probe, prefetch and keep, with no Put the worse for it? |
| [sizing-model](sizing-model.md) | How near a real pool does `kvtarn plan` come? |
| [packaging](packaging.md) | How does one wheel fit every engine's Python, and keep out of the way of its libraries? |
| [upgrades](upgrades.md) | How do two releases share a pool, and how are 1,800 nodes restarted within an hour? |
| [names](names.md) | Which words and folders did a newcomer stumble on, and what are they called now? |
| [new-user](new-user.md) | What went wrong for someone who followed the guides on a bare machine? |

## After 0.4.0

- [A crowd waits for its busiest relay](crowds-and-busy-relays.md)
- [The newest families of models](engines-families.md)
- [When a request's name is checked](engines-true-names.md)
- [The last runs for release 0.4.0](last-runs-0.4.md)
- [How an object is aged](max-age.md)
- [Keeping what is read often through a scan: modelled, and not built](outliving-a-scan.md)
- [The promises of 0.4, checked from outside](promises-at-0-4.md)
- [What paces a rebuild, and a rack's repair again](rebuild-pace.md)
- [Recovery on slow links](recovery-on-slow-links.md)
- [What release 0.3.0 changed in detail](release-0-3.md)
- [The figures of release 0.4.0](release-0-4-figures.md)
- [What the pool supplies](restores-reported.md)
- [A restore takes chunks whose Puts end while it reads](second-chance.md)
- [A sender's window covers the round trip](senders-round-trip.md)
- [What was set aside after 0.4.0](set-aside.md)
- [1,808 nodes on nineteen machines](sixteen-racks.md)
- [Naming a link that has slowed](swamped-links.md)
- [Recording what was given back to a restored etcd](debts-after-a-restore.md)
- [When a memory image is loaded, and when it is deleted](keeping-refused-memory.md)
- [Which ways for an old object to return are true limits](limits-on-removed-objects.md)
- [Tokens take turns at a metadata server](turns-for-tokens.md)
- [A restore has one implementation, and two sources of bytes](one-restore.md)
- [What was run for 0.5.0, beyond CI](checks-of-0.5.md)
- [What the fixes for 0.5.0 cost, together](cost-of-fixes-0.5.md)
- [What kvtarn promised at 9484a8c](promises-at-9484a8c.md)
- [Verdicts on the promises of 9484a8c, at commit 829d608c](verdicts-0.5.md)

## After 0.5.0

- [A benchmark of real agents](agents-benchmark.md)
- [A change needs most of the caller's addresses](changing-a-pool.md)
- [Taking a pool down is an explicit act](closing-a-pool.md)
- [A late metadata server keeps its shards](late-is-not-dead.md)
- [The other possible losses of 0.5.0](other-losses.md)
- [A Put replaces an object that cannot be read](replacing-unreadable-objects.md)
- [How far the gate believes a client](reports-at-the-gate.md)
- [1,808 nodes again](sixteen-racks-again.md)
- [Asking etcd whether it was restored, and fencing by address](slack-and-fences.md)
- [Five possible losses on slow links](slow-link-leftovers.md)
- [What the first fixes for 0.6.0 cost](cost-of-fixes-0.6.md)
- [An outside check of greatest ages and replacements](ages-and-replacements-checked.md)
- [An outside check of Removes, restores of etcd and the choice of a pool](check-of-removes-and-restores.md)
- [An independent check of restarts, hooks and resumed copies](operators-check.md)
- [A codec for bfloat16](codec.md)
- [Packed objects in the client](packed-objects.md)
- [Ranks fill the slots, and the keeper only gives them out](near-copies-in-the-client.md)
- [Near copies in the node](near-copies-in-the-node.md)
- [Lookups that wait for no turn](quick-rounds.md)
- [Behind a full uplink, a client goes by its waits](shared-uplinks.md)
- [What a drain moves first, and how a fleet shrinks and grows](drain-order.md)
- [A conversation stays in its group](conversation-in-its-group.md)
- [Erasing what was removed](erasure.md)
- [A protocol of the clients' own](clients-protocol.md)
- [An outside check of the bytes that packing and near copies deliver](outside-check-of-packing-and-near-copies.md)
- [An outside check of near copies' memory, drains and wiping](checking-a-nodes-memory-and-drives.md)
- [An outside check of quick rounds, and of admission by waits](check-of-quick-rounds-and-admission.md)
- [What packing and near copies gain for agents](fewer-bytes.md)
- [Two parities](two-parities.md)
- [Being seen by routers](routers.md)
- [Explaining one request](explaining-a-request.md)
- [SGLang: bursts of hits, and small pages](sglang-bursts-and-batches.md)
- [What the connector turned off in vLLM](engines-do-no-harm.md)
- [Where a metadata server's turns go at the full load](full-turns.md)
- [1,820 nodes in twenty-six racks](twenty-six-racks.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [Prompts that are steadily popular](steadily-popular-prompts.md)
- [Where a near hit's time goes](near-hits.md)
- [Small publishes, capped flows and scattered buffers](filling-fast-links.md)
- [The promises, checked before 0.6.0](promises-at-0-6.md)
- [An outside check of the last changes](check-of-the-last-changes.md)
- [The figures of 0.6.0](release-0-6-figures.md)
- [The last checks of 0.6.0](checks-of-0.6.md)
- [Near hits verified and unpacked on the GPU](gpu.md)
- [Erasing near copies, relays' copies and free memory](erasing-copies.md)
- [Hits that end with a block](engines-tails.md)
- [When to give a load up](engines-giving-up.md)
- [A check of erasure in memory, and of routers](check-of-erasure-and-routers.md)
- [An outside check of tails, KV events and SGLang's bursts](check-of-tails-and-bursts.md)
- [Two parities and detours, checked from outside](two-parities-checked.md)

## After 0.6.0

- [The calendar goes by a vote, and holds what it doubts](calendar-by-vote.md)
- [Checking a full pool on many machines](checking-a-full-fleet.md)
- [What the fixes after 0.6.0 cost the main job](cost-of-the-fixes.md)
- [What the engines' tester found misleading, or had no time for](engines-leads.md)
- [One policy for a failed fetch](failed-fetches.md)
- [A leader's death at the brief's size](failover-at-full-size.md)
- [Half load at full size](half-load-at-full-size.md)
- [One rule says which pool a caller means](one-rule-for-the-pool.md)
- [Readers feed readers](readers-feed-readers.md)
- [Reading evicts nothing](reading-evicts-nothing.md)
- [Room for fan-out copies in a full pool](room-for-copies.md)
- [One standing for a node](standing.md)
- [The tests run what ships](tests-run-the-defaults.md)
- [The small run](the-small-run.md)
- [A rebuild that too few nodes have witnessed](unwitnessed-rebuilds.md)
- [A verdict on each bug that the records of 0.6.0 admitted](verdicts-0.7.md)
- [Idle near copies, without a probe for each](watching-near-copies.md)
- [Writers share a prompt, and a missed publish goes among the restores](writers-share-a-prompt.md)
