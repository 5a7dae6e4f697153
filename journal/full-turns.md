# Where a metadata server's turns go at the full load

**Nothing here made the product faster.** Quick rounds stay aside, and so does a change to the rebuild. All the aims are still missed.

**Problem.** [Quick rounds](quick-rounds.md) gave lookups in 0.4 ms at half the target's load, and 13 to 22 ms at the whole of it. The cause had been guessed, and not measured.
Loading 30 million objects takes about 80 s, against an aim of 50. Ten times the load had not been tried in vLLM's shape.

**Method.** 784e5fec has quick rounds, timers round each part of a turn, and knobs that can be turned in a running server. Its `trial.sh` drives `kvtarn bench meta --nodes 1800 --drivers 7`.
The machines had 32 idle virtual cores of an AMD EPYC. Unless stated there were two servers and 2 million objects, and **a figure is one window of 1.2 s**. "As shipped" means that build or 298d30e7, with the desks off. Repeats of one setting ranged from 13.2 to 15.1 ms.

**Compare these figures only with each other.** With no change to the servers, these short runs gave medians of 13 to 24 ms. Runs of 20 s with 30 million objects had given 4 to 5 ms at 6028a78c.
That gap is unexplained. Lanes that spin, as they did then, do not close it. It may be the machine, the small pool, or the promotions that follow a load.

## Why quick rounds lose

Percentages are of the time of the server's own thread, except the last, which is of the gate's. There were eight lanes.

| | Lookup p50 / p99, ms | Put p99, ms | In turns | In or awaiting lanes | Awaiting the gate | Desks hold the gate |
|---|---|--:|--:|--:|--:|--:|
| The desks take no lookups (two windows) | 10.6 / 18; 10.4 / 16 | 46; 43 | 98% | 64% | 0 | 0 |
| Quick rounds as built | 21.6 / 43 | 112 | 98% | 48% | 18% | 22% |
| The desks never close | 49.6 / 77 | 664 | 98% | 39% | 33% | 46% |
| The server's thread keeps the gate for 0.5 ms at a time | 22.9 / 42 | 1,753 | 98% | 55% | 11% | 23% |
| That, with slices of 0.3 ms for Puts | 24.8 / 46 | 95 | 98% | 52% | 17% | 36% |
| As built, with lanes that spin | 19.2 / 41 | 105 | 97% | 42% | 18% | 21% |

**The guess was right, but it is half of the cause.** A desk holds the gate for about 60 µs a frame, so all the lookups need it for nearly half of the time. The server's thread then waits for a third of its own.
But that thread has nothing to give: with no desk it is already in turns for 98% of the time, and those last 1.5 ms. Taking the lookups out of the turns saved it at most 25 points of lanes' time (a quarter of the Puts were then not done), and cost it 33.
Sharing the gate differently only moved the loss between lookups and Puts. So a desk must not need that gate at all, **and** the turns must first get shorter.

## What does not shorten the turns

Without desks, the thread spends about 61% in the lanes' part, 8% parsing, 8% sending and 6% on the other server's log.

| | Lookup p50 / p99, ms | Cores a server | Lanes' part; of it, own work |
|---|---|--:|---|
| Four lanes, whose threads take each other's work | 15.1 / 22; 14.0 / 22; 14.8 / 23; 13.2 / 21 | 3.1 | 61%; 35% |
| The server's thread spins while it waits for them | 14.8 / 32; 17.7 / 34 | 3.2 | 62%; 37% |
| So do the lanes | 14.8 / 25; 12.4 / 21 | 3.7 | 60%; 34% |
| Only the server's thread spins, and lanes wake each other | 14.0 / 21 | 3.2 | 64%; 40% |
| That, and the socket threads parse all that nodes send | 16.1 / 29 | 3.4 | 63%; 43% |
| Eight lanes, and no node's connection on the server's own thread | 11.9 / 17; 9.8 / 15 | 3.5 | 59%; 24% |
| That, and all spin | 6.0 / 10 | 5.9 | 56%; 21% |

