# Tests that failed now and then

A test that fails by chance refuses good work and hides real bugs. These were seen on busy cores. Somebody who had not written a change
checked that it left the test as strict as before.

| Test | Cause | What changed |
|---|---|---|
| `test_repair.py`, a new node takes its share | The system: [`kvtarn add` returned too early](bugs/add-returns-early.md) | The system |
| `test_overload.py`, three times the capacity | The system: a surge of restores wastes the links | The system, in several steps. [The last](bugs/refused-restores-go-on.md) has the figures |
| `test_wide.py`, no node is marked slow | The system: a crowd can get a sound node marked | Nothing. That one check is expected to fail, and the README lists the bug |
| `test_tiny_pool.py` | The test waited for two Puts to overlap by luck | After a round in which both begin together, the second call begins once the first has evicted objects of its own |
| `test_fan_out.py`, without fan-out | One read of the parity took a share below its exact quarter. And the crowd was too small to call for fan-out | It asks that no other node moved a byte, and has a control with fan-out |
| `test_storm.py`, one writer wins | A chance failover lawfully costs a Put its claim | The old checks hold unless a failover was counted. A case with one metadata server is new |
| `test_quotas.py`, three poolfuls | The same | Each counted failover excuses the Puts that were under way, up to a tenth of all. That is weaker, so it also runs with one metadata server, where every count must be exact |
| `test_quota_rollback.py` | Two servers may both evict for the last Put, as in 1 run of 46. One object was 6.4% of the limit, and the test allows 5% | The limit is four times as large. The 5% and the Puts are the same. It now allows the object or two that docs/tenants.md does |
| `quota_stock.py` | Its 400,000 Puts pass a quota of 1 MiB at about 600 a second, which is that quota's design. So a sound run took 520 to 790 s, and the runner ends a script at 600 | The Puts and the verdict are the same. Each publish of 2,000 must now end within 60 s, and the script has 1,800 |
| The fuzzer of a node's connection | Its disk never carried out the read that a status request can ask for | The disk now does |

The four cluster and fault tests that were changed passed 20 runs of 20 each on busy cores. The tiny pool's first round was added after that.

`test_a_standing_queue_of_writers_skips_demotions_until_the_disk_has_caught_up` took it for granted that the disk is slower than the processor. On busy cores it is not, so no queue stood,
and it failed 7 of 8 runs. Its flushes are now slowed, and its assertions are the same. Somebody who wrote neither the test nor the code under it found that cause, and tried that cure.

## Two failures of the fault campaigns

Each was seen once, on 32 cores at a load of 120 or 260, and its evidence is gone. So what follows are causes that fit all that was written down and
that give the same failure when forced. That they were the causes on those days is an inference. Both were forced on 7bf192d's code.

**A restore ended 1.054 s late, and its process noted no stall.** Two of the client's four workers began no call in that second.

A call may not end while a transfer can still write to its buffers, so it waits for the thread that moves its bytes. The recorder's watcher is another
thread, and sees only stalls that hit it too. One of a client's three native threads was held for 1.1 s with `ptrace`, while four workers restored with a timeout of 26 ms:

| Thread held | Runs | Workers that were late | By | The watcher's longest gap |
|---|--:|---|---|---|
| One of the two that move bytes | 4 | All four in three runs; one in the other | 0.79 to 1.08 s | 11 ms |
| The one that runs the logic | 2 | All four | 1.06 to 1.07 s | 32 ms |

The watcher notes a gap from 50 ms. So one mover that gets no core explains the lateness, the silent watcher, and that only some workers stopped. The earlier guess,
a slow write of the record, fits less well: all four workers append to one file, and would all have waited.

**A saved object was "unavailable" after 1.8 s,** with seed 285028105. A metadata server was stopping, and etcd took up to 0.5 s for a request.

A client gives up on a shard once its leader has been unreachable or stalled for `Timing::Failover()`, which is 1.2 s, whatever its timeout. A failover needs answers from etcd.
The busiest leader was killed, and 32 keys were restored at once with a timeout of 5 s, while every etcd member was paused over and over:

