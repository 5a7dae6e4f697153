# The SSD tier, measured

A record of runs on the commits that led to releases 0.2.0 and 0.4.0.

All on 32-core VMs with a virtual disk (ext4 on virtio), over loopback. No physical drive has been measured. Unless it says
otherwise, the code is 6771f1e, the machine was busy with other work, and the rows are in [hits-and-restart.jsonl](ssd/hits-and-restart.jsonl).

## Hit rate, with a fifth of the pool in memory

Four nodes, two replicas, no write budget, one run each. The aim is to be within 5 points of an ideal LRU of the whole capacity.

| Byte hit rate | Overall | Ideal LRU | Largest tenth | Ideal LRU | Refused Puts |
|---|---|---|---|---|---|
| Mooncake's conversation trace, 128 KiB chunks | 28.6% | 28.8% | 24.8% | 25.4% | 0 |
| Generated mix, 4-40 MB chunks | 48.3% | 50.3% | 57.3% | 57.6% | 11 |

```sh
./dev measure ssd hits 230 conversation_trace.jsonl --chunk-bytes 128KiB --load 4
./dev measure ssd hits 512 --workload mix --seed 1 --poolfuls 8 --load 8
```

With both running at once on the one disk, and before a disk could be behind, the mix fell to 46.2% and the trace to 12.9%, with most of its Puts refused and a median
wait of 2 s. A node works on four changes of tier at a time, and a connection reads one object at a time, so small chunks suffer
when a disk's queue is long. No byte was wrong in any run.

## A saturated disk

Eight nodes share one virtual disk on an otherwise idle machine (AMD EPYC). Before is feda305, and after is that with
[the rule for a disk that is behind](../../docs/ssd.md#when-the-disk-cannot-keep-up). They took turns, and the figures are in the order of the
seeds, 7311 to 7313. The third pair of runs after gave no report, for a reason that was not captured.

```sh
kvtarn bench replay --memory 250MB --ssd 1750MB --load 100 --seconds 16 --seed 7311
```

| | p99 to any answer, ms | Restores shed or failed | Refused Puts | p99 of a publish, ms | Byte hit rate |
|---|---|---|---|---|---|
| 100 Gbit/s, before | 2,138, not taken, 1,393 | 0%, 3%, 0% | 72%, 71%, 80% | 4,991, 4,992, 4,991 | 28%, 14%, 10% |
| 100 Gbit/s, after | 544, 697 | 13%, 5% | 0, 0 | 189, 166 | 17%, 10% |
| The third seed's requests, with no SSD | 45 | 0% | 0 | 251 | 3% |
| 20 Gbit/s, before | 1,287, 971, 905 | 0% | 6%, 0, 0 | 4,678, 2,530, 1,982 | 47%, 43%, 33% |
| 20 Gbit/s, after | 789, 869 | 0% | 0, 0 | 2,450, 2,054 | 46%, 44% |

At 100 Gbit/s two things are worse. The hit rate is 4 to 11 points lower. And the benchmark's own p99 counts a restore that was shed as
infinite, so it is infinite now, as it was for the second seed before. No such run is valid either way: an ideal LRU hits 52% to 60%.
Restores still take far longer than with no SSD, where nearly all of them miss at once.

## Restoring from SSD

One client restores six prompts of 512 MiB, each once, on an otherwise idle machine (AMD EPYC): `./dev measure ssd rate`. Each figure is the range of three
runs' medians, at 91aa5af. The aim, 85% of the disk's rate at its best queue shape, is **missed**. [The journal](../ssd-pulled-reads.md) has what was tried.

| | Restore, GB/s | Share of the disk's rate | CPU s/GB, all processes |
|---|---|---|---|
| One node, chunks of 4 MiB | 3.65-4.03 | 70-71% | 0.52-0.55 |
| One node, chunks of 224 KiB | 2.70-3.17 | 47-54% | 0.83-0.97 |
| Six nodes on tmpfs, chunks of 4 MiB | 8.83-10.05 | | 1.17-1.23 |
| The same with a narrow token | 8.12-8.33 | | 1.57-1.65 |

## Restarting with 100,000 objects on SSD

`./dev measure ssd restart` times from the start of the process until a restore of 1,000 keys, from every shard, succeeds.

| | Serving after |
|---|---|
| Restarted at once | 1.15 s, 1.12 s |
| After the leaders had forgotten it | 1.13 s, 1.04 s |

## Memory

A node of 32 MiB with its table full of tiny objects and every staging buffer in use, before and after a restart, peaked at 102 MiB
over its donation, of the 129 allowed. `tests/cluster/test_ssd.py` asserts the bound.
