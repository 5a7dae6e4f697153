# Bugs that the tests found

One entry each, with the layer that found it and those that missed it. The holes that were closed before there was
code are in [model-checking.md](model-checking.md).

- **Demotions waited for each other for ever.** A demotion waits for SSD space; the SSD's coldest replica cannot be
  evicted while its object is being demoted on another node, or promoted on this one; and that copy waits for the first.
  Each ticket lapsed and was issued again at once, so the nodes took no more Puts. Now a replica whose demotion found
  no space is evicted instead. *Found by* the simulator (`liveness`, 2 of its first 5,000 seeds with SSDs, both with room
  for one object). *Missed by* the unit tests; the models have no tiers.
- **A storm of 900 writers caused false failovers**, so claims were lost and losers' bytes were sent; see
  [overload.md](overload.md). *Found by* `kvtarn bench storm`. *Missed by* the unit tests; the simulator does not run the shell.
- **Under overload no Put finished, and their reservations evicted the cache**; see [overload.md](overload.md). *Found by*
  `kvtarn bench replay --surge`. *Missed by* every other layer: none had a link that was full.
- **A reader that was paused while its key was evicted said `unavailable` instead of `miss`**, if the pause was long enough to
  look like a stall. *Found by* the cluster test of a paused reader, on a busy machine. *Missed by* the simulator, which accepts
  either.
- **A restarted metadata server led before it had heard the nodes,** and for up to 250 ms called saved chunks unavailable.
  See [launching-a-pool.md](launching-a-pool.md). *Found by* the rolling restart on real processes, on its first run. *Missed
  by* the unit tests and the models; there was no simulator yet.
- **Recovery from one etcd disk left the members holding different values,** so epochs were reused and clients hung on some
  shards. See [launching-a-pool.md](launching-a-pool.md). *Found by* `tests/cluster/test_etcd.py`, on its second run. No other
  layer runs a real etcd.
- **A leader crashed by inviting its own backup.** One plan removed a backup and recruited the same server. When that
  swap lost, the server was a follower twice, once with a position that had left the log (cee1dba). *Found by* the
  replication tests' random faults, beyond their first 60 seeds. *Missed by* their scripted cases.
- **Balancing stopped for good.** A joiner that was no longer needed when it became ready was neither listed nor let go,
  and blocked its leader's handovers (02d51e8). *Found by* the same random faults, in a campaign of 3,600 seeds. *Missed by*
  the scripted cases; the models check only safety.

## A node left out of placement for good

Placement in turns divided zero by zero when the only node that reported an eviction age took no replicas just
then. With dice that spoiled one draw; a turn is remembered, so the node never came up again, and a pool that needed
every node refused all Puts. Found by the simulator (liveness, 2 seeds in 3,000) before it landed. The unit and
cluster tests missed it.
- **Two repairs waited for each other for ever.** Each needed the memory that the other's source held, and a source
  could not be evicted. Now a repair protects its source only for half a claim term, by when it has pinned it if it is
  going to. *Found by* the simulator (`liveness`, 1 of 30,000 seeds, and none of 300,000 before that, in which the check
  came later in the run, after reads and Puts that could break the tie). *Missed by* the unit and cluster tests.

## A confirmed Remove was undone by a node that had been there for it

A removed replica under a lease is freed only when the lease ends. Its node was killed in that time and stayed away beyond
its grace period, so the leader gave up the condemned ghost; the node then offered the replica from its SSD, and it was
adopted. Now the ghost waits for the node, up to 4,096 of them a shard.
*Found by* `./dev test faults`, in its first run. *Missed by* the unit
tests, whose node came back at once, and by the simulator, which has no check that a removed key stays away.
- **A repeated remove deleted a later Put.** A client resends until it is answered, so a second copy of its request could
  arrive after the call had returned and the key had been saved again. A leader now remembers its latest 256 removes.
  Across a failover a repeat still acts twice; the cost is a miss. *Found by* asking what the simulator's `saved` check
  excused, which was any remove that arrived; once it did not, 36 of 3,000 seeds failed. *Missed by* every layer until
  then.
- **A node could be given up one tick before its grace period ended.** Its silence is counted in ticks, and the overshoot
  of the tick that made it absent counted toward the grace period. It showed only because a heartbeat from an earlier life
  had the real ones ignored until then. The period now starts when the node is hidden. *Found by* the simulator (`saved`,
  seeds 345832 and 659846 at 632ae3b). *Missed by* the unit tests; the models have no clocks.
- **Each copy of a shard stretched its leases by up to 2 ms of rounding,** and repeated failovers added that up; see
  [who-owns-space-and-leases.md](who-owns-space-and-leases.md). *Found by* `tests/cluster/test_failover.py`, on a busy
  machine. *Missed by* the leader's unit tests, whose clock moved in whole milliseconds.
