# What the fixes for 0.4.0 cost on the main job

The aim was a wait within 5% of 7bf192d's. These are alternate runs of `kvtarn bench replay --scale 0.27 --load 50% --seed N` on a virtual machine of 32 cores. Each cell has 7bf192d, and then c549f7b.

| Seed | p99, ms | Mean wait of hits, ms | Hits, % | Puts refused, % | CPU s/GB |
|---|---|---|---|---|---|
| 11 | 565, 577 | 128.0, 129.8 | 53.3, 53.3 | 1.7, 2.4 | 4.84, 5.07 |
| 12 | 611, 623 | 131.4, 136.7 | 53.4, 53.1 | 0, 0 | 4.75, 5.80 |
| 13 | 650, 663 | 133.2, 132.3 | 52.1, 52.2 | 1.2, 0.3 | 5.97, 5.91 |
| 14 | 657, 671 | 139.0, 137.7 | 57.5, 57.6 | 0, 0 | 4.71, 4.84 |
| 15 | 637, 630 | 138.7, 138.2 | 54.8, 54.5 | 0, 0 | 4.61, 4.63 |
| Ratio, geometric mean | 1.014 | 1.007 | | | 1.055 |

The host was busy during seeds 12 and 13. Without seed 12 the CPU ratio is 1.017. Every run was valid, and none read a wrong byte. The fixes were not timed one by one.

**One lead is open.** In three pairs on busy cores, of 7bf192d's release build against the new `check` build, a plain miss's p99 rose from about 70 ms to between 98 and 128. That figure was not compared in the runs above.

**The code grew.** The estimate was 1,300 lines of `src/` deleted and 900 added. About 3,100 were deleted, and 5,900 added.
