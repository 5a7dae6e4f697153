# The figures of 0.6.0

All runs were on 32 idle cores of an AMD EPYC with 128 GB, under Linux 6.18. No run read a wrong byte. 0.5.0 is 4660a828, or that with only the agents' benchmark added (ed65e5de and 2e6ab541).
Three figures in a cell are three runs, which took turns with the other build's.

eb1118db has the release's code, as it was when these were taken. e8649735 is from before the last changes to lookups, gathered writes, capped flows and near hits.

## The main job

```sh
F="--load=50% --mtu=9000 --link-queue=2MB --seed=N"
kvtarn bench replay --workload=coding --scale=0.00390625 $F     # ./dev measure agents --cases sticky
tools/compare --stores=mooncake --traffic=coding --nodes=24 $F --mooncake-flag=--default_kv_lease_ttl=30000
```

| Store, seed | p50, ms | p99 | Longest | Mean | Hits, %; ideal | CPU s/GB | Valid |
|---|--:|--:|--:|--:|--:|--:|---|
| **eb1118db, 1** | 6.5 | 611 | 1,099 | 49 | 95.9; 96.1 | 1.6 | yes |
| e8649735, 2 | 6.5 | 699 | 1,470 | 51 | 95.3; 95.5 | 1.7 | yes |
| **eb1118db, 3** | 6.6 | 613 | 1,252 | 49 | 95.7; 95.8 | 1.8 | yes |
| **Mooncake Store 0.3.15, 1** | 538 | 4,046 | 8,232 | 816 | 94.7; 96.1 | 19 | yes |

No restore failed. The three rows in bold are from one machine. kvtarn had 14 or 16 of its cores, with other runs on the rest. Mooncake had all 32, and kept 92% of them busy, since its clients spin.
So processors may have limited it as well as links. It is a single run, with one copy, all in memory, and the host was somewhat busy. The benchmark [flatters near copies](agents-benchmark.md).

0.5.0 was not run again on this case. [Its runs of these seeds](fewer-bytes.md) had p99s of 2,175, 2,370 and 2,066 ms, and means of 376, 350 and 339. So the p99 is 0.28 to 0.30 of that, and the mean 0.13 to 0.15. The bars of 0.5 and 0.33 are met.

### Mooncake's first runs

It had died at the start for lack of memory, through two faults of the comparison. Registering the tape locked it, which gave each of 24 clients a copy of 2 GB. And `mlockall` made each storage process
touch 1 GB that it did not use. Both are mended.

`tools/compare` also cuts its leases to 2 s, which these restores outlast. The one log that was read says `LEASE_EXPIRED`. So the following runs are not valid, and their failures are the comparison's fault. Here a failure counts the time that it took.

| With leases of 2 s, seed | p50, ms | p99 | Hits, % | Failed restores |
|---|--:|--:|--:|--:|
| Writing anywhere, 1 | 541 | 4,045 | 82.0 | 336 of 8,495 |
| Writing anywhere, 2 | 495 | 4,067 | 78.9 | 388 of 9,028 |
| Writing to its own server, 1 | 292 | 7,619 | 80.8 | 363 of 8,495 |

Writing anywhere had the better p99, so that was repeated with leases of 30 s.

### The other cases

These are at a quarter of the size (`--scale=0.0009765625 --link-queue=500KB`), with the same requests, each on eight or nine cores of its own. The two builds ran at the same time, and not in turn. All were valid, and no restore failed.

| Each cell: 0.5.0; eb1118db | Seed | p50, ms | p99 | Ratio | Mean | Hits, % |
|---|--:|--:|--:|--:|--:|--:|
| `--stickiness=0` | 1 | 218; 151 | 1,358; 971 | 0.71 | 295; 201 | 94.6; 95.6 |
| | 2 | 187; 125 | 1,459; 1,005 | 0.69 | 287; 191 | 93.6; 95.1 |
| `--engine-cache=1` | 1 | 1.3; 1.4 | 953; 684 | 0.72 | 246; 177 | 85.4; 86.0 |
| | 2 | 1.2; 1.3 | 1,055; 778 | 0.74 | 239; 172 | 84.8; 85.3 |

Both meet the bar of 0.75, in two runs each.

At 1.7 times the load (`--load=85%`, seed 2), e8649735 had a p99 of 755 ms, a mean of 61 and 95.4% hits. That is a third of 0.5.0's p99 at 50%, so the bar is met, in one run.

A memory-only pool (`--memory=96MiB`, seed 1, eb1118db) hit 93.0% both with near copies and with `--near-copies=false`, where the ideal is 94.2. The p99s were 1,115 and 1,255 ms. The bar of one point is met, in one pair.

**Four runs of e8649735 were thrown away.** Sticky with seed 1, 85% load, and two memory-only pools ran at once, and the machine ran out of memory. One gave no result, and the others failed from a sixth of their restores upwards.
A full-size run takes about 80 GB. Memory was also nearly gone while e8649735 made its sticky, 85% and random-byte runs.

### Random bytes

`kvtarn bench replay --scale=0.25 --workload=agent --load=50% --mtu=9000 --link-queue=4MB --seed=N`, on ten cores, beside other runs. The builds were on two machines of one kind. No restore failed.

