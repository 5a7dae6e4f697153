# The simulator

**Problem.** The replication and the reclaim protocol are our own, and their worst failures need three or four faults
to meet within a millisecond. Real processes try a few such meetings a minute, and cannot repeat one.
[tests/sim/README.md](../tests/sim/README.md) says what was built; this is why.

## Choices

**Judge from outside.** Comparing the index with a reference model would have tied the simulator to code that was being
written beside it, and would have shared its author's beliefs. The checks read only messages, etcd, the nodes' tables and
the clients' results. Each answer is a fact about a key during an interval, and two facts that differ need a cause between
them: a proposal to evict, a remove, a crash, a node unheard for a grace period. The price is the list of causes. Each is
an excuse, so each can hide a bug, and one did: "any remove that arrives" hid [a repeat that deleted a later
Put](bugs/early.md).

**Real bytes, and each guard on its own.** A checksum turns an early free into a miss that looks harmless. So bytes are
really copied, in steps, and are compared with the writer's as the node hands them out; and a lease is checked when the
space is freed, whether or not anybody reads.

**Short durations rather than long runs.** Heartbeats are most of the events, so a seed with production's 12 s grace
period would spend its time on nothing. Seeds draw leases of 150-700 ms and the rest to match. One then covers 5.5
simulated seconds in 11,500 events and about 14 ms of a core. Scenarios keep production's values.

**Workers are processes.** A failed `CHECK` or an endless loop then costs one seed and names it.

## Would it notice?

The first 3,000 seeds found nothing in the system, which could have meant either of two things. The deliberate bugs
told which. Seeds that fail with each switched on:

| Bug | First draft, of 3,000 | At d680cb7, of 2,000 | What changed |
|---|---|---|---|
| `late_write_accepted` | 0 | 12 | A hang-up no longer overtakes the bytes before it; memory is compared with the writer's bytes every 100 ms. |
| `lone_leader_skips_etcd` | 0 | 4 | The `deposed` check; faults of up to 6 s; servers that lose etcd and their peers but keep their clients. |
| `no_fence` | 0 | 1 | The same. |
| `proposed_learner_forgotten` | 0 | 4 | The `committed` check; swaps that land late while reads work. |
| `stale_tail_kept` | 1 | 2 | |
| `pins_ignored` | 3 | 7 | |

So the first draft was blind to the very bugs that it was meant for. Checking only the promises was the wrong guess: a
deposed leader's answer breaks one only after several more faults, so R9 is now checked directly.

At d680cb7, 2,000 seeds catch 30 of the 32 bugs that were planted in the logic, eight of them in fewer than five seeds.
`KVTARN_MUTANT=NAME ./dev test sim --seeds 2000 --failures 2000` gives such a figure. The other two,
`deadline_forgotten_with_record` and `lease_stretched_by_copying`, fall only to scenarios. A real bug as shy as those could
be there still.

## Campaigns

All are `./dev test sim --first N --seeds M`, on 12 to 16 cores of a machine that was busy with other work.

| Commit | Seeds | Simulated | Result |
|---|---|---|---|
| 9f98fd6 | 300,000 from 100,000 | 445 hours | Clean. The checks were then made stricter, and found two repairs waiting for each other. |
| 632ae3b | From 1, stopped after about 700,000 | | Two failures with one cause: a grace period one tick short. |
| 632ae3b, address and undefined-behaviour sanitizers | 6,000 from 500,000 | 9 hours | Clean. |
| d680cb7 | From 1, stopped after about 600,000 | | Four failures with two causes: space freed under a lease, and a writer that kept meeting its own dead tickets. |
| 2025078 | From 1, stopped at the first failure, 11,394 | | A rebuild kept the older of two objects that a recovery of etcd lay between. The check was widened to allow that, wrongly: 85bb820 fixed the system and took the allowance back. |
| 4eb3026 | 1,000,000 from 1 | 1,540 hours | **Clean**, in 11.6 billion events; with that allowance. |
| 88fec46 | 6,000 from 1, and 4,000 fresh | 16 hours | Clean. |
| 9f08319, on 64 idle cores | 1,000,000 from 2,000,000 | 1,580 hours | **Clean**, in 11.6 billion events; without the allowance. |
| 0ef1e3d, with the stricter checks of 6d988d4 | 150,000 from 7,000,000 | 237 hours | Clean. |
| 0aaf163, on 96 idle cores | 1,000,008 from 955,304,191,561 | 1,580 hours | **One failure**, in 11.8 billion events: 955304600836, `removed`. [A stale heartbeat made a running node absent](bugs/early.md#remove-and-clear). |
| 4a640df, with the fix for that | 100,000 from 955,304,550,000 | 158 hours | No failure. They include the seed above. |
| 1ad15e4, on 40 idle cores | 1,000,000 from 731,782,632,070 | 1,577 hours | **One failure**: 731782933294, `removed`. [A damaged replica came back](bugs/early.md#remove-and-clear). |
| a6f35e5, with the fix for that | 1,000,000 from 377,888,505,503 | 1,577 hours | **Clean**, in 11.8 billion events. |
| 1c5c737 | 1,000,000 from 803,014,457,021 | 1,578 hours | **Clean**, in 11.8 billion events. |

No seed has shown a wrong byte. [bugs/early.md](bugs/early.md) has the bugs that were found. The one early free came in a single seed
of the first 1.6 million, though its code had been there throughout, so a million is not plenty.

Five failures were the checks' own fault, and the checks were corrected. Two of those corrections excused too much, as
deliberate bugs later showed, and have been narrowed. [promises-check-0.1.md](promises-check-0.1.md#the-second-reading-at-0ef1e3d) lists
all five.

## Not covered

The shells: sockets, threads, TLS, the etcd gateway, io_uring and SQLite. A process does its work in no time, so there
is no overload but what a stalled round causes. Pools have at most five nodes, and objects at most three blocks. The upper
bound on a lease is checked by one scenario, and by seeds only loosely. A recovery here keeps the namespaces' generations,
though a real one from an old backup cannot.
