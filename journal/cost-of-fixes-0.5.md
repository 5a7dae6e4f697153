# What the fixes for 0.5.0 cost, together

**No call failed and no byte was wrong, at any commit.** Comparing medians of three runs:

- **The metadata servers answered more slowly.** Lookup p99 went from 6.3 to 8.0 ms, Put p99 from 16 to 20 ms, and loading from 71 to 85 s. Each was worse in all three pairs, though the ranges overlap. The benchmark changed too.
- **`narrow` hit less** in all six pairs, by 0.2 to 0.6 points. It called five of the six newer runs not valid, and one of the six older ones.
- In one comparison `narrow` took 22% more processor time for each byte, and its p99 was 6% longer. Neither recurred in the other, with a later commit.
- `fast` and `crowd` showed no cost beyond their spread.

No cause was looked for.

## Method

9484a8c is 0.4.0. It and a newer commit ran alternately, the older first, three times each and with no warm-up, on an idle virtual machine of 32 cores (AMD EPYC).
Each was built with `./dev build`, and ran its own copy of the benchmark. Nothing was tuned. Every run is here, in order.

In the first comparison, with eec32d4e, each turn was:

```sh
./dev measure narrow --seed 1
./dev measure fast --cases 'restore|publish'
./dev measure crowd --cases 900 --seed 1
```

The machine's host had other tenants. In all, the cores waited for it 138, 15 and 7 s in the turns of 9484a8c, and 60, 14 and 3 s in those of eec32d4e. So trust the first pair least.

The second comparison was with the later 829d608c, on a fresh machine of the same kind. Its cores waited 1 to 5 s in each turn, which was:

```sh
./dev measure metadata --cases grouped
./dev measure narrow --seed 1
```

No run was shortened.

## `narrow`

| | 9484a8c | eec32d4e |
|---|---|---|
| Restores' p50, ms | 31.4, 31.1, 29.7 | 33.8, 31.7, 31.1 |
| Restores' p99, ms | 622, 618, 569 | 632, 655, 654 |
| The link limit's p99, ms | 605, 556, 605 | 600, 631, 587 |
| The longest restore, ms | 918, 925, 929 | 926, 1,091, 1,103 |
| Mean wait, over that on a perfect link | 1.106, 1.094, 1.090 | 1.159, 1.117, 1.107 |
| Short restores' slowdown, p50 | 2.06, 2.03, 1.93 | 2.19, 2.18, 2.17 |
| Short restores' slowdown, p99 | 5.6, 6.4, 5.2 | 9.9, 6.9, 5.9 |
| A plain miss's p50, ms | 2.3, 1.9, 1.7 | 2.6, 2.3, 2.1 |
| A plain miss's p99, ms | 8.3, 7.5, 6.4 | 13.6, 7.8, 6.8 |
| Publishes' p50, ms | 837, 824, 763 | 959, 876, 861 |
| Publishes' p99, ms | 2,799, 2,495, 2,405 | 2,822, 2,871, 2,762 |
| Hit rate, %, of an ideal 51.26 | 47.75, 47.63, 47.54 | 47.33, 47.02, 47.29 |
| Processor, s/GB | 3.85, 3.41, 3.22 | 4.17, 4.20, 4.05 |
| Cores busy, % | 22.7, 19.4, 18.5 | 27.3, 24.3, 22.9 |
| Failed restores, refused Puts and wrong chunks | 0 | 0 |
| Valid, by the benchmark's own verdict | yes, **no**, yes | **no, no, no** |

Why those runs were not valid was not recorded. The second comparison kept the hit rates that decide it.

| | 9484a8c | 829d608c |
|---|---|---|
| Restores' p50, ms | 31.4, 30.8, 30.4 | 31.0, 30.3, 29.8 |
| Restores' p99, ms | 637, 634, 608 | 610, 581, 609 |
| The link limit's p99, ms | 605, 551, 600 | 542, 600, 605 |
| The longest restore, ms | 944, 957, 916 | 907, 919, 913 |
| Mean wait, over that on a perfect link | 1.092, 1.079, 1.074 | 1.092, 1.079, 1.086 |
| Short restores' slowdown, p50 | 1.98, 1.97, 2.00 | 2.01, 2.00, 1.96 |
| Short restores' slowdown, p99 | 7.8, 5.8, 6.9 | 5.2, 6.0, 5.7 |
| Hit rate, %, of an ideal 51.26 | 47.87, 47.96, 47.86 | 47.36, 47.76, 47.30 |
| That of the largest tenth of the prompts, of an ideal 53.3 | 49.0, 48.4, 49.0 | **47.6**, 48.7, **47.0** |
| Points that those lost to eviction | 1.0, 0.8, 1.1 | 2.1, 0.9, 2.1 |
| Points that they lost to chunks still being written | 3.4, 4.1, 3.3 | 3.5, 3.7, 4.2 |
| Processor, s/GB | 3.49, 3.37, 3.13 | 3.42, 3.18, 3.35 |
| Cores busy, % | 19.9, 19.3, 18.2 | 19.3, 18.2, 19.0 |
| Failed restores, refused Puts and wrong chunks | 0 | 0 |
| Valid, by the benchmark's own verdict | yes, yes, yes | **no**, yes, **no** |

