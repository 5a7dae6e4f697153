# The figures of 0.6.0

All runs were on 32 idle cores of an AMD EPYC with 128 GB, under Linux 6.18. No run read a wrong byte. 0.5.0 is 4660a828, or that with only the agents' benchmark added (ed65e5de and 2e6ab541).
Three figures in a cell are three runs, which took turns with the other build's.

## The main job

`./dev measure agents --cases sticky --seed N`, and `./dev measure agents --cases sticky --seed N --stores mooncake`.

| Store, seed | p50, ms | p99 | Mean | Hits, %; ideal | Failed restores | CPU s/GB | Valid |
|---|--:|--:|--:|--:|--:|--:|---|
| e8649735, 2 | 6.5 | 699 | 51 | 95.3; 95.5 | 0 | 1.7 | yes |
| Mooncake Store 0.3.15 with leases of 2 s, 1 | 541 | failed | | 82.0; 96.1 | 336 of 8,495 | 20 | no |
| The same, 2 | 495 | failed | | 78.9; 95.5 | 388 of 9,028 | 20 | no |
| The same, writing to its own server, 1 | 292 | failed | | 80.8; 96.1 | 363 of 8,495 | 17 | no |

**Do not quote those failures against Mooncake.** `tools/compare` cut its leases to 2 s, which suits `narrow`, and these restores outlast that. The log that was read says `LEASE_EXPIRED`.
Counting a failure at the time that it took, the p99s were 4,045, 4,067 and 7,619 ms. Its clients spin, and kept 78 to 96% of the cores busy.

**Why Mooncake had died at the start.** It ran out of memory, through two faults of the comparison. Registering the tape locked it, which gave each of 24 clients a copy of 2 GB. And `mlockall` made each storage process
touch 1 GB that it did not use. Both are mended.

At 1.7 times the load (`--load=85% --scale=0.0009765625 --link-queue=500KB --seed=2`, a quarter of the size, on eight cores), e8649735 had a p99 of 755 ms, a mean of 61 and 95.4% hits, and was valid.
0.5.0's p99 at 50% is [2,066 to 2,370](fewer-bytes.md), so that bar is met.

`./dev measure narrow --workload=agent --load=50%`, with e8649735 on ten cores, beside those two runs:

| Seed | p99, ms | Mean | Hits, %; ideal | CPU s/GB | Valid |
|--:|--:|--:|--:|--:|---|
| 1 | 1,062 | 314 | 73.2; 78.9 | 3.0 | **no** |
| 2 | 964 | 297 | 69.4; 73.8 | 2.8 | yes |
| 3 | 899 | 293 | 66.5; 72.1 | 2.8 | **no** |

The bar was that every run is valid. **It is missed.**

**Four runs were thrown away.** Sticky with seed 1, 85% load, and two memory-only pools ran at once, and the machine ran out of memory. One gave no result, and the others failed from a sixth of their restores upwards. A full-size run takes 80 GB.

## Fast links

`./dev measure fast,small --cases 'restore|publish' --stores kvtarn,mooncake`, and `kvtarn bench rate` with the flag named. Plain streams ran at 294 to 371 Gbit/s. Mooncake used `hp_tcp`.

| Gbit/s (CPU s/GB) | 0.5.0 | e8649735 | Mooncake Store 0.3.15 | Bar |
|---|---|---|---|---|
| `fast`, restore | 223, 222, 218 (0.61) | 214, 210, 208 (0.62) | 106, 109, 107 (1.36) | |
| `fast`, publish | 103, 111, 109 (1.25) | 104, 110, 107 (1.27) | 59, 57, 56 (1.47) | 1.5 times, at 0.65: **missed** |
| `small`, restore | 114, 119, 113 (0.69) | 103, 112, 112 (0.69) | 34, 39, 40 (1.20) | 1.1 times: **missed** |
| `small`, publish | 43, 46, 45 (1.73) | 39, 45, 46 (1.68) | 31, 35, 37 (1.74) | 1.5 times: **missed** |
| `--flow-rate=2.5` | 39, 47, 47 | 45, 45, 45 | | 90: **missed** |
| `--tls` | 98, 103, 100 (2.10) | 95, 101, 96 (2.19) | | Twice a plain restore's CPU: **missed**, at 3.5 times |

kvtarn is faster than Mooncake in all four, by 2.0, 1.9, 2.8 and 1.3 times. Mooncake failed 257 to 447 chunks in each large publish. The large restore is 5% slower than 0.5.0's, in each of the three pairs.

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

The bars of 0.4 ms, 1 ms and 2.5 cores, on two servers, are **missed**.
