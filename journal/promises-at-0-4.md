# The promises of 0.4, checked from outside

*What this entry calls 0.4.0 is work that was [never released](set-aside.md). The release is 9484a8c.*

This holds real pools to [the promises](../docs/promises.md), which include the brief's, and to [the frozen list](promises-list.md). Whoever ran it had written none of the system, and wrote the fixes below.
**26 runs recorded 672,861 calls under 1128 faults. No wrong byte was read, and no saved object was lost without a cause.** One call broke a promise, and that is fixed.
They used the `check` build, two at a time on five cores. Later commits than 6312faa1 need [the check again](#repeat-it).

## What was found

| Bug | Now |
|---|---|
| [A tenant at its quota evicted another's objects from a pool with room](bugs/own-tickets-fill-the-pool.md) | Fixed |
| [A prefetch promoted only what fitted into the free memory](bugs/prefetch-outruns-demotions.md) | Fixed |
| [A member with a wrong checksum stayed](bugs/wrong-member-checksum-stays.md) | Fixed for a run in memory |
| [A rank was told "overloaded" for another's hurry](bugs/hurried-fetch-declines-all.md) | Fixed |
| A superseded member returned in a rebuild, once its successor had been evicted. If the key had been removed, it did not. | Ended by [erasure](erasure.md), once that has run |
| A removed member returned when etcd lost the Remove, and the pool was released without repeating it. A plain key did not, and the promises of 0.3.0 forbid it while the holders are present. | The same |

The last two were each tried once on real processes before erasure was merged, and once after.

## Each promise

Numbers are those of the manual. A name in the second column is a check of [the fault suite](../tests/faults/README.md). Two prompts in five have grouped keys, whose runs overlap. All of these held, but as noted.

| Promise | Checked by | How much |
|---|---|---|
| 1, 6. Only the bytes of one completed Put, and never a loser's | `bytes`, `losers` | 1,569,865 hits, with every byte that they returned |
| 2, 9. What is saved stays readable, whoever leads | `saved`, `replicas` | 205,768 failed reads of saved keys, each with a cause but that one |
| 3. A lease keeps its space | `lease` | 126,973 hits late in a lease |
| 4, 8. Leases end, and a dead writer holds nothing for long | `liveness`; directly | 300 leases outlived two leaders, and had ended after 2.2 s. A key was free in 1.0 s, and its space in 1.6 |
| 5. One winner | `winners`, `exists` | 124,261 Puts stored, and 326,385 told "exists" |
| 7. Calls end, and leave their buffers | `deadline`, `buffers` | The latest was seen 170 ms past its deadline |
| 9. Failovers are quick | Directly, once each | 0.07 s after a kill, and 0.32 after a pause. After two pauses 0.71, against 0.65 and a swap |
| 10 to 12. Clears and Removes last, and act once | `cleared`, `removed`, `saved` | 256 Clears and 8,125 Removes |
| 13. What `status` or the gate allows costs nothing | `gate` | One run each of `operated` and `rolled` |
| 14. Nothing older than its greatest age is found | `expired` | 19,710 reads that missed for their age |
| 15. Erasure | No payload in any drive's files, within 30 s of the last audit | 10 pools |
| A pool with room evicts nothing, whatever its drives do | `saved`, `refused` | 12 runs; drives lagged or filled 18 times |
| Lost packets cost only time | They excuse nothing | 91 spells of 3% for one host, or 0.5% for all |
| A restore of etcd holds older objects, and loses none | `removed`, `cleared`, `saved` | 23 restores, in three ways |
| Shared buffers give the same answers, while ranks and keepers die or pause | Every check. The mutant `slot_serves_any_object` fails `removed` and `winners` | 80 GiB copied |
| Probes and wishes tell the truth. No hint or wait breaks another promise | Every check | 25,235 probes, 6,228 wishes and 25,301 prefetches |

## The frozen list

A second recorder and checker, and 24 direct checks, use only the command and the Python client. They are not in this tree, and were written for 0.2.0.

- **Held directly,** at 5965cdd8: B5, P4, P8, P9, D2, D5 to D9, D11, D16, D17, D19, D22, D25, D26, D31 to D34, D38, D42, D44, D48, D54, D55, D58, D59, D62, D64, D74, D78, D79, D81, D82 and D85 to D87.
- **Two direct checks failed, and are out of date.** That of a replayed login needs a proxy, which logins now forbid. And a node no longer exits on another pool's folder (D47), but counts that drive as failed.
- **Histories** bear on B1 to B4, B6, B7, D1, D15, D18, D20, D21, D23, D24, D27, D29, D36, D37, D39, D40, D43, D45, D49, D50, D52, D53, D56, D57, D60, D61, D66, D68 to D73, D77 and D80. With 57 faults in all, they did not try each of those.

| Pool | Seed | Calls | Faults | Objections |
|---|--:|--:|--:|---|
| `pieces-secure` | 3196027502 | 57,858 | 15 | None |
| `pieces-full` | 230172549 | 119,138 | 11 | 458, all after a restore of etcd. It knows no holds, and never released. The other runs left that fault out. |
| `pieces-full-racks` | 220595829 | 157,302 | 8 | 3: objects stayed exposed. One rack of five was still drained, since a restart no longer ends a drain. |
| `three-full` | 316662466 | 79,807 | 23 | One "corrupt", which was true. A damaged drive had brought back the only copy of an evicted object. |

The other rows were not checked again, and rest on the project's own tests. Among them are B8 and B9, upgrades, links' shares, the engines and Kubernetes.

## Changed tests

| Test | Against 7bf192d |
|---|---|
| `tests/faults/outages.py` | Looser, with cause. R10 allows that rebuild, and the excuse needs all three servers to have been silent. |
| `parity_test`'s overtaken repair; `joint_lookups_test` | Stricter. Each order has its own scenario and mutant. |
| `fleet_test`, `record_test`, `membership_test` | As strict. What went was about clocks in versions, and upgrades from 0.2.0. |
| `leader_session_test`, `graceful_test`, `session_test` | Tests went with their mechanisms. `Restore.*`, `Held.*` and `BarsTest.*` follow them. Nothing need follow the issuer of 0.2.0. |
| `clear_test` | One attack had no scenario: a Clear after a recovery, with every node absent. It is back in `restore_test`, and passes. |
| `read_places_test` | `ssd_reads_test` has its attacks. |
| `link_queue_test` | Three attacks had no successor: sitters against a token of their own tenant or the pool's, two nodes on one link, and rubbish in the ledger. They are back in `schedule_test`, and pass. |

Two rules of the old queue are weaker now. A Put gets its tenth of a busy link after 2 s, where D28 said 1 s. And a token for two tenants has a share in each, where it had half of the link at most. The second was read in the code, and not tried.

## What this cannot see

- Which objects a full pool evicts, and whether a wish or a prefetch was honoured. The leaders' logs are believed.
- A loss that two faults could explain. After a rebuild, any two of an object's holders that have restarted since its Put excuse it.
- Delayed or reordered packets, clocks that move, real drives, a loss of power, or more than ten nodes.
- Other faults during a restore of etcd or its hold, and a held object that is served although nobody removed it.
- The erasure of one member of a run that lives on. The drives are searched only after everything has been cleared.

## Repeat it

As root, on eight cores. By the runs below, each of about two minutes and two cores, this should take under 20 minutes once it is built. Each run must end with `0 failed`.

```sh
export PRESET=check
./dev test faults tests/faults/test_checker.py
./dev test cluster tests/cluster/test_quota_attacks.py
printf '%s\n' operated rolled harsh harsh {memory,roomy,racks,shelved,budget,ailing}' --harsh' \
    'ssd --harsh --slow-links' 'memory --harsh --quota 150MiB' ssd racks |
  xargs -L 1 -P 3 bash -c './dev test faults --seconds 60 --seed $RANDOM$RANDOM --pool "$@"' -
```

## Every run

Each had 60 s of faults. Four earlier runs ended in mistakes of the new script for restores, and are not counted. They also showed that a held object reads as "unavailable" during a rebuild, as any missing key does.
The checker now allows that for a hold's first 15 s. Their seeds were run again, and are the last four of 5965cdd8.

| Commit | Pool | Seed | Calls | Faults | etcd restored | Violations |
|---|---|--:|--:|--:|---|--:|
| 5965cdd8 | `memory --quota 150MiB` | 1404412627 | 18,402 | 25 |  | 0 |
| 5965cdd8 | `memory --harsh` | 1878411934 | 29,167 | 43 | recovered | 0 |
| 5965cdd8 | `budget --harsh` | 213984379 | 27,869 | 43 | recovered | 0 |
| 5965cdd8 | `shelved --harsh` | 248276959 | 21,231 | 42 | recovered | 0 |
| 5965cdd8 | `racks --harsh` | 252792155 | 25,218 | 46 | recovered | 0 |
| 5965cdd8 | `harsh` | 246374073 | 17,581 | 50 | silent | 0 |
| 5965cdd8 | `harsh` | 161813437 | 22,411 | 46 | recovered | 1 |
| 5965cdd8 | `ailing --harsh` | 3077228368 | 15,831 | 56 | recovered | 0 |
| 5965cdd8 | `roomy --harsh` | 184723281 | 8,833 | 36 | recovered | 0 |
| 11c67045 | `ailing --harsh` | 3157221915 | 24,775 | 45 | recovered | 0 |
| 11c67045 | `harsh` | 273831901 | 18,178 | 55 | recovered | 0 |
| 11c67045 | `shelved --harsh` | 205185841 | 27,778 | 45 | given back | 0 |
| 11c67045 | `memory --harsh --quota 150MiB` | 2584611352 | 15,586 | 41 | given back | 0 |
| 11c67045 | `budget --harsh` | 2659728251 | 30,205 | 51 | silent | 0 |
| 11c67045 | `racks --harsh` | 206163496 | 22,292 | 47 | given back | 0 |
| 11c67045 | `ssd --harsh --slow-links` | 391728048 | 17,902 | 44 | given back | 0 |
| 11c67045 | `rolled` | 2042516767 | 62,427 | 10 |  | 0 |
| 11c67045 | `operated` | 2071016 | 27,476 | 31 |  | 0 |
| 6312faa1 | `harsh` | 1708211613 | 15,116 | 46 | silent | 0 |
| 6312faa1 | `roomy --harsh` | 2438617959 | 37,538 | 50 | recovered | 0 |
| 6312faa1 | `ssd --harsh --slow-links` | 2576722437 | 22,802 | 56 | recovered | 0 |
| 6312faa1 | `racks --harsh` | 1602826986 | 34,343 | 43 | recovered | 0 |
| 6312faa1 | `shelved --harsh` | 273327101 | 37,687 | 42 | recovered | 0 |
| 6312faa1 | `memory --harsh` | 173218194 | 31,742 | 41 | recovered | 0 |
| 6312faa1 | `budget --harsh` | 755425340 | 27,358 | 45 | silent | 0 |
| 6312faa1 | `ailing --harsh` | 880618460 | 33,113 | 49 | recovered | 0 |

Two more, which the totals leave out, passed at bb978a65: `harsh` on seed 3083025341, and `shelved --harsh` on 31264880.