- **With 1,800 nodes the metadata servers collapsed at the target load;** see [metadata-speed.md](metadata-speed.md). *Found
  by* `kvtarn bench meta`. *Missed by* every other layer: none has thousands of connections.
- **Repair began while a returning fleet was still giving its inventories,** copying objects whose second replica was about
  to be offered. *Found by* the counters of `kvtarn bench meta`. *Missed by* the tests, to which a surplus replica is harmless.

## A rebuild brought back a removed object, in place of its successor

Remove a leased key, put it again, and kill every metadata server before the lease ends. Only the index knew that the first
object was condemned, so both were offered to the rebuilt shard. When the first won, the saved one was freed. Now the holders
are told at once (`Verdict.WITHDRAWN`): they serve the replica until its leases end, but list it nowhere, on disk or in an
inventory. *Found by* `./dev test faults` (`removed`, `winners`). *Missed by* the simulator, for the same reason.

## Cleared replicas stayed on a node that was briefly cut off

Their FREE was sent once. The node kept the bytes until it needed the space. Now it is repeated until the node confirms it, for
up to 2,048 replicas of a shard at a time. *Found by* `./dev test faults`, whose pool with room to spare did not end empty.
*Missed by* every test with a full pool, where eviction hides it.

## In a rebuild, an outdated object displaced a saved one

A node is cut off beyond its grace, one of its keys is put again elsewhere, and the node returns just as every metadata server
dies. The rebuilt shard kept whichever object it heard of first and freed the other, so a saved object with two sound
replicas could give way to one with a single replica, and then miss when that node paused. Object ids now carry their order
(`meta/leader/object_ids.h`), and a rebuild keeps the younger. *Found by* `./dev test faults` (`winners`, `saved`). *Missed by*
the simulator and the models, which took "first come" as the rule; the checker knew only the promise.

That order held only the end of the epoch, which a recovery of etcd scrambles, so across one a rebuild could still keep the older
object. *Found by* the simulator, in 3 of 40,000 seeds. Its check was first widened to allow this, which excused the loss of a
saved object. Ids now begin with the epoch's era, which each recovery raises, and the check is strict again.

- **One node's bad SSD evicted healthy replicas on others,** first while it was failing and then once it had failed. See
  [ssd-tier.md](ssd-tier.md). *Found by* `tests/cluster/test_bad_disks.py`; the second only on a loaded machine. *Missed by* the
  simulator, to which any eviction is a fair reason for a miss.
- **A disk that failed every write was never given up,** because each failed write was followed by a successful erasure, which
  reset the count of errors. *Found by* `tests/cluster/test_bad_disks.py`, before the logic had unit tests.
- **A restarted node exceeded its memory bound** by 24 MiB. *Found by* hand, after the test's margin had shrunk. *Missed by* that
  test, which did not load the node after its restart; now it does.
- **`kvtarn status` could call a ready pool not ready while leaders were being evened out.** It asked up to six times, but
  each time caught another shard in mid-handover. It now remembers leaders from one asking to the next. *Found by*
  `tests/cluster/test_launch.py`, once, on a busy machine. *Missed by* the simulator, which does not run the survey.
- **Readers of swamped replicas moved between them for ever** and finished no block; see [fan-out.md](fan-out.md). *Found by*
  `kvtarn bench fanout` on 100 machines with fan-out off. *Missed by* the overload tests and the simulator.
- **A node with a low `--max-rate` refused Puts.** The socket buffers took the whole object at once, and the writer mistook
  their slow draining for a stall. Both buffers are now bounded. *Found by* a cluster test of stopping a node, by accident.
  *Missed by* the unit tests and the simulator, which have no sockets.
## Holes in the first credentials

All were *found by* reading the code as an attacker, and shown by the tests that `credentials.md` lists before they were fixed,
except the last two, which tests found. All were *missed by* every earlier layer: the simulator has no handshake, and no
cluster test used a token.

- **A ticket was good on every node.** Its proof named a node, but no node checked that it was the one named.
- **A read-only token could swell a metadata server from 24 MB to 1.4 GB,** with 30 MB frames of empty lookups, which were
  parsed before they were screened.
- **Losing the token file revived a revoked token,** the one that the server had started with.
- **One server's refusal failed a client's calls,** although the rest of the pool had admitted it.
- **A stranger could stay on a node** by trickling its greeting, and half a frame stayed on a metadata server for ever.
- **`KVTARN_TOKEN` passed from `kvtarn restart` to the server's environment.**
- **Ending the nodes' connections refused Puts** until their next heartbeats, so 5 of 12 rotations under load failed a call.
- **Space was freed under a lease.** A remove condemned the SSD copy that was being made of its key, but left that copy's
  ticket live. A node that had been given up came back with the same object, which was adopted; the copy was then published
  and leased, while the leader went on telling its node to free it. The remove now ends the ticket. *Found by* the simulator
  (`lease`, seed 41942 at d680cb7, the only one of about 600,000). *Missed by* the million seeds before it, the unit test
  of that very remove, and the model, which has no second way to condemn a replica.