| Each cell: 0.5.0; e8649735 | p99, ms | Mean | Hits, % | Ideal | CPU s/GB | Valid |
|---|--:|--:|--:|--:|--:|---|
| Seed 1 | 1,040; 1,062 | 324; 314 | 74.1; 73.2 | 78.9 | 3.0; 3.0 | no; **no** |
| Seed 2 | 969; 964 | 299; 297 | 69.5; 69.4 | 73.8 | 2.6; 2.8 | yes; yes |
| Seed 3 | 817; 899 | 281; 293 | 64.9; 66.5 | 72.1 | 2.7; 2.8 | no; **no** |

The mean is within its 10%. The bar that every run is valid is **missed**.

## Fast links

`kvtarn bench rate`, with `--publish` or the flag named, and for `small` with `--chunk-bytes=224KiB --chunks=2000`. `tools/compare --benchmark rate --stores=mooncake` took the same flags. Plain streams ran at 294 to 371 Gbit/s. Mooncake used `hp_tcp`.

| Gbit/s (CPU s/GB) | 0.5.0 | e8649735 | Mooncake Store 0.3.15 | Bar |
|---|---|---|---|---|
| `fast`, restore | 223, 222, 218 (0.61) | 214, 210, 208 (0.62) | 106, 109, 107 (1.36) | |
| `fast`, publish | 103, 111, 109 (1.25) | 104, 110, 107 (1.27) | 59, 57, 56 (1.47) | 1.5 times, at 0.65: **missed** |
| `small`, restore | 114, 119, 113 (0.69) | 103, 112, 112 (0.69) | 34, 39, 40 (1.20) | 1.1 times: **missed** |
| `small`, publish | 43, 46, 45 (1.73) | 39, 45, 46 (1.68) | 31, 35, 37 (1.74) | 1.5 times: **missed** |
| `--flow-rate=2.5` | 39, 47, 47 | 45, 45, 45 | | 90: **missed** |
| `--tls` | 98, 103, 100 (2.10) | 95, 101, 96 (2.19) | | Twice a plain restore's CPU: **missed**, at 3.5 times |

kvtarn is faster than Mooncake in all four, by 2.0, 1.9, 2.8 and 1.3 times. Mooncake failed 257 to 447 chunks in each large publish. The large restore is 5% slower than 0.5.0's, in each of the three pairs.

One pair was repeated with the release's code:

| Gbit/s (CPU s/GB) | 0.5.0 | eb1118db | Bar |
|---|--:|--:|---|
| `fast`, restore | 221 (0.61) | 222 (0.59) | |
| `small`, publish | 45 (1.70) | 55 (1.33) | 1.5 times: **missed**, at 1.22 |
| `--flow-rate=2.5` | 47 (1.14) | 75 (1.36) | 90: **missed** |

With 4a95ad39's gathered writes, and `--publish --chunk-bytes=224KiB --chunks=2000 --memory=400MB --seconds=1`, 0.5.0's 42, 40 and 35 Gbit/s became 51, 50 and 44. With `--in-turns`, 1.45, 1.50 and 1.34 became 1.40, 1.39 and 1.22.

With bbbcc90f, `./dev measure near` gave hits of 27 and 26 GB/s raw, and 25 and 22 packed, against a bar of 40: **missed**. On one thread they were 7.6 and 4.8, against 10: **missed**.
`./dev measure packed --gbit 100 --chunk-kib 256 --rounds 9` restored in 57.2 ms packed and 57.8 raw, which meets its bar.

## Metadata

`kvtarn bench meta --nodes=1800 --objects=2000000 --seconds=8 --fault=kill`: the target's rates on three servers, with a fifteenth of the standard run's objects. No call failed, and nothing was shed or lost.

| | Lookup p50, ms | p99 | Put p99 | Cores | Longest lookup in the kill | Longest Put |
|---|---|---|---|--:|---|---|
| 0.5.0 | 4.3, 4.3, 4.1 | 7.6, 8.5, 7.6 | 19, 21, 19 | 3.9 | 242, 252, 273 | 842, 494, 474 |
| e8649735 | 7.6, 5.8, 5.7 | 12.2, 10.0, 9.6 | 31, 25, 24 | 2.6 | 267, 191, 237 | 859, 456, 465 |

So lookups had become a third slower. a2ad9a1b mends that. These are with `--seconds=6` and no kill, on another host, which was busy in the third pair:

| | Lookup p50, ms | p99 | Put p99 | Cores |
|---|---|---|---|--:|
| 0.5.0 | 5.3, 5.2, 8.4 | 11.9, 10.6, 23.4 | 27, 26, 56 | 3.8 |
| With a2ad9a1b | 5.2, 5.4, 6.1 | 9.6, 10.4, 13.2 | 26, 27, 35 | 2.8 |

In one more such pair, 0.5.0 had a p50 of 3.9 ms, a p99 of 7.0 and a Put's p99 of 18, on 3.9 cores. eb1118db had 4.3, 8.4 and 23, on 2.7. So lookups are no faster than they were, and may be a little slower.

The bars of 0.4 ms, 1 ms and 2.5 cores, on two servers, are **missed**.

## Not run

- `narrow` at 70%, with its bars for validity and CPU, and what wiping costs it on a real file system.
- ab1b01e, and Mooncake on `narrow`. A local-only cache has [one earlier run](fewer-bytes.md).
- A third seed of the agents' other cases, and a second valid run of Mooncake.
- `crowd`, `racks`, `wide`, `shared`, `faults` and `nodes`.
- `metadata` with 30 million objects, on two servers, or at ten times the load.
- `fast` at 2 ms, and near hits with the last changes after bbbcc90f.
