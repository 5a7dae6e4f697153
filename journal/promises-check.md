# The promises, checked from outside

Real pools are run under load and faults. Their clients write down every call, and a checker holds that record against the promises.
The list below comes from the requirements, the README and `docs/`. Whoever made it and ran the check had written none of the system,
apart from one log line and [one fix](#what-failed). [The check of release 0.1](promises-check-0.1.md) has the checker's origins.

To repeat it on one machine:

```
./dev test faults --seconds 420 --slow-links
./dev test upgrade && ./dev test faults --seconds 400 --last-release build/last-release
./dev test faults --seconds 200 --pool memory --quota 150MiB
```

[Its README](../tests/faults/README.md#on-ten-machines) has the command for ten.

**After the last fix, c03f09f, no run broke a promise, on one machine or on ten, and nothing was excused by hand.** One of those runs
[failed its check of coverage](#still-open).

## What is promised

The first five are the requirements' own. The last column names the checks as they report.

| Promise | Bound | Held by |
|---|---|---|
| A read returns one completed Put of its key, or nothing | No wrong byte | `bytes` |
| A stored object stays until it is evicted or removed, or too many of its nodes are lost | By default any one node or labelled rack may fail, and after the repair another. With N whole copies, N − 1 nodes | `saved`, `stored` |
| Leased space is not freed, across failovers too; and leases end | 2 s from a lookup; 10.2 s | `lease`; `liveness`: empty within 15 s of a Clear |
| Concurrent Puts have one winner, and "exists" needs another Put | 1 | `winners`, `exists` |
| A call ends, and then leaves its buffers alone | Its timeout | `deadline` (1 s of slack), `buffers` |
| "Refused" and "exists" bytes are never read | 0 | `losers` |
| A silent node's replicas are kept | 13.5 s | `replicas` (12 s) |
| A node that is asked to stop keeps its memory | All that it knew to be published | `kept` |
| Damage on a disk is found before `status` trusts that disk | | `replicas`, `saved`, with torn disks |
| One or two metadata servers, or etcd, may fail | Under a second | `saved`: no read with 5 s may fail |
| A metadata server that loses its callers is reached through another | A second | The same |
| A shard with no copy is rebuilt from the nodes | Puts after 12 s | `saved` (8 s), `liveness` |
| A read fails for slowness only if the links to its holders cannot carry it | | `saved`, by [arithmetic](../tests/faults/README.md#what-a-slow-link-explains) |
| A dead writer's space returns, and lost replicas are made again | 5 s; "a bounded rate" | `liveness` (10 s; 45 s) |
| A Clear is final. So is a Remove, but for absent nodes and old disks | 0 reads | `cleared`, `removed` |
| A Remove, a Clear and a Put each act once | | `saved`, `winners`, `removed`, `cleared` |
| A quota evicts nothing under lease | | All, with `--quota` |
| Each release works beside the one before, in any order and back again | | All, with `--last-release` |
| SIGTERM ends a server cleanly, and none dies by itself | | The nemesis, `crash` |

The documents promise more than such a record can show. Each of the rest has tests, which this check looked for but did not run again.
They are in `tests/cluster` unless they say otherwise.

| Promise | Held by |
|---|---|
| The times of failovers; leases are neither cut short nor stretched | `test_failover`, `kvtarn bench meta`, the simulator |
| In a storm only the winner's bytes move; a dead writer's key is free in 1 s | `test_storm` |
| Overload is refused early; memory and sockets are bounded | `test_overload`, `test_node`, `test_hostile_peers` |
| A byte costs 1.25; a prompt stays on few nodes; a Put that cannot be protected is refused | `test_pieces` |
| The order on a link: Puts get their tenth, turns lapse, what cannot begin in time is shed | `tests/unit/peer/link_queue_test.cc`, `tests/unit/client/restore_call_test.cc` |
| Slow nodes are marked; hot chunks spread | `test_slow_node`, `test_fan_out` |
| Puts go around a rack that is cut off; a client that is cut off fails at once | `tests/faults/test_partitions.py` |
| What was on SSD outlives a crash; each drive fails alone; the write budget | `test_ssd`, `test_bad_disks`, `test_several_drives` |
| `--may-restart`, `kvtarn roll`, drains | `test_may_restart`, `test_roll`, `test_rolling_restart`, `test_repair` |
| Recovering etcd loses no chunk | `test_etcd` |
| Tokens and TLS; no stranger or tenant can hold up the others; quotas | `test_credentials`, `test_tls`, `test_strangers`, `test_noisy_tenants`, `test_tenants`, `test_quotas` |
| To an engine every failure is a miss, and only servers with the same state share it | The `python` and `engines` suites |

### Has any been narrowed?

`docs/promises.md` and `docs/rules.md` were compared with those of 371d929.

- **"Until every replica is lost" became "until too many of its nodes are lost".** Two deaths lose an object, as before. But they can now be
  any two of five nodes, and not one particular pair. That is the known price of [pieces](pieces.md), and the documents say so.
- **A removed key can return from kept memory that an operator has rolled back.** It is the old exception for rolled-back disks, for a new feature.
- **A quota is a new reason for eviction,** and only where one is set.

None was changed to fit a failure. Promise 12 became wider: a Clear too acts once.

## What changed in the check

Last time the runs on real machines failed, and their objections were excused by hand. They were also scripted by hand, so nobody could
repeat them. `machine.py` now makes such a run from a seed, and the checker's verdict is the only one.

**Two excuses are new.** Each has stories for both sides in `test_checker.py`.

| The checker demanded | It now allows | Commit |
|---|---|---|
| Every read behind a capped link, however many bytes were asked of it | A failure, if the record shows more bytes wanted over a link that the read needed than that link carries by the deadline | 802226a |
| An answer while two metadata servers had lost the caller and the third had no power | A failure for those callers, in that overlap | 0da1c45 |

The first has explained 15 misses in all the runs below, and a few in a rehearsal. It did not excuse the bug with slow nodes, whose failures
looked like overload. [A second reader](#the-checker-for-pieces-racks-and-slow-links-802226a-0da1c45-764c817) narrowed it further.

**The rest is stricter.**

- Only an object's own holders explain its loss. Before, any two failed nodes did.
- A labelled rack counts as one node.
- A replica that was evicted or moved by itself is no loss. Nor is one that `kvtarn status` has since called repaired (764c817).
- Each stored object must be on enough nodes in enough racks.
- On several machines, a client's stall no longer excuses the servers.

**Can it fail with pieces?** A bug was planted in 7b3d991 for the occasion: when one piece is lost, the others are dropped as if evicted.
One run of 100 s objected 17 times (seed 215631822), and the simulator failed 42 seeds of 1,000.

## Every run

Seeds were fresh unless the table says otherwise. The seconds are those of faults, for each pool.

**One machine:** 32 cores shared with other work, at a load average of 15 to 300, with a network namespace for each process. A run has four pools
unless it says otherwise. A failed run's number is that of its objections.

| Commit | Run | Seed | Calls | Faults | Verdict |
|---|---|---|--:|--:|---|
| 70227cf | Slow links, three pools, 300 s; two copies and the old checker | 978457478 | 280,520 | 450 | **Failed:** 6 |
| Just before 802226a | A rehearsal of `machine.py` in namespaces, `ssd` and `racks`, 120 s | 2774, 18561 | 80,838 | 121 | **Failed:** 1 |
| 802226a | Slow links, 300 s | 554317168 | 285,537 | 582 | **Failed:** 5 |
| 69dcc10 | 400 s | 726205255 | 193,377 | 687 | Passed |
| ce9ad9f | Slow links, and upgrades within one protocol, 360 s | 27340270 | 442,675 | 707 | Passed |
| 70c518d | Slow links and no other fault, two pools, 150 s | 929378609 | 114,789 | 17 | Passed |
| 70c518d | Slow links, 400 s | 186652805 | 435,127 | 771 | Passed |
| 764c817 | Upgrades from 0.2.0, 400 s | 403905344 | 220,528 | 696 | **Failed:** 51 |
| 3ce60e3 | The same seed, after the fix | 403905344 | 355,836 | 692 | Passed |
| 38eb24a | Slow links, 420 s | 934317380 | 572,774 | 824 | Passed |
| 38eb24a | A quota, one pool, 200 s | 289947304 | 84,680 | 87 | Passed |
| 42bf83a | Upgrades, 400 s | 96683464 | 713,551 | 701 | Passed |
| 1e284b8 | Slow links, 360 s | 807107037 | 455,293 | 700 | **Failed:** 4 |
| 1e284b8 | Upgrades, 360 s | 243197179 | 566,602 | 627 | Passed |
| 1e284b8 | A quota, 360 s | 734151070 | 146,907 | 147 | **Failed:** 1, of coverage |
| acb4abf | A quota; the same seed, with the checker mended | 734151070 | 164,097 | 147 | Passed |
| aa36cef | Slow links, `roomy`; the same seed, with the checker mended | 807107037 | 120,044 | 172 | Passed |
| aa36cef | Upgrades, 340 s | 583517531 | 642,255 | 601 | Passed |
| aa36cef | Slow links, 340 s | 682201436 | 480,811 | 651 | **Failed:** 2, in one restore |
| c03f09f | Slow links; the same seed, after the fix | 682201436 | 469,786 | 649 | Passed |
| c03f09f | Slow links, 280 s | 70860137 | 371,215 | 561 | **Failed:** 1, of coverage |

**Ten machines:** virtual ones of 2 to 4 cores, 500 s. Machines lost power about every 20 s, now and then all at once, which dropped
unsynced writes. Single links were capped at 50, 100 or 200 Mbit/s, or all at 200. In spells of 20 s, every round trip took 20 to 80 ms and 1%
of packets were lost. The clocks were corrected to within 5 ms.

| Commit | Pool | Seed | Calls | Faults (power losses) | Verdict |
|---|---|---|--:|--:|---|
| 69dcc10 | `ssd` | 108551358 | 100,513 | 271 (31) | Passed |
| 69dcc10 | `racks` | 108551359 | 103,584 | 257 (26) | **Failed:** 152 |
| 38eb24a | `ssd`, with 51 upgrades and rollbacks between 0.2.0 and that commit | 16710096 | 94,528 | 283 (38) | Passed |
| 38eb24a | `racks` | 16710097 | 105,968 | 270 (40) | Passed |
| c03f09f | `ssd`, with 26 upgrades and rollbacks | 517330912 | 67,769 | 195 (14) | Passed |
| c03f09f | `racks` | 517330913 | 68,276 | 159 (10) | Passed |

The two of 38eb24a also pass the checker as it stands at aa36cef. Those of c03f09f lasted 300 s, and had no spells of delay and loss.

No run showed a wrong byte, an early free, a second winner, a lost object, leaked space, a crash or a late call. Every objection but two, of coverage,
was a read that failed although its object was there.

### What failed

| Seen at | What happened | Fixed in |
|---|---|---|
| 70227cf, 802226a, 69dcc10 | With one node or rack slow, readers of a hot chunk timed out although its other holders were well. Its fan-out copies went through the slow node, and readers stayed with them. | d50c99c, c9aa5b3 |
| A rehearsal just before 802226a | A node took 1.3 s to find its way round to a metadata server, which called it absent meanwhile. | a21a9ff, in part |
| 69dcc10 | 150 reads failed while no way led to any metadata server. The checker was wrong. That record does not name the callers that were cut, so it fails still. | 0da1c45 |
| 764c817 | In mid-upgrade there was [no way round](bugs/early.md#saved-objects) to a metadata server of the last release. | e58468d |
| 1e284b8 | Four reads timed out with one node cut off and another at 50 Mbit/s. The checker took the target of a later repair for a holder. With the real holders, 1.08 to 1.18 times the link's bytes were wanted. | aa36cef |
| 1e284b8 | A pool under a quota filled, which the check forbade. Two of its five nodes were down, and the rest were smaller than the quota. | acb4abf |
| aa36cef | Two nodes took 1.35 and 1.5 s to find their way round, and one restore said "unavailable". | [**Not fixed**](#still-open) |
| ec7fe80, with `--slow-links --seed 70860137` | A restore of a single copy of 1 MB timed out behind a link of 50 Mbit/s that could have carried it. [The node kept no order there.](slow-links.md) | 787d862 |
| 65a3413, `operated` | One object kept a sixth piece for 20 s after a rack's return. The log does not name the nodes that repairs went to, so the cause is an inference: a duplicate in a rack of its own was freed first, and each holder of the other duplicate shared its rack. Duplicates in shared racks now go first, and if neither can go, a piece moves. | The commit that adds this row |
| Before d9fa449 | The `rolled` pool only just filled, and once did not. [Placement could not see its room.](eviction-policy.md#why-a-tiny-pool-with-ssds-does-not-fill) | 4b3b7fd |

The run at ce9ad9f passed with the first of these bugs still in it. One clean run proves little of a rare coincidence.

## Tests that their authors changed

Each change to a test's or checker's strictness since 371d929 was read by someone other than its author. The verdicts are by reading,
unless they name a planted bug.

| Change | Verdict |
|---|---|
| The simulator's `MayHaveGone`, for a Clear | Stricter: a Clear takes only Puts that began before its cutoff. |
| The same, for pieces | As strict. With one piece it is the old rule, and it catches the bug that was planted above. |
| The same, for a quota (e1baf1e, 1a71b02) | As strict outside the one namespace that has a quota. Inside it, `saved` is off once all that was ever stored could exceed the limit. |
| The simulator's `unchecked`, `RestartNode`, `StrandMeta` and `SplitRacks` | Stricter: new checks and faults. A node that stops now owes its memory. |
| `keys.py`: an unconfirmed Clear, and `_successions` | Stricter. Three stories gained the logged removal that `_successions` needs, and still forbid the same thing. |
| `keys.py` and `checker.py`: torn disks; `kept`; `_spoil`; `strand` | New faults. A torn disk is an excuse only until `status` trusts its node. A spoilt image counts as a kill. A strand excused nothing. |
| Faults on a disk hit one of a node's drives (e4f3005) | As strict. Three nodes of five still have only one. |
| `--quota` asks that the pool was never full (e1baf1e) | As strict. Otherwise the evictions need not be the quota's. |
| The adapters' test of an outage looks up once more | As strict. Loads and saves now give up separately, and no assertion went. |
| Fourteen unit tests went with the old transfer code | **Weaker for a time:** the new queue had none. Successors came with d50c99c and 8551c59. |
| A scenario no longer limits its client to one stream | As strict. It still demands that a broken read was resumed. |
| Tests that counted two copies count pieces (ebfa6e6) | As strict: the counts are still exact. |
| Placement gives nothing to a node that evicts a hundred times too soon | The design changed, and a second node keeps the test of proportion. |
| The protocol's test compares numbers, not names (e1d91af) | As strict for all that is sent. |
| A demoted replica is freed at once (48591c3); a writer waits in the test of a hung disk | The design changed. The old case is kept, under a lease; the second keeps its assertion. |
| The simulator fails `bytes` where a fuzzer made it crash (32ebcb8) | As strict. |

### The checker for pieces, racks and slow links (802226a, 0da1c45, 764c817)

Somebody who wrote none of it compared it with the checker at 371d929, and wrote histories of broken pools for it to excuse. The rules
for strands, racks and repairs held. Twelve histories were excused that should not have been. 2e80714 forbids them.

| It allowed | It now needs |
|---|---|
| A cap that ended as the read began, or began as it ended (two histories) | The cap to cover the read, but for a second at each end |
| Bytes that were delivered before the cap, or asked for just before the deadline (two) | Only the part of each read that lay between the two |
| A fifth of an object charged to each of two slow nodes, when an eighth would do | Holders that are not slow to give all that they have |
| A chunk on a free link to fail with a crowded one in the same call | That very chunk to need the link |
| On ten machines, a stall of 0.25 s to count as 4 s out of service (two) | A stall of over 1 s, as on one machine |
| An earlier object's nodes, or an earlier "unknown" Put, to count against the key's next object (three) | A vacant key or a rebuild since the last Put |
| Pieces where whole copies were asked for | Never allowed |

The first five rows were looser than the checker at 371d929. On the records of eight earlier runs the narrower rules added one objection.
It fell within the failure that e58468d mends. With the new rules, one run each caught `racks_ignored` (`stored`, `saved`, `winners`) and
`absent_means_gone` (`replicas`, `kept`). One run of 60 s missed `stored_with_a_piece_missing`, whose catcher is the simulator. No bug
was planted for slow links, so only written histories try that rule.

Two excuses are still wider than the promise, though no wider than they were. After a rebuild, a node that was only asked to stop
counts as having lost its memory, and no repair is credited. And a node that has dropped any replica of an object, even by moving it
to SSD, may have passed it to any other node. So once two of its pieces have gone to SSD, the failure of any two nodes in different racks excuses its miss.

No promise was narrowed to fit a failed check. Promise 2 says "too many of its nodes" in place of "every replica", because that is what
pieces are; one node may fail, as before. The new exceptions, for quotas and for kept memory that is rolled back, came with those features.
38eb24a adds that three metadata servers cannot carry the target load through a failover. That is a measured miss, and is stated as one.

| Rewritten test | Verdict |
|---|---|
| `test_vllm.py` (1104220), by reading | Every old test has a successor, and one is **weaker**. Two ranks in bfloat16 had to answer bit for bit as the server that saved. Now they must agree to within 0.1 of a log-probability; only `test_mover.py` still compares bits. Most servers now run with `always_load`, which is not the default. |
| `restore_call_test.cc` and `link_queue_test.cc`, for the tests that facb6e2 deleted | Two assertions had no successor: a tiny restore never waits, and a hopeless one is not carried on with. With both behaviours broken, every test of `RestoreCall` passed. Each now has a test, which fails then. The rest have successors, or went with their mechanism: reports of crowding, and Puts going before repairs. |
| `ADiskThatHangsIsBypassedAndThenGivenUp` has a writer waiting (fde08de), by reading | As strict. Its assertions and times are the same. |

### The last changes to checkers, read by somebody else

| Change | Verdict |
|---|---|
| A later repair's target is no holder behind a slow link (aa36cef) | The old rule was wrong, but the new one was **too loose**. A rebuilt shard logs no loss, so a replica repaired after a rebuild was not counted. ed7708d forbids that history. The record that had failed still passes. |
| Under a quota, a pool may fill while it lacks nodes (acb4abf) | The old rule was wrong, but the new one was **too loose**. A run could pass with no eviction by the quota. ed7708d needs ten while every node is up; the run that had failed has 11,894. No check here compares a tenant's bytes with its quota. |
| The simulator fails `bytes` where it crashed (32ebcb8); an idle node repeats its proposal (1e284b8) | By reading, the first is as strict: only the fuzzers excuse that check. The second only adds an assertion. |
| The simulator follows a piece that a leader moved (1c58058) | Accepted, by reading. The copy must be of that piece, published before the original was freed, and lost, and its node must have stopped afterwards. It does not ask that the stop was what lost it. |

## An operator's acts

Release 0.3.0 adds promise 13, and changes how a pool waits for a restart. Somebody who wrote none of that listed what the documents
promise an operator, and added [two pools](../tests/faults/README.md#an-operators-acts) to the fault suite. Nothing in `src/` was changed for it.

| Promise | Bound | Held by |
|---|---|---|
| While `status` is healthy, any rack may be lost; when the gate says yes, what was named may be | 0 objects, but for single copies | `gate`: they are killed and wiped at the first yes |
| The gate says no while a repair is pending, after `retire --dead` too; and while a node of another rack is away, stopping or out of a client's reach | | `gate`: it is asked in each of those states, and a yes is acted on |
| Exposed objects are counted through new labels, drains and failovers, or the count is unknown. Their pieces move when there is a rack for them | | `gate`; the pool must allow a rack's loss again within 90 s |
| `drain` and `retire` return when the node holds nothing | | `drained` |
| A node that gets SIGTERM keeps its memory and is waited for, so a roll evicts nothing | 2 minutes | `kept`, `waited` (17 s), `rolled` (1%) |
| What was lost is repaired, under load | "Bounded" | The same 90 s |
| A node that was given up brings its pieces back. A surplus is freed, but only if the rest outlive any rack and no lease covers it | "Within seconds" | `liveness` (20 s), `gate`, `lease` |

These are promised too, and this check does **not** try them: that a second absence ends the wait for a restart; that a fragment is kept for an
hour; that repair goes on while Puts are refused; that a reader's complaint drops nothing; that a surplus is freed only once its stand-in has
been read back; that the gate heeds unchecked replicas; `kvtarn roll` itself; retiring a metadata server; and any of it beside release 0.2.0.

### Its runs

All were on one 32-core machine that other work kept at a load of 20 to 130. The commit is that of the servers. *Losses* are the nodes and racks
that were destroyed on the pool's word. Runs with the tests' first and second drafts are marked; the rest used a third, which was [later made stricter](#the-easings-were-undone).

| Commit | Pools | Seed | Calls | Losses | Verdict |
|---|---|---|--:|--:|---|
| 6a26f17 | The four with a nemesis, `--slow-links`, 280 s | 70860137 | 139,540 | | Passed. `ssd` reached 96.7% |
| 6a26f17 | The two with an operator; first draft | 671388432 | 60,061 | 14 | **Failed:** `rolled` was not 95% full again within 90 s (a) |
| 6a26f17 | The same; first draft | 303096566 | 100,842 | 25 | **Failed:** `rolled`, 3.4% (b) |
| 6a26f17 | All six; second draft | 705325093 | 269,465 | 27 | Passed |
| 39a1ffa | The two, 400 s; second draft | 881669052 | 326,167 | 104 | **Failed:** `rolled`, 1.7% and 15.2% (c); `saved`, one read (d) |
| 39a1ffa | All six; second draft | 192430471 | 187,109 | 28 | **Failed:** `rolled`, 1.4% (c); `deadline` in `ssd`, one call (e) |
| 39a1ffa | All six; second draft | 189230106 | 151,038 | 24 | Passed |
| 87ba88a | The two, 400 s | 881669052 | 422,748 | 104 | Passed. Three rolls evicted under 1 MB each |
| 87ba88a | The two | 192430471 | 98,812 | 30 | Passed |
| 87ba88a | All six | 517337875 | 197,086 | 26 | Passed |
| 87ba88a | The two, on loopback, 40 s | 221917260 | 80,347 | 25 | Passed |
| 4b841f3 | All six | 964376152 | 249,054 | 26 | Passed. The two new pools ended first |

**No allowed loss cost an object or a read in any of them.** Four of the five failures led to a change of the new tests, by their own author:

- **(a)** Ten small nodes [fill unevenly](eviction-policy.md#why-a-tiny-pool-with-ssds-does-not-fill), to about 90%. So `rolled` now counts as full
  when every rack has a node at 95%. That asks less than is asked of the other full pools. It is full enough for 3cd7f4d to lose 29%.
- **(b)** All of those evictions came in the first 3 s after the last Put that filled the pool. The roll now begins when evictions have stopped.
  They may in part have been those of (c).
- **(c)** **Reading a full pool with SSDs evicts from it,** with no Put and no fault, and did so at 3cd7f4d too. In two trials, one reading of
  every object cost 8% and 10%, while seven restarts of racks with no reads cost none. The count of moves between tiers rises, and so does that of
  evictions declined for a lease. So the likely cause is that a promotion forces a demotion before its own spare can be freed. The check
  kept its limit, but was changed to only look large objects up during a roll. Its Puts had already been cut from 4 KiB to 32 bytes.
- **(d)** A restarted node took 4.3 s to listen, where the checker allows 4, and its single copy was rightly unavailable. The operator now ends a
  fault when the node listens, and not when its process starts.
- **(e)** A restore with 26 ms ended 1.054 s late, where 1 s is allowed. The load was about 120, and another client stood still for 0.83 s just then,
  but this one noted no stall. The cause is **not known.** Nothing was changed, and that pool was not run again with that seed.

The new checks can fail:

| Servers | Seed | What objected |
|---|---|---|
| 3cd7f4d; second draft | 208027231 | `gate` 225 times; `rolled`, 29.6%; `retire` never ended, in both pools |
| 3cd7f4d | 671399151 | `gate` 672 times; `waited` 1,611; `rolled`, 29%; a surplus stayed; `winners` once; a drain never ended, in both pools |
| 39a1ffa with `gate_forgets_retired_node`; second draft | 648217194 | `gate` 637 times |
| The same with `changed_record_not_marked` | 630369961 | `gate` 599 times |
| The same with `gate_trusts_unanswering_node` | 998483316 | `gate` 234 times |

Only a written history has made `drained` fail. Nor did any run meet the faults of the gate that the scenarios of 4b841f3 show, so these pools are no substitute for those.

### The easings were undone

A third reader judged (b) and (d) to be right, and (a) and (c) to be weakenings that hid defects. So both were undone. The roll reads every object back, its clients
put up to 4 KiB, and the pool as a whole must be 95% full. The defect behind (c) [was fixed](ssd-tier.md#reading-a-full-pool-evicted-from-it). For (a), the
operator now asks how full the pool is after every 8 Puts, and not every 32. These runs followed:

| Servers | Pools | Seed | Verdict |
|---|---|---|---|
| c392bff | `rolled` | 192430471, 303096566 | Passed |
| c392bff | `rolled` | 671388432 | **Failed:** the roll evicted 1.1% |
| A trial that was dropped | `rolled`, four at once | 192430471, 671388432, 881669052 | **Failed:** 1.7% to 3.2% |
| The same | The same | 303096566 | **Failed:** the pool was only 94.0% full after 90 s |
| 922c2ac | `rolled`, four at once | Those four | Passed. Under 0.3% was evicted, and the pools reached 95.2% to 96.4% |
| 922c2ac | All six | 761876237 | Passed |
| ec7fe80 | All six | 879198391 | Passed |
| ec7fe80 | The four with a nemesis, `--slow-links` | 70860137 | **Failed:** `saved` in `memory`, one read ([still open](#still-open)). `ssd` reached 97.6% |

From 922c2ac on, the roll also wants a node at 95% in every rack, as a fourth reader asked. That reader counted (d) as an easing too, since a node's start
may now take 90 s. The third did not, since no promise bounds it. It has been left as it is.

### Changes to tests since 3cd7f4d, read by somebody else

| Change | Verdict |
|---|---|
| The simulator's `MayHaveLostStandIns` (af2f038) | A new excuse, so **looser**, but needed: without it 2 seeds of 30,000 fail (107434 and 116585). In the first, replicas were freed and then all power failed. It was too loose in one way: a stand-in counted as gone if its node had been given up *before* it was verified, which is the usual way to get a surplus. It must now have gone afterwards, and 36,000 seeds and 600 of an operator's still pass. It still does not ask that the surplus was really freed, since a lease can delay that. |
| The simulator's ledger (af2f038) | As strict. Labels differ from the settings' only where a node is given a new one, and `verified_at` serves only that excuse. |
| The simulator's `RestartNode` (af2f038) | As strict. Half of its restarts now announce a return, and the other half are as before. |
| `leader_eviction_test.cc` and its fixture (af2f038) | The design changed, and both tests keep their assertions. A bad replica is now found by a node, and a new test forbids a drop on a reader's word. |
| `tests/mutants/run` (af2f038) | As strict. An operator's seed is replayed with no bug, as any other seed is. |
| `spec/pieces.pml` (af2f038) | **Slightly looser.** The publish now displaces a fragment, and cleared what was owed with no assertion. It now has one, and the model holds in all 23,182,042 states. |
| `memory_image_test.cc` (89d38da) | **Slightly looser.** The tests of damaged, copied, foreign and expired images came to run only with a token, whose signature could catch those by itself. They now run with and without. |
| `in_doubt_test.cc` (6a26f17) | As strict. `Remove` resets its flag, so that it can be called twice, and three scenarios were added. |
| The three tightenings above, the engines' test helpers, and the edits to `keys.py`, `checker.py` and `load.py` | Read by a third person: as strict or stricter, and the older pools' checks are unchanged. |
| The simulator's `run.cc` | It now raises a quota that really refuses the final Puts. That is an excuse which 3cd7f4d lacked; the same reader judged it right. |

## Still open

- **A roll evicted 1.8% of a full pool** at 6300f09, where 1% is allowed. [A cause that fits](bugs/roll-evicts.md) has since been forced and fixed.
- **One restore ended 1.054 s late** on an overloaded machine, which is (e) above. Its cause is not known. In that second, two of the process's four
  workers began no call at all, where each begins about thirty a second. That points to the machine, but the recorder noted no stall, so the run stands as failed.
  One thing that the recorder cannot see is a single thread that is held up, as by the write of its own record between noting the time and making the call. That is a guess, and the
  checker is unchanged. In nine later runs on four busy cores, no call ended more than 95 ms late.
- **One restore said "unavailable" after 1.8 s** in `ssd`, with seed 285028105, at 3cd7f4d and a load average of 260. One metadata server was stopping, another had just woken, and etcd took up to 0.5 s for
  a request. The cause is **not known.** The same seed passed in one later run, which proves little, since a seed does not fix the timing.
- **One pool of the last run was never 95% full,** as the checker demands: `ssd`, with seed 70860137, reached 94.9%. It broke no promise.
  [The causes](eviction-policy.md#why-a-tiny-pool-with-ssds-does-not-fill) were found later, and then [one more](bugs/pool-does-not-fill.md). After that, `ssd` was that full in 36 readings
  of 90. `memory` has the thinnest margin: 8 readings of 55, and a peak of 96.5%. Each is one run.
- On a very busy machine, a node has taken 1.5 s to find its way round to a metadata server, where a second is the design. The cause is
  not known. Since c03f09f, lookups wait for such a node and do not fail.
- The runs of c03f09f were made by the author of that fix, with the independent recorder and checker unchanged. The runs with a quota, and
  those with upgrades on one machine, were not repeated after it.
- Release 0.2.0 has the bug with slow nodes. So slow links and upgrades were combined only in the pool with SSDs, and once at ce9ad9f.
- Not every setting is the default. Memory is small, so that pools turn over. The SSDs have no write budget, so that they fill.
  All pools but `racks` have two threads in each node and client.
- Five nodes give at most three data pieces. Only `racks` has four, and it has no SSDs.
- The checker does not judge refused Puts while faults last, since none is promised.
- Nothing was recorded at the operator's size. Nor with TLS, failing drives or `kvtarn recover` among the faults.
- The nemesis kills every metadata server about every two minutes. After that the checker accepts the loss of any object two of whose holders
  have restarted since its Put, even if they kept their memory.
