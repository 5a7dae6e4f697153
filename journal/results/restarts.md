# Installing, restarting and upgrading

A record of runs on a commit that led to release 0.3.0.

All on one 32-core AMD EPYC virtual machine. The replays and the node's restart are of commit bed8992, on a machine that ran nothing else.
Their rows are in [restarts.jsonl](restarts.jsonl).

## The wheel, and a rolling restart under load

Each row is one [standard replay](../../docs/benchmarks.md#replay): eight servers behind links of 10 Gbit/s, at half their rate, with pieces and parity.

```sh
./dev measure restart replay --label source --seed 1 --node-flag=--keep-memory=0
./dev wheel && .venv/bin/pip install --target build/installed dist/*.whl
./dev measure restart replay --label wheel --seed 1 --program $PWD/build/installed/kvtarn/bin/kvtarn
./dev measure restart replay --label roll --seed 1 --program $PWD/build/installed/kvtarn/bin/kvtarn --roll 18
```

| Seed | Run | p99 wait, ms | Link limit, ms | Hit rate | Failed restores | Puts refused |
|--:|---|--:|--:|--:|--:|--:|
| 1 | Built from source, keeping no memory | 642 | 503 | 45.4% (not `valid`) | 0 | 0% |
| 1 | The wheel, with the defaults | 638 | 528 | 47.5% | 0 | 0% |
| 1 | The wheel, and all eight nodes restart, in 26 s | 1,204 | 483 | 43.1% (not `valid`) | 0 | 21% |
| 2 | Built from source, keeping no memory | 961 | 539 | 48.6% | 0 | 8% |
| 2 | The wheel, with the defaults | 795 | 532 | 48.2% | 0 | 3% |
| 2 | The wheel, and all eight nodes restart, in 10 s | 757 | 518 | 48.2% | 0 | 4% |

**The wheel is no slower,** as far as two runs can tell. It also took no more processor time: 3.3 and 3.4 s for each GB, against 3.4 and 3.6.

**A rolling restart failed no restore, and left no Put in doubt. The aim of losing under one point of hit rate was met in one run and missed
in the other,** which lost 4.4. Around that run the virtual machine waited 408 s for its host's processors, against 16 s around the other.
That may be the cause, but it has not been shown. A run at an eighth of the size, on a busy machine, lost 1.1 points.

This pool turns over every six seconds, and one node is an eighth of it. So a node's absence takes a far larger share of the useful capacity
here than in a real fleet. In the rows with a restart, the new nodes' processor time is counted under `other_busy_cores`.

With one replica, and every node restarted twice, 80 objects of 80 are kept: `./dev test cluster -k keeps_every_object`.

## How long a node is away

`./dev measure restart node --gib 32` fills nine tenths of a node's memory, and restarts it three times. It has no SSD and no load.

| Saving | Loading | From SIGTERM until the pool is healthy | Objects kept |
|--:|--:|--:|--:|
| 1.4 s | 6.6 to 6.9 s | 8.4 to 8.6 s | 7,372 of 7,372 |

At that rate 96 GB take about 23 s. [The journal](../upgrades.md#1800-nodes-on-paper) works out a whole fleet from it.

## From pip to a first hit

`./dev test install -k first_hit` times `pip install` of a local wheel, the start of a pool, a publish and a restore. The machine was busy.

| A bare root of | Python | Seconds |
|---|---|--:|
| Debian 12 | 3.11.2 | 4.1 |
| Debian 13 | 3.13.5 | 4.7 |

The wheel is 22 MB, and the image 354 MB.