- **A writer could trip over its own dead tickets for ever.** With room for one object on each node, an attempt sealed one
  replica and found the other node still holding the last attempt's, whose fate that node would ask about only later than
  a writer waits. Production's durations ruled it out by luck; a node now asks within half a claim term whatever they are.
  *Found by* the simulator (`liveness`, seeds 369723 and 529846 at d680cb7). No other layer varies the durations.
- **A monitoring token could make every node absent:** ten thousand requests for the status queued ahead of the heartbeats.
  It showed only under AddressSanitizer, which is slow enough. Such requests now have a queue of their own.
- **A large rebuild outlasted its grace period.** At 30 M objects the inventories took 48 s, and for the last 36 the leaders
  called saved objects missing and would have let their keys be Put again. The period is now prolonged while inventories keep
  coming. *Found by* the audit of `kvtarn bench meta --fault lose-all` at full size. *Missed by* every other layer, and by the
  same benchmark on a small pool: their rebuilds take a moment.
- **`kvtarn status` called a shard leaderless while it was being handed over,** if the swap in etcd took over 50 ms.
  A survey now waits out a handover for as long as a swap may take. *Found by* polling
  the status during restarts; with etcd paused for 120 ms at a time, 15 of 214 calls said so before, and none after.
  *Missed by* the tests, which wait for `ready` and then stop asking.
- **Three tests failed with the system in the right,** each once, on a busy machine. *Found by* the cluster suite.
  A "paused" writer published, because SIGSTOP stops a process only when the thread that was given it gets a core; starving
  that thread gave 5 failures in 5, and none once the harness waited for every thread. A disk came back from a power cut
  still dead, because another suite's mount namespace had kept the old file system alive; a copy of the image is now mounted.
  And a lease was 0.2 ms too long after repeated failovers, by the snapshots' time in transit, which no joiner can know.
  That test now allows the measured round trips of the shard's snapshots, and nothing else.
- **The test of deaths under TLS never waited for its repair.** No object counts as short of a replica until the node is
  missed, so its wait ended at once, and it passed only if enough reads crossed the tapped link. It now waits for the replicas.
- **A number such as 1e28 in `pool.json` was converted with undefined behaviour.** Now the file is refused. *Found by*
  `./dev test fuzz`, in a campaign's first minutes. *Missed by* its default run, and by the tests of bad input.
- **`kvtarn up` could return with one server leading every shard,** just before 40 handovers. It took 150 ms without a move for
  the end, but an heir first waits to hear every node, which can take a heartbeat. It now waits for the leaders to be even.
  *Found by* `test_up_returns_a_ready_pool_and_describes_it`, in one run of the suite in three.
- **The mutants suite took 646 s, not 27:** with `CI` set, pytest diffed megabytes until its timeout, which counted as a catch.

## A metadata server stopped because one read of etcd was old

On a machine that its host was starving, a read gave version 74 of the pool's record after 75, with no member restarted, and the
server stopped as R12 says. etcd has a known bug that fits, its issue 20418: a paused member can serve a stale read. That is
inferred, not reproduced. A server now confirms an old answer with a swap that changes nothing, which goes through etcd's log.
**Still open:** a leader with no backup relies on such reads in its rounds (R9), and cannot notice one that is old but equal to
what it knows. It could then answer once after being replaced; the node's check and the checksum still guard the bytes. Use an etcd
with the fix, or make those reads swaps too and measure the cost. *Found by* 1,800 real nodes on 128 machines. *Missed by* the
simulator and the models, whose etcd is linearizable.
- **`kvtarn bench meta` reported losses and wrong answers that were none, when it was starved.** *Found by* the cluster suite under
  the sanitizers ([fuzzing.md](fuzzing.md)), and reproduced on a release build by pausing its processes with SIGSTOP. Its
  accounting had three faults, now corrected. The audit took `UNAVAILABLE` for a loss: 23,144 objects, with the stand-in nodes paused for 15 s.
  A claim's `WAIT` counted as a wrong answer: up to 986 came in one run. And a miss counted as a loss if the leader had granted an
  eviction whose `FREE` the stand-in never acted on: 128 objects in one run, each of them proposed for eviction. In 28 more runs,
  paused or starved and with the servers' debug logs kept, 30 objects would have been counted so, and the logs show every one as
  `evicted`. No real loss was seen. The run with 310 lost and 750 wrong fits the last two faults, but its logs are gone, so **that
  is an inference**. The benchmark also counts misses after a node has outstayed its grace period, which R11 allows; and
  unconfirmed Puts swell the servers' count, which weakens its check of the objects that it does not look up.
