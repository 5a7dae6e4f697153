# Keeping other work out of a restore's way

*This mechanism has been replaced by [one order for the link](one-order.md).*

## The problem, and how we knew

Once a byte was [cheap](moving-bytes.md), p99 on chat traffic was still three floors, and on shared prompts up to seven. For each
of a run's slowest restores we listed what else had been in flight. Two lines from one such list, at 40 and at 100 Gbit/s:

```
waited  37 ms for  58 MB, beside  0 other restores and 10 publishes of  328 MB
waited 449 ms for 204 MB, beside 47 other restores and 38 publishes of 2537 MB
```

A burst of requests is followed, one prefill later, by a burst of publishes, which lands on whatever restores come next. Taking in
a byte costs a node about four times what lending it does. Transfers already took turns of different lengths inside each process,
but that does nothing when every process has a thread to spare and it is the machine that is short.

## Options

The measurements are of `kvtarn bench replay --seconds 12 --workload chat --seed 5` at 100 Gbit/s, on 32-core AMD EPYC virtual
machines. "Worst 5%" is the mean of the slowest twentieth of the waits, which is steadier than the p99 of so short a run. The
designs are switches in commits `03bafd2` and `7673a7d`, where `tools/trial` runs them.

| Design | Worst 5%, ms | p99 | One-chunk p99 | A publish's p99 |
|---|---|---|---|---|
| Nobody gives way; three runs | 161, 182, 122 | 203, 231, 141 | 89, 126, 90 | 203, 247, 149 |
| Half the threads and streams everywhere | 102 | 121 | 51 | 97 |
| A node takes in one Put at a time | 87 | 101 | 48 | 294 |
| Two at a time, and none while it sends a restore | 66 | 79 | 37 | 304 |
| The same, with a queue for reads: four at a time, oldest restore first | 103 | 115 | 40 | 271 |

On a second machine, with a limit on how long a whole publish may be held back:

| Design | Worst 5%, ms | p99 | One-chunk p99 | A publish's p99 |
|---|---|---|---|---|
| A Put that has begun runs to its end; two runs | 65, 73 | 78, 88 | 34, 32 | 310, 303 |
| It gives way again every 4 MiB | 60 | 72 | 33 | 275 |
| The same, but one at a time | 65 | 81 | 29 | 360 |

And on a third, for that limit:

| Patience | Worst 5%, ms | p99 | One-chunk p99 | A publish's p99 |
|---|---|---|---|---|
| None | 108 | 124 | 45 | 115 |
| **150 ms** | 62 | 75 | 23 | 187 |
| 300 ms | 61 | 73 | 25 | 246 |

**A clock in place of the queue** was simpler: every transfer books time on it at an assumed rate, and only Puts wait. We could
compare it only on a machine whose host was taking over a third of its time away. There the queue's worst 5% was 215 ms, giving
no way 252, and the clock 436 and 537. Its assumed rates were wrong for that machine, as they would be for many. The queue counts
transfers, and assumes no speed.

**A queue for reads** should shorten the tail in theory, since the oldest go first. It was never better, and on the starved machine
it was two to ten times worse: a reader that has lost its core keeps its place, and everybody waits behind it.

## The choice, and what it costs

`node/right_of_way.h`. A publish ends later, by at most 150 ms in all, after which it runs like any other transfer. So it cannot
starve, and a node's reservation queue is limited only for that long. A transfer stops counting after 50 ms, so a stalled or slow peer holds
nobody up. Chunks become visible a little later, which cost 0.4 points of hit rate in the last table.

The gain was measured on one machine, where all traffic shares the cores and the memory. Between real machines, a node's Puts
compete with its restores only for its own cores, so we expect less there, and have not measured it.

## Fan-out was in the way too

On shared prompts a rush of two dozen readers set off [fan-out](fan-out.md), because a leader assumes that one object may take only
5 Gbit/s of a link. Every copy is one more transfer in the middle of the burst, and displaces a cached chunk. With
`--seconds 10 --workload shared --seed 44`:

| | Worst 5%, ms | p99 | Hit rate against an ideal LRU |
|---|---|---|---|
| Copies once readers would wait 100 ms at 5 Gbit/s; two runs | 97, 101 | 156, 163 | 0.0, +0.2 |
| The same at 20 Gbit/s | 61 | 92 | +0.5 |
| No copies; two runs | 57, 64 | 88, 90 | +0.5, +0.7 |

Nodes now measure their links. Where one is over 10 Gbit/s, a leader lets a rush queue for 200 ms of the link's real time before it
makes copies. Demand that lasts is still spread at 5 Gbit/s an object. The price is that on such links the first readers of a truly
hot prompt wait up to 200 ms, not 100 or less.
