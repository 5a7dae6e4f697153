# What packing and near copies gain for agents

Both shipped in 0.6.0. These are runs of [`agents`](agents-benchmark.md), with seed 1, on 32 cores of an AMD EPYC. **Each is a single run, and they were not alternated with 0.5.0's,** which are from that entry.
No run had a wrong byte or a failed restore, and all of kvtarn's were valid. The host was busy during the runs of 9b462e01, whose cores waited for about a quarter as long as they ran.

| Case | Build | p50, ms | p99 | Mean | Hits, % | From near copies | CPU s/GB |
|---|---|--:|--:|--:|--:|--:|--:|
| Sticky | 0.5.0 | 224 | 2,209 | 367 | 92.9 | | 3.9 |
| | d5fb8abc, packing alone | 147 | 1,111 | 212 | 95.2 | | 3.0 |
| | d5fb8abc, both | 9 | 667 | 64 | 95.9 | 69% | 1.9 |
| | **9b462e01** | 10 | 681 | 61 | 95.9 | 76% | 2.1 |
| | A local cache, and no pool | 5 | 30 | 7 | 78.4: not valid | | |
| Sticky, at 1.7 times the load | 9b462e01 | 15 | 785 | 78 | 95.2 | 71% | 2.6 |
| Not sticky | 0.5.0 | 224 | 1,395 | 300 | 94.7 | | 3.7 |
| | d5fb8abc | 152 | 967 | 202 | 95.5 | 0 | 3.4 |
| Behind an engine's cache | 0.5.0 | 1 | 973 | 251 | 85.5 | | 4.3 |
| | 9b462e01 | 3 | 709 | 190 | 86.0 | 0 | 5.2 |

So the p99 is 0.31, 0.69 and 0.73 of what it was, against aims of 0.5, 0.75 and 0.75. The sticky mean is 0.17, against 0.33. Near copies alone were not run.
Hits lost to Puts that were still under way fell from about three points to 0.2, with no change to their order.

The benchmark slows links and not memory, which flatters near copies. The local cache is an ideal LRU with each node's memory and SSD. It waits least because it misses, and leaves five times as much to compute.

**Mooncake Store 0.3.15 gave no result.** One of the benchmark's processes ended while getting ready, perhaps for lack of memory. That was not traced.

## Alternately with 0.5.0

The sticky case, with de3db906, which also has two parities and the wiping of memory. All six runs were valid, with no wrong byte or failed restore. The host was busy during seed 1.

| Seed | p50, ms: 0.5.0; de3db906 | p99 | Mean | Hits, % | CPU s/GB |
|--:|--:|--:|--:|--:|--:|
| 1 | 233; 6.8 | 2,175; 619 | 376; 50 | 93.7; 95.9 | 4.2; 1.7 |
| 2 | 187; 6.4 | 2,370; 678 | 350; 50 | 92.6; 95.3 | 3.7; 1.8 |
| 3 | 204; 6.6 | 2,066; 610 | 339; 49 | 93.3; 95.6 | 3.9; 1.7 |

So the p99 is 0.28 to 0.30 of what it was, and the mean 0.13 to 0.14.

## Fast links

One run each at 5e9c0f75, on the same kind of machine, idle. `./dev measure packed --gbit 100 --rounds 5`:

| A restore, ms | 256 KiB chunks | 4 MiB | 32 MiB |
|---|--:|--:|--:|
| Raw | 57.5 | 50.3 | 50.2 |
| Packed | 59.7 | 39.6 | 43.9 |

Packing was to be no slower there, and misses that by 4% with small chunks. In `./dev measure near --rounds 5`, a client's hits ran at 21 GB/s raw and 17 to 19 packed, against an aim of 40.
That is no more than [four cores](near-copies-in-the-client.md) gave; [near-hits.md](near-hits.md) says why.