A run is not valid if its largest prompts hit over 5 points less than the ideal. 9484a8c fell 4.3 to 4.9 short, and 829d608c 4.6 to 6.3. In the two runs that were not valid, those prompts lost twice as much to eviction.

## `fast`

| | 9484a8c | eec32d4e |
|---|---|---|
| Restore, Gbit/s | 140, 209, 202 | 216, 218, 180 |
| Plain streams beside it, Gbit/s | 262, 294, 296 | 364, 350, 292 |
| Restore's share of those | 0.53, 0.71, 0.68 | 0.59, 0.62, 0.62 |
| Restore's processor, s/GB | 0.73, 0.64, 0.65 | 0.61, 0.61, 0.68 |
| Publish, Gbit/s | 102, 111, 91 | 114, 108, 93 |
| Plain streams beside it, Gbit/s | 295, 362, 294 | 337, 320, 297 |
| Publish's share of those | 0.35, 0.31, 0.31 | 0.34, 0.34, 0.31 |
| Publish's processor, s/GB | 1.36, 1.35, 1.49 | 1.23, 1.25, 1.36 |
| Failed chunks, and wrong ones | 0 | 0 |

## `crowd`

| | 9484a8c | eec32d4e |
|---|---|---|
| The last of 900 readers, s | 4.19, 4.28, 4.21 | 3.89, 4.22, 3.25 |
| That, over a lone reader's 1.47 s | 2.86, 2.92, 2.87 | 2.65, 2.88, 2.21 |
| Other reads' p99 before the crowd, s | 6.5, 6.0, 5.7 | 6.2, 5.9, 5.8 |
| Other reads' p99 during it, s | 12.0, 14.5, 9.1 | 10.8, 11.1, 9.7 |
| Cores at their busiest, % | 97.6, 98.2, 99.6 | 99.7, 99.7, 98.3 |
| Nodes marked slow | 0 | 0 |
| Failed readers, failed other reads and wrong chunks | 0 | 0 |

At both commits the cores were full at the peak, and the other reads were seconds behind before the crowd came.

In an earlier alternating comparison, of three runs each, no reader failed or was wrong. The last reader took 4.1 to 4.4 s at 9484a8c, and 3.0 to 4.4 s at 4421d0c4.

## `metadata`

The stand-ins differ between the two commits. The newer [stand-in client was mended](bugs/stand-in-holds-claims.md), and the newer benchmark puts a group's first objects in shuffled racks, not neighbouring ones.
So these figures do not separate the servers' cost from the benchmark's.

| | 9484a8c | 829d608c |
|---|---|---|
| Lookups a second, of 120,000 | 119,300; 121,100; 120,500 | 118,700; 120,700; 119,400 |
| Puts a second, of 15,000 | 15,250; 15,130; 14,950 | 15,150; 14,990; 15,090 |
| Lookup p50, ms | 3.6, 3.2, 3.4 | 4.3, 4.7, 3.7 |
| Lookup p99, ms | 7.3, 5.7, 6.3 | 8.0, 11.5, 7.0 |
| Put p99, ms | 19.2, 14.3, 15.7 | 20.4, 27.4, 17.7 |
| Loading 30 million objects, s | 81, 71, 71 | 86, 85, 79 |
| Bytes an object | 141.7, 141.6, 141.8 | 141.7, 141.7, 141.7 |
| Cores of the busiest server | 3.86, 3.89, 3.87 | 3.87, 3.82, 3.85 |
| Calls shed or failed, lost objects, wrong answers and leases cut short | 0 | 0 |

## Not measured

- Any commit after 829d608c, and `fast` and `crowd` after eec32d4e.
- `fast` with a round trip of 2 ms, `metadata` with plain keys, and the other eleven cases of `crowd`.
- `small`, `shared`, `wide`, `faults` and `nodes`. So no run had a fault.
- Any seed but 1, a physical network card or SSD, or an engine.
