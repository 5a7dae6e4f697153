# The figures of release 0.4.0

*What this entry calls 0.4.0 is work that was [never released](set-aside.md). The release is 9484a8c.*

## Method

Each batch of runs had a fresh virtual machine of 32 AMD EPYC cores. `bench/runs/release_runs.py` in 438fc81a made the runs, and has each case's flags. Fixes landed after every commit named here.

**"Old" is 7e771ae,** since 7bf192d has no `./dev measure`. It has the same transfers: `src/peer` differs by about 20 lines. But it has 167 more commits, many of them fixes to the metadata servers and nodes,
and [those cost about 1.4% of the p99](cost-of-fixes-0.4.md). [A patch](results/baseline-0.3.patch) gives its benchmark today's order of adding the delay, and `--link-loss`.
The first version, ab1b01e, can run only on loopback. It was not timed again: [its figures](results/release-0-3.md#against-earlier-versions) are older.

## Each aim

A figure is the median, with the worst in brackets. A linked one was not taken again.

| | Aim | Reached | |
|---|---|---|---|
| Restore; publish, over the streams | 0.7; 0.4 | 0.61; 0.33 | Missed |
| At 2 ms, over undelayed streams | 0.5; 0.22 | 0.42; 0.19 | Missed |
| Those four over Mooncake's | 2 | 1.88, 1.96, 1.88, 1.35 | Missed |
| From Python; from eight processes | 0.7 and 0.4 | 0.57 and 0.32; 0.61 and 0.37 | Missed |
| A restore on 12 cores | 0.7 | 0.60, one run | Missed |
| From SSD, over the disk | 0.85 | 0.71 | Missed |
| A narrow token, over none | 0.65 | 0.67 | Met |
| Mean wait at 30, 50, 70% of 2.5 Gbit/s | 1.15 | 1.07, 1.17, 1.05 | Missed at 50%, on eight cores |
| p99 over the link limit | 1.1 | 1.04, 1.25, 1.03 | The same |
| Short slowdown | 1.5 | 1.38, 1.67, 1.62 | Missed from 50% |
| At 50 and 70% of 10 Gbit/s: mean; p99 | 1.15; 1.1 | 1.21, 1.24; 1.33, 1.10, one run each | Missed |
| Mean with eight clients, at 1.25 Gbit/s | 1.3 | 1.06 | Met |
| Mean with other traffic, at 1.25 Gbit/s | 1.15 | 0.94 to 1.10, one run each | Met |
| Puts stored at 50; 70% | 99.9; 98 | 100; 99.9, but 93.5 at 10 Gbit/s | Missed there |
| Valid runs of the main job | All | 24 of 24 | Met |
| Agents' hits under the ideal, with no `wait` | 2 points | 3.5 | Missed |
| 64 servers | As for eight | | Not run |
| CPU of a restore; a publish, over the streams' | 1.3; 2.1 | 1.32; 2.7 | Missed |
| CPU of `narrow`; from tmpfs, over the old | 0.5 | 0.59; 0.91 | Missed |
| CPU of TLS, over the old | 0.5 | The old benchmark hangs with `--tls` | Not compared |
| Beside foreign streams | 30% | 30.3 (29.8); the old has 35 | Barely |
| Shallow queues; 1% loss | No worse than the old | Mean 1.39 against 2.79; 1.17 against 1.64 | Met |
| Flows capped at 5 Gbit/s | 80 | 55. **[It was 126](fast-links.md#where-it-stands);** the cause was not traced. | Missed |
| Small over large chunks: restore; publish | 0.7 | 0.45; 0.37 | Missed |
| Small, over Mooncake's; bytes a byte | 2; 1.35 | 2.7 and 1.36; 1.25 | Missed for publishes |
| Lookup p99 with plain keys; shed | 5 ms; 0 | 9.0; 0, one run | Missed |
| Ten kills | No call waits 1 s | [Four did not](results/metadata.md). With plain keys, calls failed or waited 2 s in 30 of 30. | Missed |
| Four; ten times the load | 5 ms | [13; 16](runs-in-the-index.md#measured), at 10 million keys | Missed |
| A rack's repair; a rebuild | 60 s; 20 s | Over 101; 127. [Changes since](rebuild-pace.md) | Missed |
| Last of 900 readers | 2.5 | 1.82 (6.22); with `--spread-others` 2.51 (2.91) | Missed in the second shape |
| Others' p99 in a crowd | 3 | 1.57; with `--spread-others` 17 | The same |
| Faults: others' p99; longest; `status` | 1.25; 1.5; 3 s | [At worst 1.33; 1.46; 3.8](swamped-links.md#every-fault) | Missed by two kinds of fault |
| Warm connections a call; an idle node over the old; an idle server | 0.5; 0.5; 0.5 cores | [0.27; 0.53; 0.40](idle-fleets.md#with-1800-real-nodes) | Nearly |
| A prefetched restore, over one from memory | 1.1 | 0.95, with a disk four times as slow and no caps | Met |
| The write budget, with hints and an offline bound | | Only without them, below | Not shown |

## What went wrong

- **Ten kills at 3 million plain keys and the full load had not ended after 721 s,** at 77037848. About 200 s was expected. The benchmark reports only at its end, so the cause is unknown.
  That machine's processors waited 968 s for their host meanwhile. The run took the time that was meant for `faults`, `wide`, more metadata loads, 14,400 clients and loopback.
  At ea40bcd5, three such runs ended in 199 to 214 s, with no loss, wrong answer or broken lease. Lookups failed in 14 of the 30 kills, and Puts in 4. In the rest the longest Put took 2 to 6.5 s.
  The lookup p99 before the kills was 12 to 14 ms. We do not know whether this is a regression.
  On a machine with a load average of 100, at 4dd7794c, ten kills at 300,000 keys and a tenth of the load had not ended after 170 s either. Two, four and six kills at 50,000 keys ended, at 10 s a kill, with clean audits.
- The same host disturbed the crowds: 855 s of waiting in six runs. Seed 2's two runs took twice as long as the others, so we put it down to those.
- A mistake in the list of runs lost most of one batch.
- A prefetch stopped short on nearly full drives. [That is mended.](bugs/prefetch-outruns-demotions.md)

## Every run

No byte was wrong. No restore or chunk failed, but for 62 other reads in one old crowd. Each cell has seeds 2, 3 and 4, or seed 2 alone.

### The main job

At 4dd7794c, but loss and shallow queues at 41ee128f. At 70%, new and old took turns on 16 cores, beside two other runs; Mooncake then had 24, beside Redis on 8. Runs at 10 Gbit/s had 32 cores, and the others 8.
With shallow queues the old build kept 78 to 84% of its cores busy, which may have slowed it. A star marks a run that is not valid.

| | p99, ms | Link limit | Mean over perfect | Short slowdown | Hits | Ideal | Refused, % | CPU s/GB |
|---|---|---|---|---|---|---|---|---|
| 70% | 610 719 613 | 593 689 669 | 1.05 1.06 1.05 | 1.64 1.62 1.61 | 49.0 53.0 52.2 | 52.1 55.8 56.0 | 0.06 0.11 0.14 | 3.7 3.5 3.5 |
| Old | 740 700 693 | 577 572 637 | 1.43 1.41 1.42 | 2.99 2.94 2.93 | 47.7\* 48.2\* 50.2\* | The same | 9.0 3.7 4.5 | 6.0 6.0 5.7 |
| Mooncake | 2319 1547 1660 | 673 740 752 | 4.46 3.43 4.27 | 12.1 12 13 | 55.4 61.5 58.8\* | 58.9 63.1 62.3 | 5.9 8.3 6.9 | 11.4 12 12 |
| Redis | 1295 1013 1208 | 445 572 542 | 3.44 2.75 3.28 | 8.28 7.91 8.25 | 44.6\* 49.9\* 49.5\* | The same | 0 | 1.3 1.3 1.2 |
| 30% | 491 586 483 | 394 574 465 | 1.09 1.07 1.07 | 1.37 1.42 1.38 | 50.1 54.5 52.2 | 51.1 55.7 54.4 | 0 | 3.6 3.6 3.4 |
| 50% | 633 726 749 | 505 671 589 | 1.18 1.09 1.17 | 1.64 1.68 1.67 | 49.7 54.8 53.4 | 51.6 55.8 56.0 | 0 | 3.4 3.3 3.4 |
| Eight clients | 556 673 612 | 505 661 589 | 1.07 1.06 1.06 | 1.54 1.58 1.51 | 49.1 54.1 53.5 | The same | 0 | 4.9 4.8 4.2 |
| 10 Gbit/s, 50% | 672 | 505 | 1.21 | 1.73 | 49.9 | 51.6 | 0 | 2.4 |
| 70% | 692 | 630 | 1.24 | 1.95 | 48.0 | 52.1 | 6.5 | 2.7 |
| chat | 607 | 807 | 0.99 | 1.61 | 54.7 | 57.2 | 0 | 4.2 |
| agent | 926 | 1021 | 0.94 | 1.00 | 70.3 | 73.8 | 0 | 3.5 |
| shared | 536 | 489 | 1.10 | 1.28 | 68.2 | 70.6 | 0 | 3.9 |
| scan | 232 | 214 | 1.07 | 1.47 | 21.0 | 21.6 | 0 | 5.0 |
| 1% loss | 538 673 516 | 470 639 464 | 1.17 1.14 1.21 | 1.56 1.54 1.65 | 49.3 53.8 50.8 | 51.5 55.7 53.4 | 0 | 5.1 5.2 5.1 |
| Old | 768 891 680 | 431 639 464 | 1.75 1.59 1.64 | 2.83 2.81 3.08 | 50.0 53.5 51.7 | The same | 0 | 8.0 8.5 8.4 |
| Shallow queues | 652 751 680 | 494 665 482 | 1.39 1.31 1.41 | 1.86 1.82 1.88 | 49.2 53.2 51.2 | The same | 0 | 6.1 6.2 6.2 |
| Old | 1278 1666 1035 | 528 590 468 | 2.79 2.87 2.63 | 3.54 5.07 3.97 | 49.9 51.4\* 51.7 | The same | 0.7 3.0 0.1 | 10 10.9 10.1 |

### One client

At 41ee128f, alone on 32 cores. New, old and Mooncake took turns in the first six rows. Redis, and the old build's token and tmpfs, ran afterwards. `shared` ran four at a time.

| Gbit/s | New | Its streams | Its CPU s/GB | Old | Mooncake | Redis |
|---|---|---|---|---|---|---|
| Restore | 218 216 222 | 359 314 368 | 0.63 0.61 0.59 | 137 128 135 | 122 106 116 | 68 80 75 |
| At 2 ms | 146 153 150 | 168 171 177 | 0.69 0.65 0.67 | 46 45 51 | 75 80 80 | |
| Small | 118 92 98 | 333 312 362 | 0.67 0.78 0.76 | 62 55 60 | 36 36 36 | 59 57 60 |
| Publish | 114 105 113 | 337 323 338 | 1.28 1.36 1.28 | 36 35 36 | 58 53 59 | 94 96 93 |
| At 2 ms | 58 63 69 | 172 173 178 | 1.07 1.05 0.97 | 7.1 6.9 8.1 | 42 46 48 | |
| Small | 41 42 49 | 309 349 344 | 1.94 1.81 1.85 | 3.5 3.7 3.9 | 34 29 31 | 20 20 21 |
| Python: restore | 192 205 210 | 349 347 366 | 0.59 0.55 0.55 | | | |
| Publish | 118 111 118 | 362 376 368 | 1.21 1.27 1.20 | | | |
| Eight processes: restore | 211 224 205 | 345 328 380 | 0.63 0.62 0.62 | | | |
| Publish | 130 137 140 | 353 368 354 | 1.44 1.39 1.42 | | | |
| Capped flows | 52 55 56 | 75 77 76 | 1.53 1.45 1.27 | | | |
| A narrow token | 147 153 145 | 365 388 353 | 1.32 1.29 1.37 | 69 71 69 | | |
| TLS | 91 92 89 | 338 344 354 | 2.26 2.18 2.23 | | | |
| From tmpfs | 131 134 129 | 375 365 322 | 1.36 1.34 1.38 | 59 55 56 | | |
| 12 cores | 177 | 297 | 0.48 | | | |
| `shared`, % of the link: restore | 29.8 30.3 33.8 | | 5.3 4.7 4.9 | 34.9 37.5 34.8 | | |
| Publish | 34.0 32.5 37.6 | | 6.1 5.0 4.3 | 28.8 28.4 28.0 | | |

### Crowds of 900

At 77037848, on 32 cores, which were 94 to 100% busy at the peak. No node was marked as slow.

| | New | Old | New, `--spread-others` |
|---|---|---|---|
| Last over lone | 6.22 1.75 1.82 | 9.65 3.02 2.76 | 2.19 2.51 2.91 |
| Others' p99 over quiet | 1.69 1.50 1.57 | Failed, 2.55 2.71 | 17.2 9.6 18.9 |

### Metadata

One run at 509b2c45, with 30 million plain keys: 119,200 lookups and 14,710 Puts a second, a lookup p50 of 4.8 ms and p99 of 9.0, and 142 bytes a key. Loading took 90 s.
After `lose-all`, Puts were refused for 127 s. A rack's repair then made 2.79 million copies in 101 s, at a lookup p99 of 27 ms. The audit found nothing lost, and no lease cut short.

### SSD

`ssd rate` at 41ee128f restored 4.05 GB/s from a disk of 5.61, at 0.42 s/GB. `ssd prefetch` at 509b2c45 waited:

| | ms |
|---|---|
| From memory | 27.0 17.1 15.8 16.3 20.0 |
| From SSD | 75.9 63.1 68.2 72.3 63.8 |
| Prefetched | 16.6 16.2 17.4 14.9 16.1 |
| 30 ms after a lookup that reads ahead | 60.1 48.3 57.3 46.8 51.9 |

The write budget ran at 436a6f24 on a busy machine, so only its hits count. The pool wants about 8,400 drive writes a day. The budget is 15% of that, about as [3 are of the 16 at full size](ssd-admission.md).

```sh
kvtarn bench replay --scale=0.05 --load=50% --memory=10MB --ssd=200MB --seed=2 --node-flag=--ssd-writes-per-day=1250
```

| Hits, % | |
|---|---|
| An ideal LRU | 51.0 51.8 55.2 |
| No budget | 48.8 50.0 54.2 |
| With it | 17.7 13.8 13.9 |