| Each pause | The two restores |
|---|---|
| None | Whole, at once |
| 0.5 s | Whole after 1.09 s; "unavailable" after 2.76 s |
| 1 s | "unavailable" after 2.89 and 1.22 s |
| 2 s | "unavailable" after 2.82 and 2.88 s |

docs/promises.md allows that answer while a failover waits for etcd. The checker allows it only if the nemesis has harmed etcd, and it does not see an etcd that the machine has slowed.

The checker is unchanged. Each pool now has [cores of its own](test-graph.md), which removes the load. Its etcd still shares a disk with the other tests, so
slow flushes could bring the second failure back. The seed is in `tests/faults/failed-seeds`.

## Seen once in the work on 0.4.0, and not explained

- `test_evictions_are_counted_for_the_tenant_that_suffers_them` counted 6 evictions and not 8, on a busy machine. It then passed 60 times of 60, on the new code and on 7bf192d.
- In one of four runs, a node that had been paused through 2,200 restarts of a metadata server was not heard for 60 s after it resumed. It logged nothing.

## A drive that is rolled back past thousands of Removes

This test of `test_bars.py` missed one kept object once. Its node had stopped with 225 replicas in memory, one more than it keeps, and moved one to the SSD after its restart.
The test then put back the catalogue from before that, and so destroyed the only copy itself. Puts have become faster, so demotions are further behind when they end. The test now lets those finish before it copies the catalogue.

## Not explained

`test_long_prompts_that_would_each_fill_one_placement_group` lost some of the victim's keys in one run on four busy cores, with runs but before placement by fill. It then passed 15 times of 15 with placement by fill, and 12 of 12 at bc46533,
mostly on two shared cores. Our guess is that evictions which heartbeats had yet to report made most nodes seem full, so that Puts stayed in their group.

## A rebuild with no restart

The fault pool `ailing` failed at 4c48f9e, on seed 77032612132999, with 879 Puts refused by a pool that had room. Two metadata servers had been cut off for 3.8 s, so the third led every shard alone. It was cut off 0.46 s after they
returned, and they rebuilt the shards, as R10 allows when the old set has no backups. Promise 9 then lets Puts wait 15 s, and these were refused within 12. The checker expected a rebuild only after a restart.
It now also expects one after that order of faults, once the last has lasted 3 s, and still not when all three are cut off together.

## A run that was "stored on [''] alone"

The pool `ailing` failed so at 9484a8c, on the same seed. A leader logs a replica's drop only under the keys that are still in its run. So if both keys are removed before the Put is confirmed,
the first has no nodes and no drops. The checker now also counts that object's later drops under its other keys, for that check alone. A made-up history in `test_checker.py` fails without that.
Five that differ from it in one fact must still be refused.

## Loosened checks that were put back

| Check | Now | What we learnt |
|---|---|---|
| A lagging drive excused any refused Put | Two racks must lag or be out. A full drive excuses nothing | Eight runs of `ailing` passed |
| A rebuild was inferred from the order of faults | A server must have logged it, and backups have 3 s to rejoin | 2 s is too little: after a cut, one took 2.2 s to hold every shard |
| A run's bad whole copy need not go | All eight must go | Reading again is not enough, and nor is a reader beside the bad copy. The test pauses the sound copy's node. Pieces are still read again: without that, two of eight stayed in one run of twelve |
| Gets began once one long Put had space | All eight Puts have their claims, and the Gets go on for 2 s | The old wait for two cannot end, since this node gives space to one at a time |
| Old drives that do not open at first | `tests/bugs/old_drive_opens_late.py` | One of 0.2.0 is withheld until `kvtarn release`. That is an open case |
| Messages against the last release's | `tests/formats/test_protocol.py` | |
| Only a scenario had a disk fall behind | The fixed seeds must reach that too | They do again |

`test_a_member_that_is_damaged_on_one_drive_is_still_read`, with pieces, missed its first read of one damaged member in one of twenty runs on busy cores. That check was not changed.
The open bug `one_bad_piece_called_corrupt` fits, but the read's reason was not recorded.

## A slow restart that was not waited for

`test_a_slow_restart_is_waited_for_and_costs_a_full_pool_nothing` failed once in CI at 4421d0c4. The output that was kept had no assertion, so the runner now ends with the failed assertions of every test.
By its duration, it failed after its wait of 16.5 s, and not by a timeout.

