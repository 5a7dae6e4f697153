# Performance at release 0.3.0

This was that release's page. [Today's figures](../../docs/performance.md) have replaced it.

The number is the p99 wait for a restore: how long the slowest in a hundred requests wait for their cached prefix. It is measured in
the shape of a real fleet. Every server is both a client and a storage node behind one capped link, the pool is full, and most of its
capacity is on SSD.

Three terms recur. [benchmarks.md](../../docs/benchmarks.md) defines them fully, and says how each figure is measured.

- The **load** is the bytes that requests offer, as a share of what all the links can carry.
- The **link limit** is the p99 that the same hits would have if each server's link carried only its own restores, oldest first.
  The aim is at most 1.25 times that.
- The **ideal LRU** is what one perfect cache would hit, with the pool's capacity less the price of its redundancy.

Everything here ran on AMD EPYC virtual machines. No physical network card or SSD has been measured. **No run read a wrong byte.**
Every run, here and under `results/`, is from before the fixes of 0.3.0. [What those cost](../cost-of-fixes-0.3.md) was measured on the standard run alone.

## Eight servers on one machine

These are the default settings, so each chunk is stored as [pieces with parity](../../docs/pieces.md). The servers are network namespaces, and
their SSDs are files in memory. The run is at an eighth of full size: links of 1.25 Gbit/s, and chunks of 0.5 to 5 MB. Links and
chunks shrink alike, so the waits are those of full-size chunks behind 10 Gbit/s, if the processor keeps up.

At 50% load, with three seeds for each kind of traffic. Hit rates are the medians. No restore failed.

| Traffic | p99, ms | Over the link limit | Hit rate, % | Ideal LRU | With no redundancy | Puts refused, % | Valid runs |
|---|---|---|--:|--:|--:|---|--:|
| chat | 385, 682, 442 | 1.16, **1.33**, 1.14 | 51.1 | 56.4 | 67.0 | 0.8, 4.2, 0 | **0 of 3** |
| agent | 1,218, 1,097, 1,057 | 1.19, 1.16, 1.16 | 62.6 | 73.8 | 85.1 | 1.9, 1.2, 0 | **0 of 3** |
| shared | 541, 544, 552 | 1.15, 1.05, 1.03 | 68.5 | 70.6 | 74.2 | 0, 0, 0 | 3 of 3 |
| scan | 225, 261, 224 | 1.17, 1.17, 1.21 | 19.9 | 20.7 | 24.8 | 0, 0, 0 | 3 of 3 |
| mix | 638, 640, 781 | 1.24, 1.24, 1.17 | 47.9 | 51.8 | 58.9 | 0, 0, 0.5 | **1 of 3** |
| The Mooncake paper's conversation trace | 174, 226, 193 | 0.58, 0.74, 0.64 | 6.1 | 6.7 | 10.0 | 0.7, 0.6, 0.6 | 3 of 3 |

