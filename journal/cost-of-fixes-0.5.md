# What the fixes for 0.5.0 cost, together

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
