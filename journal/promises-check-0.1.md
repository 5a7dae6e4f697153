# The promises, as they were checked for release 0.1

This is history. [promises-check.md](promises-check.md) has the present list and the latest check. The checker (`tests/faults`, cfb5800) was
written from the requirements, `docs/` and the client's header, before its author had read the source or the simulator.

## Choices

- **Misses are explained from the leaders' debug logs, but the logs are not trusted.** A "lost" line needs a fault on that node,
  an eviction needs a full pool and no lease, and a removal needs a caller. `absent_means_gone` logs its losses faithfully, and is
  caught only by the first of these.
- **A pool with room to spare** runs beside the full ones, in which nothing may be evicted. In a full pool most objects go before a
  fault can reach them. The roomy one found two of the four bugs.
- **Leases are judged by reads,** 1 to 1.8 s after a lookup, and not by the log: a deposed leader may log an eviction that never commits.
- **Keys follow the clock,** so clients race for the same ones without talking, on any number of machines.

## The last check

It was made by someone who had written none of the system until its two fixes, which another person read. It was made three times,
on fresh seeds, because each of the first two found a bug. The checker and its limits were never changed.
**No run showed a wrong byte, an early free, a second winner, an unexplained loss, leaked space, a crash or a late call.** The runs on real
machines did not pass, though: the checker excuses nothing for slow links, and [objected](#the-objections) to a few restores each time.

| | 1ad15e4 | a6f35e5 | 1c5c737, the final code |
|---|---|---|---|
| **A million [simulated seeds](simulator.md#campaigns)** | **1 failed** | Clean | Clean |
| **Three pools for 420 s,** in namespaces: seed | 316911784 | 23693347 | 735509511 |
| Faults; calls | 590; 520,071 | 583; 559,241 | 612; 590,045 |
| Objections | 0 | 0 | 0 |
| **The same with `--slow-links`:** seed | 781749661 | 360549411 | 16363750 |
| Faults; calls | 648; 479,035 | 670; 412,948 | 648; 438,361 |
| Objections | 0 | **3** | 0 |
| **Ten virtual machines,** 19 min: seed of the load | 4129292311 | 900807060 | 806829536 |
| Calls; hits; stored Puts | 421,029; 894,471; 52,035 | 422,689; 900,158; 50,958 | 429,684; 898,474; 51,114 |
| Machines that lost power (times that all ten did) | 49 (3) | 63 (4) | 92 (7) |
| Partitions; capped links; spells of congestion | 18; 16; 6 | 28; 12; 6 | 17; 21; 2 |
| The latest call ended | 8 ms late | 13 ms late | 9 ms late |
| Objections | **6** | **5** | **7** |

The machines, of 2 to 6 cores, were three for etcd and metadata, five for nodes and two for clients. They ran two pools at once: one
with SSDs that was 85 to 94% full at the median, and one with room to spare. A power loss dropped unsynced writes. Partitions lasted 3
to 16 s, some one way. One node's link was capped at 50, 100 or 200 Mbit/s for 10 to 30 s. Congestion was 20 s of 300 Mbit/s, 20 to 80 ms
of delay and 1% loss on every link. Meanwhile processes were killed, stopped, paused and restarted on empty disks. Every pool was
healthy when first asked afterwards, and empty as soon as it was cleared.

### The objections

The checker objects once for each key, so one restore can draw several. All but the first were `saved`.

| Commit | Objections | What happened | Verdict |
|---|---|---|---|
| 1ad15e4 | A seed | A damaged replica came back after its key's Remove. | [A bug](bugs/early.md#remove-and-clear), fixed in a6f35e5. |
| | 3 | Misses, whose evictions were logged 62 to 68 ms after the read began. | The clocks: see below. |
| | 3 | Two restores timed out at 50 Mbit/s, just after their other holder was wiped. One prompt alone was asked for 37 MB in those 5 s, in which the link carries 31. | Overload |
| a6f35e5 | 3 | Three restores said "unavailable" although one holder was running. Slow links had no part in it. | [A bug](bugs/early.md#saved-objects), fixed in 1c5c737. |
| | 4 | Two restores of 7.1 MB were shed at once, at 50 Mbit/s, while others of that size were timing out. | Overload |
| | 1 | A restore of 4.4 MB was shed in congestion, in which another of 3 MB took its client 4.1 s. | Overload |
| 1c5c737 | 1 | A restore timed out at 50 Mbit/s. Slow reads that overlapped it wanted 70 MB, not all from that node; the link carries 31. Seven others of the same 2 MB were among them. | Overload |
| | 1 | One was shed after 1.7 s at 100 Mbit/s. Thirteen restores wanted 40 MB from a single replica, which takes 3.2 s. | Overload |
| | 5 | Two, of 3.9 and 10 MB, were shed after 1.7 s in congestion, while their clients' other reads took 2.0 s for 2.7 MB and 3.8 s for 3.5 MB. | Overload |

"Overload" is a judgement by hand. The requirements allow a miss then, and [promises.md](../docs/promises.md) now says so too. Some of
the shed restores might have ended in time.

**The clocks.** The checker was told that they agreed within 50 ms, and in the first run they did not. A confirmed Remove is logged
during its call, and by some 2,400 of those, one client's clock was 59 to 72 ms behind. With the clients' times shifted, and the same
50 ms, those three objections went. In the later runs the offsets were measured all along by round trips, and applied before the
verdict.

**What the second fix costs.** While nodes trickle back after most were lost, a read of a key with no reachable holder now waits, for
3 s after each return or until its deadline, where it used to fail at once.

A rehearsal also showed a recovered node keeping [the only mark](slow-nodes.md#what-a-mark-does) from one that had become slow.

## Earlier results

Four bugs, all fixed; [bugs/early.md](bugs/early.md) has each. A Remove was undone by a returning node (7413653) and by a rebuild (d680cb7);
cleared space leaked (d680cb7); and in a rebuild an outdated object displaced a saved one (8ac2cfd). No wrong byte, early free,
second winner of a race or late call was ever seen.

| Commit | Where | Run | Violations |
|---|---|---|---|
| d680cb7, with the change of 8ac2cfd | ten virtual machines | 31 min; 80 power losses, 47 partitions, 516,777 calls | 0 |
| 4471e3e | 32 shared cores, namespaces | seeds 909864335 and 910631832; three pools for 240 s each | 0 |
| 8a7c90b | the same | the default run, seed 330857038; 2 min 34 s with its build | 0 |
| 8a7c90b | the same, on loopback | seed 83061819, 120 s | 0 |
| 8a7c90b | pinned to 2 busy cores | the default run, seed 906464104 | 0 |
| 85bb820, with the narrower excuses below | 32 shared cores at load 190, namespaces | seed 927886515; three pools for 150 s each | 0 |
| 5b29ea0 | 32 shared cores, namespaces | seed 433057756; three pools for 420 s each: 593 faults, 493,125 calls, 889,200 hits, 106,284 stored Puts; the latest call ended 58 ms late | 0 |
| 6db0004, after the fix in 9f08319 | the same | seed 741263565; three pools for 100 s each | 0 |
| 5873b31 | ten virtual machines | 9.5 min; 43 power losses, 26 partitions, 140,536 calls | 0 |
| 0aaf163 | namespaces, each pool on 8 cores of its own | seed 478235202; three pools for 420 s each: 615 faults, 598,769 calls, 1,109,509 hits, 119,897 stored Puts; the latest call ended 12 ms late | 0 |
| 0aaf163 | ten virtual machines | 19 min; 101 power losses, 32 partitions, 258,604 calls | 0 |

No run before the last check had slow links. The million [simulated seeds](simulator.md#campaigns) on 0aaf163 found
[one more bug](bugs/early.md#remove-and-clear).

On one machine, the SSD pool is 94 to 96% full at the median. The memory pool is 89 to 92%, and peaks at 96 to 98%: its nodes hold only eight of
the largest objects.

Deliberate bugs, each in one run of 100 s (60dde63):

| Caught | By |
|---|---|
| `no_checksum` | `bytes`, 21 times. An earlier run of 60 s drew no rot, and missed it. |
| `early_free` | `lease`, 36 |
| `two_winners` | `winners`, 2,094 |
| `absent_means_gone` | `replicas`, 811 |
| `stale_backup_promoted` | `saved`, 83, and three other checks |
| `tickets_never_die` | `liveness` |
| `call_ends_before_its_transfers` | A client crashed. |

Not caught: `leases_dropped_at_failover`, `answer_before_round`, `rejected_means_refused`, `clear_confirmed_early` and
`cancel_ignored`. The first four need a coincidence of milliseconds, and the load never cancels. The simulator is their catcher.

## Run after run

A run that passes says little of a bug that one in thirty shows. So single pools were run for two hours on fresh seeds, on each new
commit, on shared cores at a load average of 30 to 210. Each had the default 100 s of faults, except 14 that had 150 s, with about
half the peace between faults and three rebuilds.

| Commits | Runs of a pool | Failed | Cause, with its entry in [bugs/early.md](bugs/early.md) |
|---|---|---|---|
| 902fefb to c9f5c23 | 60 | 1 | A Put took effect twice, across a Clear. Fixed in feda305. |
| feda305 to f585b69 | 20 | 1 | A node was given up early by a server that had been cut off. Fixed in 45b085f. |
| 45b085f to fadeb2f | 12 | 1 | A read gave up when an old connection timed out. Fixed in aa15286. |
| aa15286 to 0aaf163 | 35 | 0 | |

All three were bugs in the system, and no check was changed for them. At that rate one default run, of three pools, in fourteen
would have failed; 35 clean runs are too few to show how much lower it is now. Meanwhile 640,000 fresh seeds of the simulator passed,
160,000 of them from aa15286 on. The cluster suite passed in three runs of four. The other, at cd5c0e5, got 53% of capacity in the test
of overload, where calls took up to 1.9 s of their 2. Since fadeb2f they take under 1 s, and 12 runs of that test gave 96% or more.

## Where the check itself was changed

### Twice, after it had failed a pool that was in the right

- It demanded that *memory* be 95% full in the SSD pool, where it peaked at 94.0%. It now measures the tier that evicts for good,
  and that pool is written at 25 prompts a second and not 15.
- On two cores of a machine at load 168, the audit's Put was refused while the auditor itself was off the processor for 4.6 of its
  5 s. Such a call is now repeated. Reads already had that rule.

### The excuse for an older object

A rebuild may show a key's older object until a node reports the younger. The checker's first excuse for that was wider than
`docs/promises.md`, and a second reader narrowed it.

| It allowed | It now needs |
|---|---|
| The older object *after* the younger was reported, as a rebuild that kept the wrong one would show | The report to follow the start of the read |
| An older object although no node had been away | A node that was out since that object's Put |

### The excuse for a removed key's return

At first any node that was out during a Remove, or in the 4 s before, excused the key's return for good. So did a server that failed
just as it was confirmed, if a rebuild followed. When Remove was made final (c9f5c23), the checker was narrowed to the new promises
11 and 12 by someone who had written neither. [Its README](../tests/faults/README.md#what-explains-a-removed-keys-return) has the
rules. Seven histories in `test_checker.py` that the earlier checker passed are now forbidden:

| It allowed | It now needs |
|---|---|
| A return because servers failed as the Remove was confirmed | No such excuse is left. |
| A return because a node had just gone out | That node to have been out for 1.25 s |
| A return because any node was out (two histories) | A rebuild as well; or the absent node itself to have restarted, or had its replica dropped |
| A Put that had said "unknown" landing after a later Remove | Never allowed |
| An unconfirmed Remove taking a Put that began after it (two histories) | Never allowed |

One excuse is new, because the promise has it: a metadata server that was cut off has heard no node, so all may be absent to it.

**How much stricter?** Take the 150 confirmed Removes of a stored key in one run of three pools. Had the key been read again 3 s
later, the old checker would have objected for 43, and the new one for 94. After 30 s, it is 31 and 45. The rest are excused because
the nemesis nearly always has some node out, and clients cannot see which nodes held a key.

**What it found.** With Removes made twelve times as frequent (`_remove` in `load.py`), it objected to four keys in twelve runs of a
pool. All four were one real bug: a Put that was read, removed, and then stored again by its own retry
([bugs/early.md](bugs/early.md#remove-and-clear)). feda305 fixed that.

**False alarms.** After that fix the narrowed rules objected to nothing in eighteen runs of a pool: twelve of 250 s with the frequent
Removes (seeds 589413916, 321993544, 986500235 and 744189405), and six as usual (757472987 and 356163912). But three of them failed on
other grounds, under the old checker too. Six pools were sharing 24 cores at a load of 130 to 165.

| Failure | Cause |
|---|---|
| `liveness`: 240 KiB of SSD outlived the last Clear | A real leak: a FREE was sent only once to an absent node. It is now repeated. So, since, is one that is lost before the node is missed, or with its leader. |
| `saved`, in the same run: an object with one replica was lost, and no log said so | Its node had restarted, and its shard was rebuilt. Nine seconds after a partition had healed, some shards still had only one copy, whose server was then killed. The checker allows 4 s for a server's return, so it did not expect a rebuild. The checker is not changed; [the copying no longer waits for etcd](bugs/early.md#replication-and-etcd). |
| `saved`: one restore said "overloaded" after 1.9 s | Probably shed by its own client, whose limit is a third of the call's time. **Not confirmed.** |
| `saved`: one restore said "unavailable" after 2.3 s, with its only node up | **Not explained.** The next read of that key succeeded. |

## Tests that their authors replaced

Whoever changes a test after it fails is the wrong person to say that it is still as strict. So each such change is read by
somebody else, who plants a bug that the old test would have caught, where that is possible, and sees whether the new one does.

### The first reading, at 85bb820

| Test | Verdict |
|---|---|
| Moving the wall clock | Too weak: every server moved alike, and no client. Now each server moves differently, and a client in mid-call. It fails if the monotonic clock is moved too. |
| Goodput at three times the capacity | Too kind: see [overload.md](overload.md). A second window is now held to the same 80%. The test fails with admission off. Recovery of p99 is printed (0 and 1.0 s), not asserted. |
| Paused reader, held at 1 MiB | As strict. It fails if the hold is never reached. |
| Paused writer | Stricter. It fails under `late_write_accepted`. |
| A metadata server without etcd; a node whose reads fail; a node's memory bound; placement's refusal | As strict, by reading: no bound or assertion was lost. |
| The simulator's excuse for a recovery between two Puts | It excused the loss of a saved object. The system was fixed instead (5781e08), and the excuse removed. |

### The second reading, at 0ef1e3d

Two of the simulator's corrections had gone too far. Both are mended in 6d988d4, after which 150,000 seeds from 7,000,000 were
clean. The bugs below were planted for the occasion, and not kept, unless they have a name.

| The simulator's correction | Planted bug | Seeds that failed | Verdict |
|---|---|---|---|
| A replica may be published and freed between two inspections | A node reports a replica that it does not have | 0 of 10,000; now 2 | **Too weak.** Any such report was believed. Now only one made in the turn that freed the replica. |
| A failed disk's replicas are lost, not freed | A node with an ailing disk frees a leased replica on it | 0 of 10,000; now 44 | **Too weak.** Any free on an ailing disk was excused. Now the node must have given the disk up. |
| A restarted leader has not heard a node yet | A node is given up after 90% of its grace period | 56 of 4,000 | As strict. |
| A Put that meets a Remove, or a handover, may say "unknown" | One Put in 1,000 says "unknown" for no reason | 13 of 4,000 | Strict enough: the two excuses leave most of a calm run covered. |

| Other tests | Planted bug | Verdict |
|---|---|---|
| `test_lending.py` compares with `startswith` | `lent_pages_reused`: caught | The same assertion in other words. |
| `conftest.py` restores SIGINT, and hides `CI` from pytest | | Touches no assertion. |
| `test_ssd.py` waits before it counts promotions | Promote at the first read; never promote: both caught | As strict. The wait only adds a condition. |
| The paused writer waits for every thread to stop | `late_write_accepted`: caught | As strict. |
| The power cut mounts a copy of the image | No sync of the catalogue: caught. No sync of the payload: **missed** | As strict as before, which never caught the second either. [ssd-tier.md](ssd-tier.md) says what does. |
| A lease may grow by the transit of its snapshots | Each copy of a shard adds 1 s, or 20 ms: caught. Adds 2 ms: **missed** | The allowance came to 11 ms over 19 failovers, and the test's own requests take longer than that. `ALeaseHoldsAcrossFailoversAndIsNotStretchedByThem`, a unit test, catches the 2 ms. |
| `kvtarn bench meta` counts fewer things as losses (b2c5c97) | A backup drops 1 record in 997; a declined eviction erases its record; 1 key in 9,973 misses: it reported 23, 68 and 6 lost | Strict enough. An eviction that was never answered excuses that object's misses for good, and only the final count of objects covers those. |
| `ALoneLeaderThatCountsALearnerStillReadsEtcd` has a second, dead server (b6ddf17) | `lone_leader_skips_etcd`: caught | As strict. |

### Changed with the final Remove (c9f5c23) and the Put that acts once (feda305)

| Change | Planted bug, and the seeds of 2,000 that failed | Verdict |
|---|---|---|
| The simulator's `removed` has a second part, which forbids a node even to offer a removed object | A withdrawn replica in memory is still offered: 58. A node that is present but not attached is not waited for: 2. A server that has just started confirms at once: **0**, but `AYoungServerCannotYetTellWhoIsAbsent` asserts against it | Stricter. The first part is unchanged. |
| `saved` excuses a Remove only for objects from before its cutoff | A repeat at the next leader takes a later Put: 16 | Stricter. |
| `cleared` and `removed` follow a Put's bytes through its retries | | Stricter, by reading: a condition was added with "or". |
| The scenario of the leased spare became `Remove.SpareHadLeftTheIndexUnderALease` | | Stricter: the servers now die at the confirmation, not 0.29 s after. |
| The unit tests' `Remove()` returns its confirmation and does not expect it | | Four older tests now ignore it. They keep their other assertions, and `leader_remove_test.cc` holds the confirmation. |
| `object_ids_test.cc` went with the code that it tested | | Its successor has the extremes: the highest id against an epoch of 2^39. |
| Hand-made greetings use the current protocol version; a forged Remove takes both steps | | As strict. Left alone, the greetings would have been turned away at the door, and tested nothing. |

### Changed with the shedding of load

| Change | Verdict, by reading |
|---|---|
| `test_a_deposed_leader_answers_nothing_stale` skips a pushed shard map, as it did deferrals | As strict. A map answers no lookup, and every other item is still checked. |
| `kvtarn bench meta --fault cut` matches a dialled connection by both its ports | As strict. Every socket of the victim is still dropped both ways; only bystanders are spared. |
| The test of failing reads limits the file's size before it cuts it short | Stricter. No assertion changed, and the fault can no longer be undone by a demotion. |
| The simulator's restores may be turned away by a busy SSD | No check changed. |

### Changed between 44feee3 and 1ad15e4

No fault test, simulator check or checker was changed, and all 46 deliberate bugs were still caught at 05b296d.

| Change | Planted bug | Verdict |
|---|---|---|
| After a FREE, the test of a damaged replica wants one MISSING report, not none | A damaged replica is not freed: caught | As strict. The protocol changed. |
| The played node of the leader's tests answers FREE | FREE is said under a lease; a new leader does not repeat FREEs: two tests caught each | As strict. |
| The scenario of the lost FREE stops its writer | A new leader does not repeat FREEs: caught | Stricter. |
| The replay's tests spoil the trace and the idle restores separately | Wrong chunks are not counted: caught | As strict. |
| The test of Ctrl-C orders its signal by the GIL | The call is not cancelled: caught. Signals are never looked at: **missed**, by the old test too | As strict, but weak: the call ended by itself. Since 0db298c it catches both. |
| Helpers moved to the harness; `tests/mutants/run` refuses unknown names | | As strict, by reading. `peak_memory` sees a peak of 200 MiB. |

## Still open

- The checker objects to a restore that is rightly shed behind a slow link, as above. Telling those from needless ones would take the
  placement of replicas and the links' rates, which clients cannot see. Until then each is judged by hand.
- The last fix covers a server that has begun to hear its nodes again. One that leads while it hears none, or that misses a node for
  over 3 s more, still says "unavailable". The fix was shown by a unit test; the coincidence that led to it is too rare for clean runs to prove.
- Of the last four runs of a million seeds, two had one failure each. More such bugs are likely to be left.
- A rebuild could keep the older of two objects if a recovery of etcd had set the epochs back: [promises.md](../docs/promises.md)
  says when. No small change closes it. Trusting the clock alone would fail whenever the clock is wrong, and calling an epoch
  above the leader's "older" would misorder it against those from before both recoveries. The nemesis never runs `kvtarn recover`, so no history here goes near that.
- The nemesis rots disks but does not make them fail, so the checker has no excuse for a removed key that returns from a failed SSD.
  Whoever adds that fault must add the excuse.
