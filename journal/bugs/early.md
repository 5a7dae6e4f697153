# Bugs that the tests found

Each entry says what went wrong, what was changed, which layer of tests found it, and which layers missed it. The
[glossary](../../docs/glossary.md) explains the terms. Holes that were closed before there was any code are in
[model-checking.md](../model-checking.md). Add a new entry at the end of its section.

1. [Space freed under a lease, and leases that lasted too long](#leases)
2. [Saved objects that were lost, or seemed to be](#saved-objects)
3. [Removed objects that came back, and cleared ones that stayed](#remove-and-clear)
4. [Deadlocks: a pool that stopped making progress](#deadlocks)
5. [Replication, failover and etcd](#replication-and-etcd)
6. [Overload and scale](#overload-and-scale)
7. [Storage nodes and their disks](#nodes-and-disks)
8. [Credentials](#credentials)
9. [The command line, and the Python package](#the-command-line)
10. [The engines' adapters](#engine-adapters)
11. [Faults in the tests and benchmarks themselves](#tests-and-benchmarks)

No test has ever seen a client return a wrong byte.

Those that were fixed for release 0.3.0 mostly have [a file each](README.md).

## Leases

- **Space was freed under a lease.** A key was removed while a copy of it was being written to SSD. The leader condemned that
  copy, but left its ticket live. Then a node that had been given up came back with the same object, which was adopted. So the
  copy could be published, and was leased, while the leader went on telling its node to free it. A remove now ends the ticket.
  *Found by* the simulator (`lease`, seed 41942 at d680cb7, the only one of about 600,000). *Missed by* the million seeds before
  it, the unit test of that very remove, and the model, which has no second way to condemn a replica.
- **Each new copy of a shard stretched its leases by up to 2 ms,** through rounding, and repeated failovers added that up. See
  [who-owns-space-and-leases.md](../who-owns-space-and-leases.md). *Found by* `tests/cluster/test_failover.py`, on a busy machine.
  *Missed by* the leader's unit tests, whose clock moved in whole milliseconds.

## Saved objects

- **A tenant at its quota lost objects to make room for fan-out copies that were never made.** A leader that had been replaced, and
  did not know it, planned the copies and counted them at once. Their orders waited for a round that never ended. It evicted for them,
  or its report made its heir do so. A copy now counts from when its order leaves. *Found by* the simulator (`saved`, seeds 360999 and
  371911 at 150762a, two of the first 400,000). *Missed by* the 10,000 seeds of the default suite.
- **A repair brought back an object that had been called a miss.** A second piece was lost while the first was being rebuilt, so
  lookups missed, and then the repair was published. A repair is no longer added to a fragment. *Found by* the simulator (`revived`,
  1 seed in 30,000). *Missed by* the model, which has no property about a miss that is taken back.
- **A torn disk was counted as healthy.** A node restarted on a copy of its disk that had been taken while it ran. It read the
  catalogue and no payload, so the leaders counted its damaged replicas as good, `status` said `under_replicated: 0`, and one more
  node's death lost saved objects. The node now [scrubs](../scrubbing.md) its SSD, and the pool is not called healthy meanwhile.
  *Found by* a trial by hand. *Missed by* the simulator and the fault suite, which both let a bad disk excuse every later loss
  of its replicas, and whose readers soon found the damage. Both now have torn disks, which excuse nothing once `status` is content.
- **In a rebuild, an outdated object displaced a saved one.** A node is cut off for longer than its grace period, and one of its
  keys is put again elsewhere. The node returns just as every metadata server dies. The rebuilt shard kept whichever object it
  heard of first, and freed the other. So a saved object with two sound replicas could give way to an old one with a single
  replica. A rebuild now keeps the younger. *Found by* `./dev test faults` (`winners`, `saved`). *Missed by* the simulator and the
  models, which took "first come" as the rule; the fault suite's checker knew only the promise.
- **The same could still happen across a recovery of etcd,** which scrambled the order that object ids carried. The simulator's
  check was first widened to allow this, which excused the loss of a saved object. The order was then made to survive a
  recovery, and the check is strict again. *Found by* the simulator, in 3 of 40,000 seeds.
- **A large rebuild outlasted its grace period.** At 30 M objects the inventories took 48 s. For the last 36 s, the leaders
  called saved objects missing, and would have let their keys be put again. The period is now prolonged while inventories keep
  coming. *Found by* the audit of `kvtarn bench meta --fault lose-all` at full size. *Missed by* every other layer, and by the
  same benchmark on a small pool, since small rebuilds take a moment.
- **A node could be given up one tick before its grace period ended.** Silence is counted in ticks, and the excess of the tick
  that made a node absent counted toward its grace period. The period now starts when the node becomes absent. *Found by* the
  simulator (`saved`, seeds 345832 and 659846 at 632ae3b), and only because a late heartbeat from the node's earlier life had its
  real ones ignored until then. *Missed by* the unit tests; the models have no clocks.
- **One node's bad SSD evicted healthy replicas on other nodes,** first while it was failing and then once it had failed. See
  [ssd-tier.md](../ssd-tier.md). *Found by* `tests/cluster/test_bad_disks.py`; the second case only on a loaded machine. *Missed by*
  the simulator, which accepts any eviction as a reason for a miss.
- **A restarted metadata server led before it had heard the nodes,** and for up to 250 ms called saved chunks unavailable. See
  [launching-a-pool.md](../launching-a-pool.md). *Found by* the rolling restart on real processes, on its first run. *Missed by* the
  unit tests and the models; there was no simulator yet.
- **A paused reader said `unavailable` instead of `miss`,** if its key was evicted meanwhile and the pause was long enough to
  look like a stall. *Found by* the cluster test of a paused reader, on a busy machine. *Missed by* the simulator, which accepts
  either answer.
- **The order of object ids wrapped round,** after 2,048 epochs or 134 million tickets, so a rebuild could still prefer the older
  object. An object now carries its whole epoch ([remove.md](../remove.md)). *Known from* the design, and documented. No test runs long
  enough to meet it.
- **A node was given up after 11.7 s of silence, not 13.5.** A metadata server was cut off for 4 s and called every node absent. One
  node paused just as the others were heard again, and the server went on from the silence that it had already counted. Now the
  count starts afresh when a server hears most of the nodes again. *Found by* `./dev test faults` (`replicas`, once in about 60 runs of
  a pool). *Missed by* the simulator, which measures silence at the server, and not at the node.
- **A restore with 5 s said "unavailable" after 1.7 s, with every server well.** A metadata server came back from a cut and was handed
  shards, while a client's old connection to it was still timing out. That one failure ended every call that had waited 1.2 s.
  The 1.2 s now count from the failure. *Found by* `./dev test faults` (`saved`, once in about 100 runs of a pool). *Missed by* the
  simulator, which accepts "unavailable" once there have been faults.
- **A server that had been cut off called a saved object unavailable.** Its nodes' connections recovered one by one, the last 1.6 s
  after the cut. By then it had taken over from a killed leader, and the other holder had been stopped, so reads failed for 0.3 s.
  For 3 s after it begins to hear nodes again, a server now has a reader ask again if it can reach no holder. *Found by*
  `./dev test faults`, in one pool of twelve at 420 s. *Missed by* the simulator, which lets any read fail once faults have begun.
- **In mid-upgrade, there was no way round to a metadata server of the last release.** A new caller and a new relay agreed on the new
  protocol, which the far server then refused. So while that server had lost its callers, every restore failed, and its nodes were called
  absent. The relay now offers only what it has itself agreed with that server. *Found by* `./dev test faults --last-release`, in three pools
  of four on its first run across two protocols. *Missed by* the tests of upgrades, which cut no link, and those of detours, which had one release.

## Remove and Clear

- **A confirmed Remove was undone by a node that had been present for it.** A removed replica under a lease is freed only when
  the lease ends. Its node was killed before then, and stayed away beyond its grace period, so the leader forgot that the replica
  was condemned. The node later offered it from its SSD, and it was adopted. The leader now remembers such replicas until their
  nodes return. *Found by* `./dev test faults`, in its first run. *Missed by* the unit tests, whose node came back at once, and by
  the simulator, which did not yet check that a removed key stays away.
- **A rebuild brought back a removed object, in place of its successor.** Remove a leased key, put it again, and kill every
  metadata server before the lease ends. Only the index knew that the first object was condemned, so the nodes offered both to
  the rebuilt shard. When the first won, the saved one was freed. Now the holders are told at once (`Verdict.WITHDRAWN`): they
  serve the replica until its leases end, but list it nowhere, on disk or in an inventory. *Found by* `./dev test faults`
  (`removed`, `winners`). *Missed by* the simulator, for the same reason.
- **A repeated remove deleted a later Put.** A client resends a request until it is answered. So a second copy could arrive after
  the call had returned and the key had been saved again. Leaders were made to recognise a repeat. *Found by* asking what the
  simulator's `saved` check excused, which was any remove that arrived. Once it stopped excusing repeats, 36 of 3,000 seeds
  failed. *Missed by* every layer until then.
- **Cleared replicas stayed on a node that was briefly cut off.** FREE was sent once, so the node kept the bytes until it needed
  the space. FREE is now repeated until the node confirms it, for up to 2,048 replicas of a shard at a time. *Found by*
  `./dev test faults`, whose pool with room to spare did not end empty. *Missed by* every test with a full pool, where eviction
  hides it.
- **One Put took effect twice, across a Clear.** It was published and read, but a node was slow to confirm. A Clear dropped it; the
  writer's repeated publish was rejected; and it started over, so the same bytes were back. A Remove was open to the same. Ending
  every such Put as "unknown" would have failed each one in flight at a failover, so a retry now names the ticket in doubt, and is
  refused only if a Remove, a Clear or a rebuild has come since. *Found by* `faults` with twice the usual faults (`cleared`, once in
  about 30 runs of a pool). *Missed by* the simulator and the models, which followed objects and not a Put's bytes. The simulator now
  does, and without the fix fails 15 of 1,500 seeds.
- **A rebuild brought back a removed object, from a replica that the index had already dropped.** A promoted object's spare left
  the index under a lease, and its node was not told. The key was removed, and every metadata server died 0.29 s later. A lost FREE
  or an unpublished demotion could do the same. Every present node now withdraws the key before a Remove is confirmed
  ([remove.md](../remove.md)). *Found by* `./dev test faults` (`removed`), once, in CI. *Missed by* a million seeds, whose check
  excused whatever came back after a rebuild, and by the models, which had no Remove.
- **A repeated remove could still delete a later Put, at the next leader.** A Remove now names a cutoff, and spares what was
  claimed after it. *Known* since the first fix, and documented. *Missed by* the simulator, which excused a repeat in a new epoch.
- **An evicted replica stayed on a node that had been cut off, and outlived a Clear.** Its FREE was sent once, to a node known to be
  absent. It could not be read, but kept its space until its node next evicted. The leader now repeats such a FREE. It also
  remembers a shard's last 256 for 3 s, and repeats them if their node turns out to have been away; a failover forgets those.
  *Found by* `faults` (`liveness`), when a cut ended just before the load did.
  *Missed by* the usual runs, whose load soon turns the pool over.
- **A Remove was confirmed without a running node.** The node's SSD had failed, so it had a new incarnation. A heartbeat of the
  old one, five seconds late, reached a server that had just restarted. Incarnations have no order, so the server believed it, ignored
  the true heartbeats, and called the node absent. No read returned the key, but a rebuild could have. A server now goes back to the
  incarnation that it was ignoring once the other has been silent for 0.75 s, well before the node would be absent.
  *Found by* the simulator, in one seed of a million (955304600836 at 0aaf163), and only because it excuses the same
  thing after a restart but did not know that a failed SSD also begins an incarnation.
- **A FREE could still be lost for good:** with its leader, or on a node that was never missed. Every FREE that its node did not ask
  for is now repeated until it is confirmed ([who-owns-space-and-leases.md](../who-owns-space-and-leases.md)). *Known* since the
  last fix; a check that the pool ends empty showed it in 37 of 10,000 seeds. *Missed by* the simulator's own check, which empties a
  node by eviction.
- **A dead node could make a shard forget its Removes.** The tombstones of a node that never came back stayed for ever, whatever had
  condemned them, and filled the 4,096 places that also bar removed replicas on absent nodes. Another node could then return with
  a removed key. Only a Remove's tombstone now outlasts its node. *Found by* reading the code. *Missed by* the simulator and `faults`,
  whose pools are too small.
- **A damaged replica came back, after its key had been removed.** A reader's complaint dropped it, its node froze before it was told,
  and the key was put again and removed. Since 07193fa only a Remove's tombstones outlived their node, so this one was forgotten, and
  adopted when the node returned. Promise 11 excuses an absent node, and the checksum would have stopped the bytes; but the leader
  had known better. A damaged replica's tombstone now stays too. *Found by* one simulated seed in a million, 731782933294 at 1ad15e4.
  *Missed by* the fault runs, whose rot the node finds for itself.
- **A confirmed Clear could act a second time, and erase Puts that were stored after it.** The record in etcd remembered the ids of
  a namespace's last four Clears, so a request that was held up for five cleared it again. One that had timed out could also take
  Puts that began long afterwards. A Clear now fixes a cutoff first, as a Remove does ([remove.md](../remove.md#clear)), and the
  scenarios in `clear_test.cc` fail on the old logic. *Known*, and documented as a limit. *Missed by* the simulator, which excused
  any object of an old generation without asking which call had ended it, and by `faults`, which let an unconfirmed Clear take anything.

## Deadlocks

- **A lost piece found no node to be rebuilt on.** Drains that had been called off had left two pieces on two nodes each, and a node holds
  only one piece of an object. The same kept a piece from moving to a rack of its own. *Found by* the simulator (`liveness`,
  about 1 seed in 10,000). It took three fixes. Letting a piece share a rack with a duplicate failed within 4,000 seeds. Dropping the
  duplicate first (ebfa6e6) lost an object in 1 seed of a million (`saved`): the other holder had just died too. A rebuilt piece now
  takes the duplicate's place in one step. Only an object that has all its pieces gives up a duplicate beforehand.
- **Demotions waited for each other for ever.** A demotion waits for SSD space. The SSD's coldest replica cannot be evicted
  while its object is being demoted on another node, or promoted on this one. And that copy waits for the first. Each ticket
  lapsed and was issued again at once, so the nodes took no more Puts. Now a replica whose demotion found no space is evicted
  instead. *Found by* the simulator (`liveness`, 2 of its first 5,000 seeds with SSDs, both with room for one object). *Missed by*
  the unit tests; the models have no tiers.
- **Two repairs waited for each other for ever.** Each needed the memory that the other's source held, and a source could not be
  evicted. Now a repair protects its source for only half a claim term. A repair that has started by then holds a pin instead.
  *Found by* the simulator (`liveness`, 1 of 30,000 seeds). *Missed by* the unit and cluster tests, and by 300,000 earlier seeds,
  in which reads and Puts came before the check and could break the tie.
- **A writer could trip over its own dead tickets for ever.** With room for one object on each node, an attempt sealed one
  replica, and found the other node still holding the last attempt's. That node would ask about the old replica's fate, but later
  than a writer is willing to wait. Production's durations ruled this out by luck. A node now asks within half a claim term,
  whatever the durations are. *Found by* the simulator (`liveness`, seeds 369723 and 529846 at d680cb7). No other layer varies the
  durations.
- **A node was left out of placement for good.** Placement divided zero by zero when the only node that reported an eviction age
  was taking no replicas just then. With random placement that had spoiled one draw. But a turn is remembered, so the node never
  came up again, and a pool that needed every node refused all Puts. *Found by* the simulator (`liveness`, 2 seeds in 3,000),
  before the change was committed. *Missed by* the unit and cluster tests.

## Replication and etcd

- **A server that had lost its direct way to every node called a healthy holder unavailable.** Three nodes of five found a detour in time.
  Two took over a second, and were called absent for 0.1 and 0.3 s. A lookup waited for such nodes only if most had been absent. It now
  also waits, for up to 3 s, after any node arrives by a new detour. Why those two were slow is not known; the machine was very busy.
  *Found by* the fault suite (`--slow-links`, seed 682201436). *Missed by* the simulator, in which a detour never took that long.
- **A leader crashed by inviting its own backup.** One plan removed a backup and recruited the same server. When that swap lost,
  the server was listed as a follower twice, once at a position that had left the log (cee1dba). *Found by* the replication
  tests' random faults, beyond their first 60 seeds. *Missed by* their scripted cases.
- **Balancing stopped for good.** A learner that was no longer needed by the time it was ready was neither listed nor let go, and
  blocked its leader's handovers (02d51e8). *Found by* the same random faults, in a campaign of 3,600 seeds. *Missed by* the
  scripted cases; the models check only safety.
- **Recovery from one etcd disk left the members holding different values,** so epochs were reused and clients hung on some
  shards. See [launching-a-pool.md](../launching-a-pool.md). *Found by* `tests/cluster/test_etcd.py`, on its second run. No other
  layer runs a real etcd.
- **A metadata server stopped because one read of etcd was old.** On a machine that its host was starving, a read gave version 74
  of the pool's record after 75, with no member restarted, and the server stopped as R12 says. etcd has a known bug that fits, its
  issue 20418: a paused member can serve a stale read. That is inferred, not reproduced. A leader with no backup relied on such
  reads in its rounds (R9), so it could also have answered after being replaced. Since b6ddf17 both of those reads go through
  etcd's log, or need not: see [etcd-reads.md](../etcd-reads.md). *Found by* 1,800 real nodes on 128 machines. *Missed by* the
  simulator and the models, whose etcd was linearizable.
- **A record in which an epoch had a second leader crashed the first,** which invited itself as a backup. Such a record is now
  refused. *Found by* the fuzzer of replication, after a minute. No other layer tells lies between metadata servers.
- **Some shards still had one copy 9 s after a partition, while others had three.** Their server was then killed, which forced a
  rebuild. A leader copies two shards at a time, and each pair took 0.2 to 0.4 s on a starved machine. It went in the shards'
  order, and handed over leadership in between. Now a leader with a lone copy makes no third copies and no handovers for balance.
  *Found by* `faults` (`saved`) at a load average of 150. *Missed by* the replication tests, which looked only at the end state.
- **Copying 64 shards took 32 calls to etcd, one after another.** That fits the 9 s above, though that run's etcd was not timed. A
  leader chose the next two shards only when it planned a swap, and so not while a call was under way; and a leader with no backup
  is always reading etcd. It now invites every missing copy at once, sends the snapshots two at a time, and lists whichever are
  ready in each swap. It also hands over no shard that lacks a copy. In the replication tests, with 150 ms to a call, every shard
  had two copies after 0.61 s and not 5.3 s, and three after 0.92 s and not 8.8 s. *Found by* reading the code. *Missed by* those
  tests, whose etcd took 2 ms.
- **An idle pool told restores that it was overloaded.** A leader whose round has been open for 1.2 s sheds requests. One that had
  been cut off and replaced did so in the 0.2 s between hearing clients again and hearing of its heir. That is inferred from the
  times: two clients were shed just then, and neither call can have been held back by its own backlog, the first suspect. A stuck
  leader now sends clients to the map for 1.2 s before it sheds them, and a client ignores a former leader's shedding. *Found by*
  `faults` (`saved`). *Missed by* the simulator and the unit tests.
- **With etcd and a metadata server both down, the pool said that it was serving, and blamed overload.** Each leader needs every
  backup for a round, and only etcd can drop one, so nothing was answered. But `status` counted a shard as served if anybody led it, and
  a stuck leader turned clients away as `overloaded`. Leaders now report such shards as stalled, to both. The guide had also said that
  the metadata servers may share etcd's machines, which makes this the result of losing two machines. *Found by* stopping two such
  machines. *Missed by* the fault suite, which rightly excuses the outage and does not read `status` during it.
- **A metadata server that had lost its clients or nodes, but not its peers, kept its shards,** and no whole prompt restored until
  the cut healed. Callers now go [through another server](../partial-partitions.md). *Found by* an attack from outside. *Missed by* the
  simulator, which asked for progress only after every cut had healed, and by the fault suite, which excused a caller that had lost a
  link. Both now have lasting partial partitions that excuse nothing.
- **A client that heard no metadata server waited anew in every call,** and **closing one waited for a silent name server.**
  *Found* and *missed* likewise; `tests/faults/test_partitions.py` has both.
- **With one rack cut from the others, but not from the metadata servers, 28% of healthy clients' Puts were refused,** and `status`
  showed nothing. A client forgot a silent node after 1.5 s, and each attempt found out about only one node of the rack.
  It now [remembers, probes and reports](../partial-partitions.md#a-rack-that-clients-cannot-reach). *Found by* an attack from outside.
  *Missed by* the simulator, which asked for progress only after healing, and by the fault suite, which had no such fault.
- **`kvtarn status` reported a rebuild whenever a node restarted,** because one flag stood for that and for a pending inventory.

## Overload and scale

- **Seven defects in the first version of planned fan-out,** none of them released. *Found by* a reviewer with hostile clients and real pools. *Missed by* the unit tests and the simulator, which has no limit on connections
  and whose runs are shorter than a plan. `relay_test.cc`, `leader_fan_out_test.cc` and `test_fan_out.py` now cover all but the third, for which only the term is tested.
  1. Fetches at every level shared one line for a node's connections. A read-only tenant could fill them all with fetches that waited for each other, for good, and repair stopped too. Each level
     now has its own, and a fetch that nobody waits for is given up.
  2. A plan lapsed at its node after a minute, while its leader went on handing it out. It is now sent again.
  3. A quota was charged for a plan for 3 s, but the plan could be used for 60. A tenant had four times its quota in copies.
  4. A relay never left a holder that trickled, and its readers trusted its word that it was waiting.
  5. One tenant's slow fetch held up another's readers on that server.
  6. Lookups that named a failed relay could use up a server's rosters, and so deny a real crowd its trees.
  7. Pages that were lent to a reader pinned the room that its next piece needed, so a prompt larger than the room stalled a second at a time.
- **With one of two holders paused, a brief pause of the other stalled a restore for 1.5 s.** The healthy node became suspect, and
  the client would not leave the hung one for a suspect. When all sources are late they are now tried in turn, and one that delivers
  gets the rest. With a pause of 60 ms, eight real restores took 71 to 91 ms; at 371d929, six of eight took 1.54 s. *Found by* a trial
  by hand. *Missed by* the simulator and the fault suite, which judge answers and not their times. `restore_call_test.cc` now holds it to
  250 ms in virtual time, and found that the first cure still took 840 ms: each range that moved back doubled the wait of the next.
- **A client could shed every read for ever.** One very low measurement of its link made each restore look hopeless, and shed restores
  measure nothing. Only a recent measurement now sheds. *Found by* the simulator (`liveness`, seed 114608 at 941b9b5).
- **Readers stayed on a relay that trickled until their deadline,** though a healthy replica was there. They now leave one whose pace
  would leave no time for another. *Found by* the fault suite, with one node's link capped.
- **A node cancelled Puts whose writers were only waiting for a turn on their own link.** A step that a node has asked for now waits
  half a second at most. *Found by* a replay on 100 machines, in which it happened 1,359 times.
- **Readers of swamped nodes all left for the parity, again and again.** Each late piece gave up its place in line, though the parity can
  stand in for only one. The backoff looked at the parity's node, which was never late. Of 150 readers on capped nodes, one was
  served. A piece now stays while another is being fetched. *Found by* `test_storm.py` and `test_fan_out.py`, when pieces became the
  default. *Missed by* the simulator, whose links have no queue that a cancelled request stays in.
- **A storm of 900 writers caused false failovers,** so claims were lost and losers' bytes were sent. See
  [overload.md](../overload.md). *Found by* `kvtarn bench storm`. *Missed by* the unit tests; the simulator does not run the shell.
- **Under overload no Put finished, and their reservations evicted the cache.** See [overload.md](../overload.md). *Found by*
  `kvtarn bench replay --surge`. *Missed by* every other layer: none had a link that was full.
- **With 1,800 nodes the metadata servers collapsed at the target load.** See [metadata-speed.md](../metadata-speed.md). *Found by*
  `kvtarn bench meta`. *Missed by* every other layer: none has thousands of connections.
- **Repair began while a returning fleet was still giving its inventories,** and copied objects whose second replica was about to
  be offered. *Found by* the counters of `kvtarn bench meta`. *Missed by* the tests, to which a surplus replica is harmless.
- **Readers of swamped replicas moved between them for ever,** and finished no block. See [fan-out.md](../fan-out.md). *Found by*
  `kvtarn bench fanout` on 100 machines with fan-out off. *Missed by* the overload tests and the simulator.
- **The time left to a cancelled call overflowed,** because cancelling set its deadline to the earliest instant that there is. *Found
  by* the fuzzer of messages, under the undefined-behaviour sanitizer. *Missed by* the simulator, which is not built with it.
- **With 200 clients at three times the capacity, no call finished** ([overload.md](../overload.md)). *Found by* `kvtarn bench replay`.
  *Missed by* the cluster test, which had two clients, and the simulator, whose links have no capacity.
- **A node whose link was swamped was called absent,** and new readers were turned away. It is now [rare](../busy-is-not-dead.md). *Found by*
  `kvtarn bench fanout` on real links with fan-out off. *Missed by* every run under `--max-rate`, which loses no heartbeats.
- **The last metadata server to come out of a jam was deposed as slow,** though all had been as late. *Found by*
  `tools/measure-congestion`. *Missed by* the unit test, whose delays never ended, and the simulator, which allows any failover.
- **Metadata servers deposed each other at 1% packet loss,** because a heartbeat waited behind TCP's retransmissions; and once in
  ten minutes behind full links, because a peer whose echo had yet to come counted as prompt
  ([busy-is-not-dead.md](../busy-is-not-dead.md#spare-connections)). *Found by* `tools/measure-congestion`, and on real links. *Missed by*
  the simulator, in which a lost message holds up no other. **Open:** round trips of over 900 ms still depose a server.
- **A caller could take a detour round a healthy server,** which it had sent only heartbeats and never pinged. And a node that rightly
  took one waited for its next heartbeat, and on a busy machine was called absent. *Found by* a scenario and by the fault suite.
- **A flood of strangers could briefly use up a server's descriptors.** Those that it hung up on were closed by a busy thread, later.
  *Found by* `test_strangers.py` on a loaded machine.
- **Past their capacity the metadata servers answered 2% of their load,** and went on working through repeats after it had ended.
  See [metadata-speed.md](../metadata-speed.md). *Found by* an audit of `kvtarn bench meta --ramp` that did not end. *Missed by* the
  simulator, whose servers take no time.
- **Open: two ways in which a stall could make a lightly loaded pool shed a restore.** Both were found by reading, and neither has
  been seen. A client's backlog takes its pace from a transfer that stalled and then finished; that sheds only if another call
  stays stuck for a third of the restore's time. And a node that has received under 3 MiB does not know its link's speed, so four
  streams to a paused reader look like a crowd for up to a second.
- **A writer could make a leader keep any amount of memory.** Each claim kept up to 4,096 waiters for as long as it was renewed, and
  each waiter 32 addresses of any length. A shard now keeps 32,768 waiters in all, and only hashes of the addresses. *Found by*
  reading the code. *Missed by* every layer of tests.
- **500 Removes at once stalled a pool of 1,800 nodes for 10 s.** Each Remove was a message to every node, all made in one turn, and
  made again every 100 ms for the nodes whose answers were still queued. That is 900,000 messages each way before any repeat, and
  lookups timed out behind them. Removes now share one batch for each shard, sent a few nodes at a time under the server's budget
  for background work ([remove.md](../remove.md)). *Found by* trying it; `kvtarn bench meta --fault removes` now does, and
  `RemoveTest.ABurstSharesItsMessagesAndIsSentToAFewNodesAtATime` counts the messages. *Missed by* every test, whose pools are small.

## Nodes and disks

- **Built with Clang, the parity's XOR loaded misaligned vectors as aligned ones.** Clang ignores `aligned(1)` on an alias's type, where
  GCC obeys it. Releases are built with GCC, and were not affected. *Found by* the fuzzers' sanitizer, once they linked again. Fixed in 013a776.
- **A disk that failed every write was never given up,** because each failed write was followed by a successful erasure, which
  reset the count of errors. *Found by* `tests/cluster/test_bad_disks.py`, before that logic had unit tests.
- **A restarted node exceeded its memory bound** by 24 MiB. *Found by* hand, after the test's margin had shrunk. *Missed by* that
  test, which did not load the node after its restart; now it does.
- **A node with a low `--max-rate` refused Puts.** The socket buffers took the whole object at once, and the writer mistook their
  slow draining for a stall. Both buffers are now bounded. *Found by* a cluster test of stopping a node, by accident. *Missed by*
  the unit tests and the simulator, which have no sockets.
- **After its SSD had failed, a node could never be drained, and some keys never removed.** A replica whose erasure or demotion
  the disk had died on went on waiting for it. So it was still counted, and a Remove of its key got no answer from that node
  until a restart. A failed disk's catalogue is now given up whole. *Found by* reading the code, and then shown by two unit tests.
  *Missed by* the simulator, which restarts a node with a sick disk before it checks recovery, and by the tests of bad disks.
- **A label that could not be opened cost a node all that was on its SSD.** Any error, such as a wrong owner, was taken for a
  lost label, and the catalogue was deleted. Now only a missing or garbled one is; otherwise the node goes on from memory and
  leaves the folder alone. *Found by* reading, and shown by a unit test. *Missed by* the fuzzer of labels, whose file always opens.
- **A slow name server could hold a call beyond its deadline,** if nodes advertise host names. A call ends only when its transfers
  have, and a cancelled one still waited for the name. *Found by* reading, and shown by a unit test. *Missed by* every test of a
  pool, whose nodes advertise numeric addresses.

## Credentials

The first five were *found by* reading the code as an attacker, and shown by the tests that [credentials.md](../credentials.md)
lists before they were fixed. Tests found the rest. All were *missed by* every earlier layer: the simulator has no handshake, and
no cluster test used a token.

- **A ticket was good on every node.** Its proof named a node, but no node checked that it was the one named.
- **A read-only token could swell a metadata server from 24 MB to 1.4 GB,** with 30 MB frames of empty lookups, which were parsed
  before they were screened.
- **Losing the token file revived a revoked token,** the one that the server had started with.
- **One server's refusal failed a client's calls,** although the rest of the pool had admitted it.
- **A stranger could stay connected to a node** by trickling its greeting, and half a frame stayed on a metadata server for ever.
- **`KVTARN_TOKEN` passed from `kvtarn restart` to the server's environment.**
- **Ending the nodes' connections refused Puts** until their next heartbeats, so 5 of 12 token rotations under load failed a call.
- **A monitoring token could make every node absent:** ten thousand requests for the status queued ahead of the heartbeats. It
  showed only under AddressSanitizer, which is slow enough. Such requests now have a queue of their own.
- **One tenant could stop everybody's Clears, and fill etcd.** Each cleared namespace takes room in the pool's record for good, and a
  `--write 'chat/*'` token took all 8,192 places in 11 s. Every further Clear then wrote the whole record again, until etcd held
  2 GB. A tenant now gets a share of the room that is left, and tenants' swaps are paced ([tenants.md](../tenants.md)). *Found by*
  attacking a real pool. *Missed by* the tests of credentials, which asked what a token may do and never how often.
- **A read-only token could evict half of the pool.** Its lookups named each node in turn as `local_node`, so every node made
  fan-out copies for it, up to half its memory: 119 of another tenant's 215 objects went. One tenant's copies now get a thirty-second
  of a node. *Found* and *missed* in the same way; `test_noisy_tenants.py` has both attacks.
- **A stranger could freeze a metadata server for 8.8 s with TLS KeyUpdate messages.** OpenSSL takes any number of them within one
  read, and handshakes ran on the thread that answers lookups. They now have threads of their own, and KeyUpdates are rationed
  ([strangers.md](../strangers.md)). *Found by* an attack from outside. *Missed by* the tests of hostile peers, which sent garbage but
  never spoke TLS well enough to get that far. `tests/cluster/test_strangers.py` does.
- **A stranger could take all of a node's file descriptors** with connections that said nothing, so that Puts were refused.
  Unfinished handshakes now get a quarter of them. *Found by* looking for others like the last.

## The command line

- **`kvtarn status` could call a ready pool not ready while leaders were being evened out.** It asked up to six times, but each
  time caught another shard in mid-handover. It now remembers leaders from one asking to the next. *Found by*
  `tests/cluster/test_launch.py`, once, on a busy machine. *Missed by* the simulator, which does not run the survey.
- **`kvtarn status` called a shard leaderless while it was being handed over,** if the swap in etcd took over 50 ms. It now waits
  for as long as a swap may take. *Found by* polling the status during restarts: with etcd paused for 120 ms at a time, 15 of 214
  calls said so before, and none after. *Missed by* the tests, which wait for `ready` and then stop asking.
- **`kvtarn up` could return with one server leading every shard,** just before 40 handovers. It took 150 ms without a move to
  mean that balancing was over. But a server is handed shards only once it has heard every node, which can take a heartbeat. It
  now waits for the leaders to be even. *Found by* `test_up_returns_a_ready_pool_and_describes_it`, in one run of the suite in three.
- **A number such as 1e28 in `pool.json` was converted with undefined behaviour.** Now the file is refused. *Found by*
  `./dev test fuzz`, in a campaign's first minutes. *Missed by* its default run, and by the tests of bad input.
- **`kvtarn retire NAME --dead` succeeded for a name that did not exist,** so a typing error left a shard unfenced with no word
  of it. In a local pool it would also stop a live node without draining it, or an etcd member. All three are now refused. *Found
  by* reading the code. *Missed by* the cluster test, which retired only a metadata server, by its right name.
- **`kvtarn up` aborted on a folder whose name is not UTF-8, and the benchmarks when memory ran out.** The first now works, and
  the second is an error. *Found by* reading the code. *Missed by* the tests of bad input.
- **Python could crash as it exited, if a daemon thread was in `remove` or `clear`.** Those two calls alone kept the C++ client
  alive while they waited, so neither `close()` nor the exit stopped its threads, which ran on while OpenSSL was torn down. They are
  now asynchronous underneath, like the rest. *Found by* reading the code, and then in 2 exits of 120 with TLS; none of 600 since.
  *Missed by* the test of exit with busy daemon threads, which has no TLS.

## Engine adapters

- **Wrong tokens after a restore, with every byte intact.** vLLM picks LongRoPE's factors by `--max-model-len`, which was not in the
  namespace. A tiny Phi-3 served at lengths 1,024 and 2,048 shared state, and gave other tokens than it computes. The namespace was a
  list of what we knew to matter; it is now everything but what we know not to ([engine-adapters.md](../engine-adapters.md)). *Found by*
  reading vLLM. *Missed by* the tests, whose two servers always had the same flags.
- **[Under `MultiConnector` the first request killed the server.](vllm-multi-connector.md)** *Missed by* the tests, which had one connector.
- **One server emptied the fleet's cache.** vLLM resets its connector on `/sleep` and `/pause`, and SGLang clears its backend on a
  change of role; both cleared the shared namespace. With the pool down, `/pause` failed. The adapters now decline. *Missed by* a test
  that asserted the clear.
- **Refused saves failed good loads.** Three in a row counted as a silent pool, and stopped lookups and loads. Only reads count now.
  *Missed by* the tests, in which saves and loads only ever failed together.
- **Several commands were silent or wrong about what they had done.** *Found by* using them as an operator would. Each now has a test
  in `test_tenants.py`, `test_launch.py`, `test_etcd.py` or `test_bad_input.py`.
  - `clear` exited 0 without a word for a misspelt namespace, and for a pattern, which it took for a name.
  - `explain` said of an adapter's cached key that it "was never published", since there was no way to type a binary key.
  - `retire NODE --dead` exited 0 and told nobody, so `status` went on complaining of the node for an hour.
  - A node that was drained and stopped counted as absent in the alert on absent nodes.
  - A misspelt command was called an unexpected argument.
  - After the loss of every etcd disk, `up` announced a new pool and then failed, since the nodes refused the old pool's SSD folders. The
    guide said that they start empty. The test of that case had no SSD.

- **The vLLM connector did not import on vLLM 0.35 and later, and could not serve hybrid models.** Qwen3-Next died at start-up, and Gemma 3
  lost three quarters of its own cache. *Missed by* a suite that ran one version and one model. It now runs two versions and six models.
- **A prefill server answered before its saves had landed,** so half of the hand-offs to a decoding server were partial. `wait_for_saves`
  now holds the answer. *Missed by* the tests, which always waited for the pool's count of objects before they asked again.
- **A tenant within its quota could fill a few nodes,** and so evict others' objects from them, even with the stock client. Its Puts now go where the room is.
  *Found by* attacking the fix above. *Missed by* tests whose pools were no larger than one placement group.
- **Three wrong answers and a crash through vLLM, from what a request or a model brings.** The namespace covered a server's settings, and we took
  vLLM's hashes to cover the rest. [engine-adapters.md](../engine-adapters.md#what-a-request-or-a-model-brings) has the rule that replaced that.
  *Found by* reading vLLM, and then running each on real servers. *Missed by* the engines suite, which sent only text to causal models that generate,
  and had no test of most of the refusals that the guide listed. Each is now in `test_vllm_reuse.py`.
  Each has a file: [images](vllm-counted-images.md), [adapters](vllm-retrained-adapter.md),
  [attention that is not causal](vllm-not-causal.md) and [mean pooling](vllm-mean-pooling.md).
- **A server whose weights were replaced in place restored the old weights' state, and saved the new weights' for the whole fleet.** Only vLLM's
  weight transfer and SGLang's `weight_version` were guarded, and neither `reload_weights` nor SGLang's updates need those. *Found by* reading both
  engines. *Missed by* a test that changed the version and no weights.
- **The other two adapters had the same holes.** SGLang names the adapters of `--lora-paths` by their paths, and scales LongRoPE by the longest
  sequence in a batch. LMCache's keys have no word of an adapter or of prompt embeddings. These are now refused. *Found by* reading them; no wrong
  answer was run. *Missed by* tests whose keys were strings that the tests had made up.

## Tests and benchmarks

- **The simulator did not know that a leader may move a piece by itself.** To give a piece a rack of its own, a leader copied it and
  freed the original. Then every machine lost power, which took the copy and one more piece, both in memory. The object was rightly
  lost, but the checker took the original to be still there. It now follows such a move, if the copy was published before the original
  was freed and its node crashed afterwards. *Found by* seed 758094 at 71dbdd6, the only one of a million to fail.
- **The simulator called a rightful eviction a loss.** A fan-out copy took a tenant over its quota, and a lookup's miss left the server
  just before that copy's order, in the same turn. The check now waits for the end of the turn. *Found by* seed 31929 at bed8992.
Here the system was right. [promises-check-0.1.md](../promises-check-0.1.md#tests-that-their-authors-replaced) says whether each corrected
test is still as strict.

- **A "paused" writer published.** SIGSTOP stops a process only when the thread that was given the signal gets a core. Starving
  that thread gave 5 failures in 5, and none once the harness waited for every thread to stop.
- **A disk came back from a power cut still dead,** because another suite's mount namespace had kept the old file system alive.
  The test now mounts a copy of the image.
- **A lease was 0.2 ms too long after repeated failovers.** That was the time that snapshots spent in transit, which no learner
  can know. The test now allows the measured round trips of the shard's snapshots, and nothing else.
- **The test of deaths under TLS never waited for its repair.** No object counts as short of a replica until its node is missed.
  So the wait ended at once, and the test passed only if enough reads crossed the tapped link. It now waits for the replicas.
- **The mutants suite took 646 s, not 27.** With `CI` set, pytest compared megabytes line by line until its timeout, which
  counted as a catch.
- **`kvtarn bench meta` reported false losses and wrong answers when it was starved of CPU.** *Found by* the cluster suite under
  the sanitizers ([fuzzing.md](../fuzzing.md)), and reproduced on a release build by pausing its processes. It had three faults:
  - The audit took `UNAVAILABLE` for a loss: 23,144 objects, with the stand-in nodes paused for 15 s.
  - A claim's `WAIT` counted as a wrong answer: up to 986 in one run.
  - A miss counted as a loss if the leader had granted an eviction and the stand-in had never acted on the `FREE`: 128 objects in
    one run. In 28 more runs with the servers' debug logs kept, 30 objects would have been counted so, and the logs show every
    one as `evicted`.

  No real loss was seen. One run had 310 lost and 750 wrong, which fits the last two faults; but its logs are gone, so **that is
  an inference**. Two further flaws [were mended later](meta-audit.md).
- **Two of the simulator's excuses hid whole classes of bug:** a free under a lease on a failing disk, and a node that claims to
  hold what it does not. *Found by* planting such bugs, which 10,000 seeds then passed. Both excuses are now narrow.
- **`kvtarn bench meta --fault cut` could also cut a stand-in off from a healthy server,** since it matched connections by a local
  port, which several can share. *Found by* a failover that seemed to take 3.2 s ([results](../results/metadata.md#faults)).
- **The test of failing reads sometimes made none fail.** It cut a disk's file short and then limited its size, and a demotion in
  between lengthened it again, so reads gave zeros. The limit now comes first. *Found by* the cluster suite under `asan`.
- **The benchmarks could report well of what they had not seen, or had seen fail.** *Found by* reading the code.
  - `replay` checked the lone restores that it times on the idle pool, but a wrong one only counted as a long wait. The run stayed
    `valid`, with exit code 0. *Missed by* the unit tests, whose cheating stores also cheated during the trace.
  - `replay` reported no errors and a p99 of zero after a `--fault` that was due after the run's end, and so never struck.
    `fanout` said nothing of such a fault.
  - `storm` with more replicas than nodes had every Put refused, and reported its promises kept.
  - `meta` exited 0 when it had counted lost objects, lease violations or wrong answers.
- **Two overlapping Puts of a key were both told `stored`, and the checker could not say whether that was right.** It was seen five
  times in a tiny pool with SSD, four of them near an eviction. The checker asked only for *some* end of the key during the two calls,
  so the eviction of an earlier object would do, and one eviction could excuse three winners. It now follows each object by its id.
  `test_tiny_pool.py` provokes such pairs, and in the 163 that its first two versions saw, the first object had always been evicted
  before the second was stored. The logs of the fifth sighting are gone, so that it was the same **is an inference**.
- **A node's graceful stop could make a Put end as `unknown`.** It finished its transfers and left. A Put that had just sealed its last
  piece there was then published, and the node was no longer there to confirm it. The node now takes no more Puts, and waits for the
  verdicts on those that it has. *Found by* the upgrade test, once in 144 restarts. *Missed by* the test of rolling restarts,
  which asked only that restores succeed.
- **After a restart, a node's whole SSD seemed to have just been used.** The catalogue holds no times. So the node forgot which replicas
  had been read, and reported an eviction age near zero, which placement takes for a crowded node. The memory image now carries each SSD
  replica's standing; after a crash it is still lost. *Found by* a rolling restart that cost the replay about two points of hit rate.