| Added to the test, at a load of 100 to 200 | Runs | Failed |
|---|--:|---|
| Nothing | About 370 | 0 |
| Random servers paused for up to 0.8 s | 48 | 0 |
| All of etcd paused for up to 4 s | 32 | 2, at the first Put |
| Random servers paused for up to 1.5 or 3 s | 36 | 13: nine on the checks that nothing was repaired, three at a Put, and one at a read |

While a second node is absent, a restarting node's replicas are made again at once, by design. So the test allows no absent node for 20 s, yet it ran on the shared cores. It now has cores of its own, and is unchanged.
That a stalled node was the cause in CI is an inference. The read that failed followed pauses of two members of etcd; its reason was not recorded, and its record and replicas had not been dropped.

## Repeats on overloaded cores

| Test | Cause | What changed |
|---|---|---|
| `server_without_etcd_keeps_shards` took 13.5 s of its 15 | The system: [the takeover waited for luck](bugs/takeover-waits-for-luck.md) | The system. It also has cores of its own |
| `shared_restore_waits_for_tail` failed 3 runs of 12 | Its 0.4 s included making connections and touching new pages | Restores of other keys do that first. It then passed 6 of 6, and still fails on 9484a8c |
| `restarted_drain_counts_as_empty` twice had a Put of its set-up not stored | Probably a node was absent for a moment, and each Put needs all three | It has cores of its own. Repeating the batch was undone, since a second reader found that looser |
| `line_quadratic` twice got 77% of its cap | Probably other work on its cores, from outside the run | Nothing |
| `starved_client_overloaded` failed 5 runs of 13 | The system: [a bug that is still open](bugs/overloaded-after-pause.md) | It has cores of its own. The bug is not fixed |
| `remove_flood` took 2.9 s of its 5 | The load | It has cores of its own |

`pod_has_no_node` failed in every run since 350fad02. Its made-up boot id made the folder's pool seem stopped, which commands now refuse. That id now begins as the real one does.

## Puts that were rightly refused after a rebuild

The pool `roomy` failed at 896d6e29, on seed 170347606885200, with 43 Puts refused by a pool that had room. A node came back empty just as all metadata servers were killed. A second node stopped 10 s later, during the rebuild, and so before any repair.
Objects with a piece on both could be neither read nor given up, and were read whole when the second node returned.

The checker allows such a refusal, but knew of lost replicas only from the leaders' logs, and no leader lived to log these. It already allowed for that in misses.
For refusals it now counts a node that lost its memory as the index was lost, until the pool next calls itself whole. Six made-up histories that differ in one fact must still fail.
A second reader confirmed that the refusals were right. Two of those histories are that reader's, and the first draft had excused them. The seed, the load and the limits are the same.

## Before 0.6.0

- **`cluster.record`** said "the pool is down" 2 s after `kvtarn restart` had returned. A server dropped any request for its map that came before it had joined, and a command asks only once.
  The server now answers it on joining. `Restarts.AServerAnswersARequestForTheMapThatCameBeforeItJoined` forces that order, which was inferred from the log's times.
- **`faults.pool-rolled-seed-671388432`** made 838 publishes in 100 s, and its pool never filled. Its servers were dropping each other and shedding requests, with no fault.
  A run of the engines' suite was sharing four cores of the machine, which were those of one of the two blocks. That this pool had that block is an inference.
- **`cluster.secrets`** waited in vain for a server that had only changed its `--advertise`. That was a bug of the new rule that a name fences nothing, and no matter of chance. The old address led to the newcomer, which now counts.
- **The mutant `copies_count_as_puts` survived** once the simulator's worlds drew their numbers differently. Only 5 of its scenario's first 120 shapes of pool catch it, and the scenario tried 12. It now tries 120.
- **`cluster.holds`** failed at 6028a78c with "the pool is down", just after `up` had returned. The system: a metadata server that outlives etcd's members says that it is ready until its next call, up to 0.9 s later, and exits then if their disks went back.
  Eighteen plain repeats passed. The test now stops those servers' threads for etcd, and so failed every time. `up` now waits until each has gone through etcd's log.