**The waits meet the aim in 17 runs of 18, but the hit rates often do not.** The benchmark calls a run valid only if its hit rate is
within 5 points of the ideal LRU's, overall and for the largest prompts. Eight runs are not. They restore fewer bytes than they should,
and that flatters their waits in milliseconds. Refused Puts are one cause. Another is the scale: small chunks get fewer pieces, and
so cost more space than the ideal LRU is charged. [With four pieces for every chunk](pieces.md#hit-rates-with-four-pieces-for-every-chunk)
there is still a gap.

A ratio can be under 1, as on the trace, because kvtarn lets a short restore overtake a long one and the link limit does not.

For each byte published, links carried 1.10 to 1.25 bytes, and nodes wrote 1.26 to 1.47 to SSD.

The runs are of `c0147f8`. Three ran at a time, at high priority, on a 32-core machine that was busy with other work.
[The reports.](fleet/default.jsonl)

```sh
./dev measure sweep run OUT --scale 0.125 --cases 'load-[35]0' --traffic chat,agent,shared,scan,mix,conversation_trace.jsonl
./dev measure sweep report journal/results/fleet/default.jsonl
```

### Every aim

The first column of figures is from the runs above, and more like them. The other two are from
[288 runs](fleet/cases.jsonl) of the earlier `0c33b04`, at the same scale, each alone on a machine of 8 cores. Those machines were short of processor time
at the default redundancy, and that commit sometimes took a long restore for a short one. So the second column shows a worse
case, and the third may be a little worse than `c0147f8` would give.

A cell says how many runs met the aim, and then gives the median and the worst.

| Aim | Default, 32 cores | Default, 8 cores | One replica, 8 cores |
|---|---|---|---|
| 30% load: p99 within 1.25 times the link limit | 18 of 18: 1.10, 1.18 | 16 of 18: 1.11, 1.29 | 12 of 18: 1.20, 1.91 |
| The same at 50% | 17 of 18: 1.16, 1.33 | 5 of 18: 1.40, 3.10 | 12 of 18: 1.21, 1.86 |
| The same with eight clients on each server | 4 of 6: 1.20, 1.39 | 6 of 18: 1.29, 7.39 | 8 of 18: 1.30, 2.39 |
| 30% load: hit rate within 2 points of the ideal LRU | 9 of 18: 2.0, 11.9 | 9 of 18: 2.1, 11.1 | 12 of 18: 1.1, 3.5 |
| The same at 50% | 7 of 18: 3.2, 11.2 | 5 of 18: 3.3, 10.8 | 12 of 18: 1.6, 3.4 |
| 30% load: under 0.1% of Puts refused | 18 of 18: none | 18 of 18: none | 18 of 18: none |
| The same at 50% | 10 of 18: none, 4.2% | 8 of 18: 1.4%, 16% | 17 of 18: none, 0.1% |
| 70% load: no restore fails that the link limit would finish in half its deadline | 6 of 6 | 18 of 18 | 16 of 18: at worst 2 failed |
| 70% load: a plain miss is answered within 10 ms, at p99 | 0 of 5: 18, 24 | 1 of 14: 23, 127 | 5 of 15: 11, 68 |
| A surge to 140%: 85% of the links carry useful bytes | 0 of 6: 68%, 64% | 0 of 18: 62%, 42% | 9 of 18: 85%, 66% |
| Waits are normal 2 s after it | 4 of 6: 0 s, 20 s | 8 of 18: 3.9 s, 19 s | 6 of 18: 7.8 s, 19 s |
| A node is killed: the other servers' p99 is within 1.25 times normal | 3 of 3: 0.93, 0.95 | 18 of 18: 0.97, 1.09 | |
| A node is paused for 10 s | 3 of 3: 0.93, 0.98 | 15 of 18: 0.94, 3.34 | |
| A node runs at a tenth of its speed | 3 of 3: 1.04, 1.05 | 15 of 18: 0.98, 2.10 | |
| A server's link has a tenth of its rate | 3 of 3: 0.94, 0.99 | 12 of 18: 1.22, 2.50 | |
| In those four faults, no other server's restore fails | 12 of 12 | 72 of 72 | |
| Disks a quarter as fast as the link cost hits, and not restores | | 13 of 18: at worst 54% failed | |

![The p99 over the link limit of every run at three loads](../plots/traffic.svg)

These aims are plainly missed:

- **The hit rate** on chat, agents and the mix, at either redundancy.
- **Puts do not fill a link.** A Put needs five nodes at once, and gives way to restores at each. So from 50% load some are refused
  while links are partly idle, and a surge leaves a third of the links unused or wasted.
  [That is a trade against the restores' tail.](../one-order.md#how-much-of-the-link-puts-get)
- **A plain miss** at 70% load takes about twice the 10 ms.
- **Slow disks** cost restores on agents' traffic and on chat. Nearly all of those are turned away as `overloaded`, and do not hang.

### Before the links were shared by turns

[The first runs in this shape](fleet/before.jsonl) are of `aa06c51`, before [transfers](../../docs/transfers.md) were redesigned. They
have one seed, and the same machines of 8 cores. But their scale was 0.25, which needs twice the processor time, so some of
the gain below is not the code's. [At equal scale](../one-order.md#holding-puts-back), chat began at 4.2 and the mix at 2.5.

| p99 over the link limit, at 50% load | chat | agent | shared | scan | mix | The trace |
|---|--:|--:|--:|--:|--:|--:|
| One replica, then | 4.6 | infinite | 2.5 | 4.2 | 2.1 | 1.4 |
| One replica, now (median) | 1.2 | 1.2 | 1.2 | 1.3 | 1.1 | 0.5 |
| The default, then: two copies | 9.9 | 4.6 | 2.7 | 7.4 | 4.4 | 7.5 |
| The default, now: pieces (median) | 1.9 | 1.5 | 1.1 | 1.3 | 1.3 | 1.6 |

### Restoring from SSD

The aim is 85% of the lower of the disks' rate and the link's. A lone restore of 256 MiB, at one replica, reached 89% to 98% when the
disks were the limit (eight of 20 MB/s), and at least 98% when a link of 2.5 Gbit/s was. When 32 clients asked for one chunk at once,
the disk was read once in 11 trials of 12, and 1.3 times in the other. These are `./dev measure ssd capped` and `share`, at `92dbfaa`,
on a virtual disk. [The results.](ssd/behind-links.jsonl)

## Against Mooncake Store and Redis

The same eight servers and links, with the mix of traffic at a scale of 0.27: links of 2.7 Gbit/s, and chunks of 1 to 11 MB.
The rivals have all their capacity in memory, keep one copy and verify nothing, so "kvtarn, one replica" is the nearest match.

Each cell gives the p99 in ms, and then the hit rate. A star marks a run that is not valid, because of its hit rate.

| Load | 20% | 30% | 50% | 70% |
|---|---|---|---|---|
| kvtarn, default | 407, 44% | 498, 48% | 603, 48% | 746, 41%* |
| kvtarn, one replica | 447, 50% | 543, 53% | 693, 55% | 846, 53% |
| Mooncake Store, writing anywhere | 678, 48% | 994, 52% | 1,435, 53% | 4,448, 52%* |
| Mooncake Store, writing to its own server | 811, 48% | 953, 52% | 1,387, 53%* | 3,599, 53%* |
| Redis | 615, 43%* | 756, 45%* | 938, 45%* | 1,082, 45%* |
| Plain sockets | | 712, 55% | 942, 57% | 1,360, 56% |

That is seed 1. With seed 2 at 30% and 50%, the p99 was 483 and 683 ms for kvtarn, 530 and 887 with one replica, 710 and 1,472 for the
better of Mooncake's two, and 737 and 929 for Redis.

| Over all those runs | kvtarn, default | One replica | Mooncake Store | Redis |
|---|---|---|---|---|
| Failed restores | none | none | none up to 30% load; up to 14 in a run above it | none |
| Puts refused | none, but 11% at 70% load | none | 4% to 12% | none |
| CPU-seconds for each GB | 4.3 to 6.0 | 2.8 to 3.5 | 4.6 to 7.5 | 1.3 to 1.6 |

**Redis uses half the processor time of kvtarn at one replica, and a third of the default's.** It carried every load, with longer
waits and fewer hits. Mooncake Store falls behind from 50% load. Its clients spin while they wait, which is in its CPU figure.

![Each store's p99 and hit rate at each load](../plots/rivals.svg)

Three stores ran at a time on an otherwise idle machine of 32 cores, each pinned to its own: 12 for kvtarn and for Mooncake Store, and
8 for Redis and for plain sockets. The rivals' drivers are of `f7a504a`, and kvtarn is `92dbfaa`. [The figures.](fleet/rivals.csv)

```sh
tools/compare --stores kvtarn,kvtarn-1,mooncake,mooncake-local,redis,sockets --scale 0.27 --seed 1 --load 50%
# also --load 20% --poolfuls 6, --load 30% --poolfuls 8, and --load 70%
```

## Real machines

Each machine ran a client and a node with its own disk, behind a capped link. Six more ran etcd and three metadata servers. Their
network went through tunnels that used the machines' own cores, with a round trip of 2 ms or more, and their speeds varied. So plain
sockets played the same requests on the same machines. They are a reference, not a cache: they get an ideal LRU's hits for free, keep
one copy, and use no disk. The traffic is the mix, and each figure is one run. [The commands.](../../docs/benchmarks.md#from-several-machines)

The links are slower than the chunks' scale, so every wait is stretched, and the timeout with it.

### 16 machines

Two cores each, links of 1 Gbit/s, chunks of 1 to 11 MB, 85% of the capacity on disk, eight racks, and a timeout of 14 s.
The runs at 30% are of `179faf6`, and kvtarn's others of `0c33b04`. [The reports.](fleet/machines-16.jsonl)

| Load | 30% | 50% | 70% |
|---|--:|--:|--:|
| p99, ms | 1,148 | 1,664 | 1,817 |
| Over the link limit | 1.18 | **1.28** | 1.56 |
| Plain sockets: p99, ms | 1,185 | no valid run | 2,612 |
| Plain sockets: over their link limit | 1.22 | | 1.68 |
| Failed restores | 0 | 0 | 0 |
| p99 of a plain miss, ms | 25 | 30 | **36** |
| Hit rate, % (ideal LRU) | 42.9 (44.6) | **46.4** (50.2) | **40.6** (54.1) |
| Puts refused | 0 | **1.2%** | **32%** |
| Links in use | 32% | 54% | 62% |

At 70% kvtarn is faster than plain sockets only because it restores a quarter less. That run is not valid, and the sockets' figures
there are from 13 of the 16 machines. The processors were about half idle in it, so they do not explain the refused Puts.

### 100 machines

One core each, links of 300 Mbit/s, chunks of 0.5 to 5 MB, 20 racks, and a timeout of 15 s. This was a rehearsal, with the servers and
client of `ebfa6e6`, before the last changes to transfers. [The reports](fleet/machines-100.jsonl), and
[the checker's page](fleet/machines-100-check.txt).

| | Measured |
|---|---|
| Every machine publishes one prompt at once | One winner for each key, and the nodes received exactly its bytes. |
| Every machine reads one prompt of 32 MB within a second | The slowest waited 7.5 times as long as a lone reader, and with plain sockets 1.5 times. [The nodes were too small for it.](../real-machines.md) |
| A metadata machine, and then a rack, is lost at 50% load | No restore failed, and no promise was broken. The p99 was 1.85 times the link limit, and 13% of Puts were refused. |

The checker did not pass that run, though: it wants a pool that is 95% full, and this one reached 90%. The main job has no run
without faults at this size, and so none beside plain sockets. While the 100 read one prompt, other reads on the same machines had
a p99 of 5.1 s, against 55 ms before. The aim is twice. Short restores have since been let overtake long ones, and fan-out has been redesigned, which was measured only
[on one machine](../wide-fan-out.md#after).

**900 machines have not been run.** They were asked for once, and could not be started. Nothing here is extrapolated to that size.

## Against earlier versions

Old and new took turns on an otherwise idle machine of 32 cores, with the mix of traffic and seeds 201, 202 and 203. A star marks a run
that is not valid, because of its hit rate. [The figures.](rounds.csv)

**In the fleet's shape, with each version's defaults:** `kvtarn bench replay --scale 0.27 --seconds 40 --seed N`. The first version that can
run this is `aa06c51`, which still has the transfers and the two copies of `371d929`.

| | p99, ms | Over the link limit | Hit rate, % | CPU-seconds for each GB |
|---|---|---|---|---|
| `aa06c51` | 1,046\*, 861\*, 1,035 | 3.0, 2.4, 3.0 | 37, 29, 32 | 7.2, 7.2, 7.1 |
| `013a776` | 529, 492\*, 553 | 1.10, 1.12, 1.12 | 53, 47, 52 | 4.5, 4.6, 4.6 |

**On loopback, a second figure:** no links, no SSD, one replica, and 100 Gbit/s offered. It is `kvtarn bench replay --loopback --seconds 20
--seed N`; the older versions need no `--loopback`.

| | p99, ms | CPU-seconds for each GB |
|---|---|---|
| `ab1b01e`, the first version | 1,328\*, 816\*, 714\* | 1.65, 1.48, 1.58 |
| `371d929`, tuned for loopback | 105, 87, 87 | 0.66, 0.68, 0.66 |
| `013a776` | 109, 100, 110 | 0.70, 0.67, 0.70 |

So taking turns costs something where there is no link to share. The aim was no loss. The p99 is 4% to 26% longer, and CPU is up to 7% more.

## Elsewhere

[The metadata servers at 30 million objects](metadata.md), [pieces against whole copies](pieces.md),
[the SSD tier](ssd.md), [restarts](restarts.md), [Python and the engines](python-and-engines.md), and
[what tokens and TLS cost](../../docs/security.md#what-it-costs).
