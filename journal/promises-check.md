# The promises, checked from outside

The list and the checker (`tests/faults`, cfb5800) were written from the requirements, `docs/` and the client's header, before
their author had read the source or the simulator. To repeat the check on one machine:

```
./dev test faults --seconds 600
```

[Its README](../tests/faults/README.md) says how to run it on several.

## What is promised

| Promise | Bound | Held by |
|---|---|---|
| A read returns one completed Put of its key, or nothing | no wrong byte | `bytes` |
| A stored object stays until evicted, removed, or every replica is lost | r − 1 nodes may fail | `saved` |
| A silent node's replicas are kept; a rotten one is caught and dropped | 1.5 s + 12 s; 12 s at a server that never heard it | `replicas` (12 s), `bytes` |
| Leased space is not freed, across failovers too | 2 s from a lookup | `lease` |
| Leases end | 10.2 s | `liveness`: empty within 15 s of a Clear |
| One winner; "exists" needs another Put | 1 | `winners`, `exists` |
| "Refused" and "exists" bytes are never read | 0 | `losers` |
| A call ends, and leaves its buffers alone | its timeout | `deadline` (1 s of slack), `buffers` |
| One or two metadata servers, or etcd, may fail with nothing lost | 0.35 s, 0.65 s, 0 s | `saved`: no read with 5 s may fail |
| A shard with no copy is rebuilt from the nodes | lookups in 3 s, Puts 12 s later | `saved` (8 s), `liveness` |
| A dead writer's space returns | 5 s | `liveness` (10 s) |
| Lost replicas are made again | "a bounded rate" | `liveness`: no problems within 45 s |
| A Clear is final. So is a Remove, whatever crashes, but for absent nodes and old disks | 0 reads | `cleared`, `removed` |
| A Remove acts once, confirmed or not: it takes no Put that began after it | 0 | `saved`, `winners` |
| A Put acts once: its own retry never brings back what was removed or cleared | 0 reads | `removed`, `cleared` |
| Shedding costs a restore, and never a saved object or a right answer | | `bytes`; `saved`, which excuses "overloaded" only as it does "timeout" |
| An etcd member replaced as a learner harms nothing | | all, with that fault |
| SIGTERM ends a server cleanly; none dies by itself | | the nemesis, `crash` |

The documents promise more than these histories can show. A second reader went through them again at 85bb820, and a third at
d39c750, and found a test for each of the rest. All are in `tests/cluster` unless they say otherwise.

| Promise | Held by |
|---|---|
| Failover in under a second; a replaced leader gives no answer | `test_failover`, `kvtarn bench meta`, the simulator |
| A lease is neither cut short nor stretched by failovers, a paused node or the wall clock | `test_failover` |
| A storm has one winner, whose bytes alone move; a dead writer's key is free in 1 s | `test_storm`. Here only 12 threads race. |
| Overload is refused early; memory and sockets are bounded | `test_overload`, `test_node`, `test_hostile_peers` |
| A metadata server lets a burst wait, sheds only from a standing queue, and never sheds work under way | `tests/unit/net/inbox_test.cc` |
| A saturated SSD skips demotions, but not for one writer; it turns restores away, but never a Get | `test_ssd`, `tests/unit/node/ssd/ssd_tier_test.cc`. No real process is tested for the second half. |
| A Put gives way to restores, for 150 ms at most | `tests/unit/node/right_of_way_test.cc`. The load here has such Puts, but times them only against their deadlines. |
| A hot chunk spreads, and a relay's death costs only time | `test_fan_out` |
| What was on SSD outlives a restart or a power cut; bad disks; the write budget | `test_ssd`, `test_bad_disks`. Clients cannot see tiers. |
| A rolling restart fails no restore; drains; racks | `test_rolling_restart`, `test_repair` |
| `kvtarn recover` loses no chunk; a server stops if etcd goes back | `test_etcd`, `test_failover` |
| A key's objects stay in order across a recovery | the simulator, `tests/unit/meta/leader_attachment_test.cc` |
| Tokens, their rotation, and TLS | `test_credentials`, `test_secrets`, `test_tls` |
| Cancelling, forking and exiting; to an engine, every failure is a miss | the `python` and `engines` suites |

Promise 2's 13.5 s was timed at d39c750, by pausing a node of a local pool. Servers that had heard it gave its replicas up 13.3 to
13.5 s into the pause. One that was started 5 s into it did so 12.0 s after its own start. The promise now says both.

No history was recorded at the operator's size: 1,800 nodes, 900 writers of a key, or 30 million objects. Only benchmarks go there.

## Choices

- **Misses are explained from the leaders' debug logs, but the logs are not trusted.** A "lost" line needs a fault on that node,
  an eviction needs a full pool and no lease, and a removal needs a caller. `absent_means_gone` logs its losses faithfully, and is
  caught only by the first of these.
- **A pool with room to spare** runs beside the full ones, in which nothing may be evicted. In a full pool most objects go before a
  fault can reach them. The roomy one found two of the four bugs.
- **Leases are judged by reads,** 1 to 1.8 s after a lookup, and not by the log: a deposed leader may log an eviction that never commits.
- **Keys follow the clock,** so clients race for the same ones without talking, on any number of machines.

## Results

Four bugs, all fixed; [bugs.md](bugs.md) has each. A Remove was undone by a returning node (7413653) and by a rebuild (d680cb7);
cleared space leaked (d680cb7); and in a rebuild an outdated object displaced a saved one (8ac2cfd). No wrong byte, early free,
second winner of a race or late call was ever seen.