Twice the lanes left their part as long as it was. So a turn waits for its slowest lane, and not for the sum of the work. Why one is so much slower was not measured.
One suspect: `Lanes::Deal` counts a lookup of 32 keys as 8 µs, and deciding it takes about 110. A prompt's keys share a lane, so the slices do not bound what that lane gets.
Try honest costs first. If that fails, the lanes must stop working in lockstep.

**Against the floor.** At a quarter of the load on three cores, a profile gave deciding lookups 14.7% of a server's 0.75 cores, and a third of that was fan-out's plans. That is 110 µs for a call of 32 keys.
With all the encoding and releasing, and a quarter of the sockets' time, it is about 240 µs, or 4.5 times the [floor of 54](quick-rounds.md#measured). That is an estimate, and leaves out the backups.
The promotions that reads cause cost more than the reads: with no Puts, the two servers took 640 µs a call, and moved 13,000 replicas a second between tiers.

## Ten times the load

The shape was `--heads 8 --prompt-chunks 256 --object-bytes 2750000 --run-bytes 22000000 --chunk-ms 2`, with 8 or 16 million keys on two servers. Ten times is 150,000 Puts a second.

| | Times the load | Lookup p50 / p99, ms | Put p99, ms | Thousands of Puts a second | Cores |
|---|--:|---|--:|--:|--:|
| Four lanes, as shipped (4 s) | 10 | 153 / failed | failed | 66 | 3.3 |
| Eight lanes (4 s) | 10 | 78 / failed | failed | 75 | 4.4 |
| Eight lanes, four socket threads | 2 | 2.7 / 4.9 | 11 | 28 | 2.5 |
| | 4 | 6.9 / 12 | 29 | 62 | 3.3 |
| | 6 | 13 / 22 | 53 | 89 | 3.7 |
| And slices of 0.3 and 1 ms in place of 0.05 and 0.3 | 8 | 29 / 57 | 121 | 116 | 4.1 |
| And the socket threads parse all that nodes send | 8 | 22 / 32 | 74 | 119 | 4.4 |
| | 10 | 50 / 78 | 332 | 148 | 4.7 |

So two servers can keep up with ten times, but at 40 times the aim for a lookup's p99. The longer slices were not tried in overload, which is what the short ones are for. Kills were not tried at this load.

## The rebuild

In a first load the server's own thread is in turns for 96% of the time: 55% in the lanes' part, of which it works for 21, and 15% parsing. Three servers loaded 6 million objects, once for each row.

| | `load_s` |
|---|--:|
| As shipped, with a profiler for 2 s | 19.4 |
| Six pages awaited for each shard, in slices of 3 ms, likewise | 14.9 |
| That with eight lanes, on another machine, like the rest | 15.7 |
| And the socket threads parse pages | 13.7 |
| That with the usual slices, and the lanes waking each other | 14.8 |
| Sixteen pages in slices of 3 ms, eight lanes, pages parsed, and no node's connection on the server's own thread | 12.0 |

3f6d2ded is a finished form of that: eight lanes, pages parsed on the socket threads, and sixteen awaited in a rebuild, with the usual slices. With 2 million objects at the full load, in turn, 4 s each:

| | `load_s` | Lookup p50, ms | p99, ms | Put p99, ms | Cores |
|---|---|---|---|---|---|
| 827d01ce | 11.3, 10.2, 11.1 | 24, 18, 13 | 47, 34, 33 | 1,090, 295, 92 | 3.3, 3.2, 3.1 |
| 3f6d2ded | 9.1, 9.6, 9.1 | 17, 20, 14 | 31, 29, 30 | 83, 81, 75 | 3.6, 3.7, 3.5 |

**But on three servers it loaded 30 million objects in 104 s,** where earlier builds had taken 79 to 86 on other days. That is one run, and 827d01ce was not run at that size on that machine.
It may be a slow machine, or a loss. So it has not shipped. Run the two in turn at that size before anything else, and do not scale up from 6 million: that had promised 60 s.
Sixteen pages did not stall two cores, with 72 nodes and as many replicas on each as at full size: 10.4 and 10.4 s, against 10.2 and 9.7.

Each shard's rebuild ends by itself, but a server's shards advance together, so they all end late. Taking them a few at a time would halve a Put's mean wait. That was not built.