- **`pod_has_no_node write`** failed in the same run: the writer's own node took a piece of 19 Puts of 20. The cause was not found. That rule of placement [went](conversation-in-its-group.md), and the test with it. The rule is back within a group, with only its unit tests.
- **`cluster.bench`** failed at 9b462e01: four restores waited less than their links allow. The test was wrong. One of them was the writer's own, which now comes from near copies, and busy cores had hidden that in an earlier run. It now turns them off, and its limits are the same.
- **`cluster.fan_out`** had no read through a copy in one of four runs on busy cores. Its two readers on each node used to get a relay for their server. Since that has gone they need a crowd, and so a holder with 1.5 times the mean load.
  Eight holders among ten nodes can all be under that, by the luck of placement. That cause is an inference: 30 more runs passed, with 268 to 420 such reads. The test now has 16 nodes and the same readers, and 60 runs had 358 to 444.

## What tests side by side shared

`test_a_flag_beats_a_variable_which_beats_the_file` waited 60 s in vain for its node, once. The node's exit code and standard error were lost, and **the cause was not found**.
An earlier run's node had left an image under the same name in `/dev/shm`. A node deletes that as it starts, and it was untouched. So this node ended, or stood, before it had its memory.
What can stop it so early is its `bind` to port 0, a lack of memory or threads, or a signal.

| Guess | Trial | Result |
|---|---|---|
| The old image stopped it | The test, on that very image, with the clock set back | It passed |
| A race as a node joins a new pool | 1,260 starts in 63 pools, on overloaded cores | All joined |
| No port was free | 1.1 million binds, with up to 24,700 of the 28,232 ports in use | None failed. The greediest test that was sampled uses 15,000, and the next 7,600 |
| It crashed, or was killed for memory | The kernel's log | Nothing |
| Another test signalled a stale process id | Not tried. In the whole run, the 32,768 ids went round in about 45 s | Possible, but the window is a few milliseconds |

A failed `wait_until` now prints the exit code and standard error of each program that the test started and that has ended. And `alone`, in `tools/common.sh`, gives each run of pytest
and of the unit tests what the bugs' scripts already had: a network, mounts, process ids and a `/dev/shm`. Without the privilege it runs them as before. Putting this in the runner was set aside, since the suites' scripts
install packages first. These hazards were found by reading, and none is known to have failed a run:

| Hazard | Rate | What changed |
|---|---|---|
| `test_a_fleet_that_is_killed_leaves_nothing` waits until no process has its namespaces' numbers, and the kernel gives those to the next test that asks | Three new namespaces in a row got the same number | It sees only its own processes |
| The harness signals the ids in `pool.json`, and asks whether they still run, after another test may have got them | Not measured | Its own ids |
| A drive that one test had mounted was copied into each namespace that another made meanwhile, and so outlived its `umount` | Not measured | Its own mounts |
| The tests of near copies resolved a node's descriptors, and failed if one closed meanwhile | 1 listing of 8,797, beside a loop of `kvtarn status` | `open_files` leaves such a one out |

The search for more found none. One pass cannot show that a whole run passes nine times in ten.

| Tests | Load | Runs | Failed |
|---|---|--:|--:|
| The bugs' cases on shared cores, but `old_etcd_splits_pool` | 1.5 to 2.8 times what the runner allows | 468 | 0 |
| `cluster`, `formats`, `deploy`, `monitoring` and `python`, but the two that take most memory | 2.5 to 2.8 times | 231 | 0 |
| Cases and files of `cluster` that changed since 0.5.0, four times each | 2.5 to 3.2 times | 304 | 0 |
| Cases that must show their bug every time | 0.7 to 3.2 times | 86 | 0 |
| Cases and files of `cluster` with cores of their own | Four cores | 81 | 0 |
| Fault pools, on fresh seeds | Four cores | 9 | 0 |

## `fork_after_new_client`, once

One child of 520 got nothing, in a run of CI beside builds, at a load of over 100. No call had timed out, so it was probably told "unavailable" by a pool that had stalled. That is not shown:
16,000 children on free cores, and 2,100 with ten pools on two cores, all read their object.