| Commit | Where | Run | Violations |
|---|---|---|---|
| d680cb7, with the change of 8ac2cfd | ten virtual machines | 30 min 42 s; see below | 0 |
| 4471e3e | 32 shared cores, namespaces | seeds 909864335 and 910631832; three pools for 240 s each | 0 |
| 8a7c90b | the same | the default run, seed 330857038; 2 min 34 s with its build | 0 |
| 8a7c90b | the same, on loopback | seed 83061819, 120 s | 0 |
| 8a7c90b | pinned to 2 busy cores | the default run, seed 906464104 | 0 |
| 85bb820, with the narrower excuses below | 32 shared cores at load 190, namespaces | seed 927886515; three pools for 150 s each | 0 |
| 5b29ea0 | 32 shared cores, namespaces | seed 433057756; three pools for 420 s each: 593 faults, 493,125 calls, 889,200 hits, 106,284 stored Puts; the latest call ended 58 ms late | 0 |
| 6db0004, after the fix in 9f08319 | the same | seed 741263565; three pools for 100 s each | 0 |
| 5873b31 | ten virtual machines | 9.5 min; 43 power losses, 26 partitions, 140,536 calls | 0 |
| 0aaf163 | namespaces, each pool on 8 cores of its own | seed 478235202; three pools for 420 s each: 615 faults, 598,769 calls, 1,109,509 hits, 119,897 stored Puts; the latest call ended 12 ms late | 0 |
| 0aaf163 | ten virtual machines | 19 min; see below | 0 |

The ten machines were three for etcd and metadata, five nodes (four with SSD) and two for clients, of 2 to 4 cores, with
`--skew 0.05`. The pool was 95.6% full at the median. There were 516,777 calls, 1,080,144 hits and 80,415 stored Puts; the latest
call ended 11 ms past its deadline. Machines lost power, and with it their unsynced writes, 80 times; in five events all ten did. They
were cut off 47 times, for 3 to 16 s and some one way, and given delays of up to 150 ms, with loss or reordering, which excuse
nothing. Processes were also killed, stopped, paused and restarted on empty disks. Partitions were entered in the fault log from pings
between the machines.

That was the first run. The last, at 0aaf163, had the same layout and kinds of fault, and was made by someone who had written none of
the system or the checker. Seed 230981635 drew the load and the faults of processes; 487855209 and 330517393 drew those of machines.

| | |
|---|---|
| Full | 95.1% at the median, 99.5% at most |
| Calls | 258,604, of which 3,900 Removes; 519,235 hits, 54,820 of them late in a lease; 46,704 stored Puts. The latest ended 9 ms late. |
| Machines | 101 losses of power, counting eight events in which all ten lost it; 32 partitions; 19 spells of delay |
| Processes | 44 kills, 25 stops, 46 pauses (some of a whole machine) and 8 restarts on an empty disk |
| Afterwards | Healthy, with no space reserved, when first asked; 300 of 300 Puts stored; empty as soon as it was cleared |

A million [simulated seeds](simulator.md#campaigns) ran on the same commit, and one failed: see [below](#still-open).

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

| Commits | Runs of a pool | Failed | Cause, with its entry in [bugs.md](bugs.md) |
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
([bugs.md](bugs.md#remove-and-clear)). feda305 fixed that.

**False alarms.** After that fix the narrowed rules objected to nothing in eighteen runs of a pool: twelve of 250 s with the frequent
Removes (seeds 589413916, 321993544, 986500235 and 744189405), and six as usual (757472987 and 356163912). But three of them failed on
other grounds, under the old checker too. Six pools were sharing 24 cores at a load of 130 to 165.

| Failure | Cause |
|---|---|
| `liveness`: 240 KiB of SSD outlived the last Clear | A real leak: a FREE was sent only once to an absent node. It is now repeated. So, since, is one that is lost before the node is missed, or with its leader. |
| `saved`, in the same run: an object with one replica was lost, and no log said so | Its node had restarted, and its shard was rebuilt. Nine seconds after a partition had healed, some shards still had only one copy, whose server was then killed. The checker allows 4 s for a server's return, so it did not expect a rebuild. The checker is not changed; [the copying no longer waits for etcd](bugs.md#replication-and-etcd). |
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
| `ALoneLeaderThatCountsAJoinerStillReadsEtcd` has a second, dead server (b6ddf17) | `lone_leader_skips_etcd`: caught | As strict. |

### Changed with the final Remove (c9f5c23) and the Put that acts once (feda305)

| Change | Planted bug, and the seeds of 2,000 that failed | Verdict |
|---|---|---|
| The simulator's `removed` has a second part, which forbids a node even to offer a removed object | A withdrawn replica in memory is still offered: 58. A node that is present but not attached is not waited for: 2. A server that has just started confirms at once: **0**, but `AYoungServerCannotYetTellWhoIsAbsent` asserts against it | Stricter. The first part is unchanged. |
| `saved` excuses a Remove only for objects from before its horizon | A repeat at the next leader takes a later Put: 16 | Stricter. |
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

## Still open

- On 0aaf163 one simulated seed in a million failed `removed`: [a stale heartbeat made a running node absent](bugs.md#remove-and-clear).
  4a640df fixes that in one condition. On it, 100,000 seeds around that one passed, and so did all of `./dev test`, with its three fault
  pools. The run on real machines has not been repeated since.
- A rebuild could keep the older of two objects if a recovery of etcd had set the epochs back: [promises.md](../docs/promises.md)
  says when. No small change closes it. Trusting the clock alone would fail whenever the clock is wrong, and calling an epoch
  above the leader's "older" would misorder it against those from before both recoveries. The nemesis never runs `kvtarn recover`, so no history here goes near that.
- The nemesis rots disks but does not make them fail, so the checker has no excuse for a removed key that returns from a failed SSD.
  Whoever adds that fault must add the excuse.
