# Where a metadata server's turns go at the full load

**Two small changes shipped in 0.6.0.** They took a third off a lookup's time, which [won back what sleeping lanes had cost](#a-regression-and-two-changes). Quick rounds stay aside, and so does a change to the rebuild. [All the aims are still missed](#what-stands-in-the-way).

**Problem.** [Quick rounds](quick-rounds.md) gave lookups in 0.4 ms at half the target's load, and 13 to 22 ms at the whole of it. The cause had been guessed, and not measured.
Loading 30 million objects takes about 80 s, against an aim of 50. Ten times the load had not been tried in vLLM's shape.

**Method.** A build had quick rounds (00626483), timers round each part of a turn, and knobs that could be turned in a running server. It was not kept, but 83d7249e has similar timers. The load was `kvtarn bench meta --nodes 1800 --drivers 7`.
The machines had 32 idle virtual cores of an AMD EPYC. Unless stated there were two servers and 2 million objects, and **a figure is one window of 1.2 s**. "As shipped" means with the desks off. Repeats of one setting ranged from 13.2 to 15.1 ms.

**Compare these figures only with each other.** With no change to the servers, these short runs gave medians of 13 to 24 ms. Runs of 20 s with 30 million objects had given 4 to 5 ms at 6028a78c.
A factor of about 1.4 was [a regression](#a-regression-and-two-changes). The rest is unexplained, since 6028a78c was never run in this shape on these machines. It may be the machine, the small pool, or the promotions that follow a load.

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
[Honest costs later gained nothing](#each-change-by-itself).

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

A finished form of that, whose code was not kept, had eight lanes, pages parsed on the socket threads, and sixteen awaited in a rebuild, with the usual slices. With 2 million objects at the full load, in turn, 4 s each:

| | `load_s` | Lookup p50, ms | p99, ms | Put p99, ms | Cores |
|---|---|---|---|---|---|
| 827d01ce | 11.3, 10.2, 11.1 | 24, 18, 13 | 47, 34, 33 | 1,090, 295, 92 | 3.3, 3.2, 3.1 |
| The finished form | 9.1, 9.6, 9.1 | 17, 20, 14 | 31, 29, 30 | 83, 81, 75 | 3.6, 3.7, 3.5 |

**But on three servers it loaded 30 million objects in 104 s,** where earlier builds had taken 79 to 86 on other days. That is one run, and 827d01ce was not run at that size on that machine.
It may be a slow machine, or a loss. So it has not shipped. Run the two in turn at that size before anything else, and do not scale up from 6 million: that had promised 60 s.
Sixteen pages did not stall two cores, with 72 nodes and as many replicas on each as at full size: 10.4 and 10.4 s, against 10.2 and 9.7.

Each shard's rebuild ends by itself, but a server's shards advance together, so they all end late. Taking them a few at a time would halve a Put's mean wait. That was not built.

## A regression, and two changes

Three servers on 32 idle cores took the full load, with 2 million objects. The builds ran in turn. The last two rows are from a slower machine, which was busy in their third runs.

| | Lookup p50, ms | p99, ms | Put p99, ms | Cores a server |
|---|---|---|---|---|
| Release 0.5.0 | 4.3, 4.3, 4.1 | 7.6, 8.5, 7.6 | 19, 21, 19 | 3.9 |
| e8649735 | 7.6, 5.9, 5.7 | 12.2, 10.0, 9.6 | 31, 25, 24 | 2.6 |
| Release 0.5.0 | 5.3, 5.2, 8.4 | 11.9, 10.6, 23.4 | 27, 26, 56 | 3.8 |
| With both changes (a2ad9a1b, and that day's other work) | 5.2, 5.4, 6.1 | 9.6, 10.4, 13.2 | 26, 27, 35 | 2.8 |

**A machine without spare cores hides it.** At half the load, two servers and the stand-ins shared 12 cores. The medians were 3.7, 2.6 and 6.3 ms for 0.5.0; 3.0, 3.5 and 5.0 for 6028a78c; and 2.6, 3.7 and 5.8 for e8649735.
From those we wrongly concluded that nothing had been lost. The same mistake had let 29be824d take out all spinning, as buying no latency.

That commit is the likely cause: spinning gains time on the idle machine, as the next table shows. It was not bisected there, so a part may lie elsewhere.

**The server's own thread spins again while its lanes finish (a2ad9a1b).** It waits for them for a fifth of its time, and its own waking was added to every turn. The lanes' threads still sleep, which is where most of the saving was.

**A busy server read the other servers' frames one turn late (eced3142).** Timers showed a round taking three turns, where two would do: half a turn's wait, the backup's turn, and half a turn's wait again.
Asio queues ready sockets behind whatever was posted while the last handler ran, and a busy server's next turn is posted during this one. The other servers' connections are on that same thread, so each hop lost a turn.
The turn now goes to the back of the queue once more. Doing so twice gained nothing further, on 12 shared cores. The earlier trials of half-turns and of early acknowledgements all had this fault.

### Each change by itself

`bench/meta/trial.py` in 83d7249e turns the knobs in a running pool. Two servers took the full load on 32 idle cores, with 2 million objects. Each figure is a window of 1.2 s, and the settings took turns.
The time is a frame's, from the server's reading it to its sending the answer.

| | p50, ms | p99, ms | Cores | |
|---|---|---|--:|---|
| e8649735 | 10.0, 10.1, 11.1 | 17.0, 16.0, 17.3 | 3.0 | |
| Reading before the turn | 8.2, 7.2, 8.0 | 13.6, 13.3, 12.9 | 3.0 | **Shipped.** |
| The server's thread spins for up to 300 µs | 7.0, 8.6, 8.9 | 13.3, 14.4, 15.2 | 3.1 | **Shipped.** |
| A further key counts as 2.7 µs in `Lanes::Deal`, and not 0.2 | 9.6, 10.7, 11.1 | 16.9, 16.6, 17.3 | 3.0 | No gain. Every turn was shared already. |
| Both that shipped | 6.7, 7.2, 6.7 | 11.1, 14.0, 12.8 | 3.1 | |
| Reading before the turn, and backups that acknowledge before their lanes work | 5.8, 6.7, 6.5 | 13.2, 11.8, 11.0 | 3.0 | |
| That, with the spin | 6.5, 6.1, 6.8 | 11.0, 15.5, 11.9 | 3.1 | Too little gain for a second way to send, which the simulator would have to learn. |
| Both that shipped, with eight lanes and no caller on the server's own thread (another run) | 6.6, 5.2, 4.9 | 11.3, 9.0, 8.8 | 3.7 | Not tried in a rebuild at full size, where it may have lost [before](#the-rebuild). |

Whether the lanes' threads would gain by spinning too was not measured on the idle machine. On 12 shared cores they gained nothing, and took up to a core more.

On those 12 cores at half the load, seven runs of the whole benchmark gave these medians, in turn. Other work disturbed several, and once overwhelmed 0.5.0.

| | Lookup p50, ms |
|---|---|
| Release 0.5.0 | 319, 8.5, 4.7, 4.4, 6.7, 4.9, 5.3 |
| e8649735 | 3.9, 5.0, 10.8, 5.4, 3.2, 5.2, 5.8 |
| eced3142 | 4.7, 6.6, 3.8, 3.9 |
| a2ad9a1b | 8.7, 2.9, 2.4, 3.0, 2.7, 3.0, 3.1 |

## Where a lookup's time goes

These are means in ms, from the windows above. Typical frames are those between the 40th and 60th percentiles.

| | Typical, before | Typical, now | Slowest 1%, before | Slowest 1%, now |
|---|--:|--:|--:|--:|
| Waiting for a turn | 0.9 | 0.8 | 1.8 | 2.1 |
| The turn that decides it | 1.8 | 1.5 | 2.7 | 2.5 |
| The round | 5.3 | 2.9 | 9.3 | 5.6 |
| The turn that releases the answer | 2.1 | 1.5 | 3.3 | 2.9 |
| The socket thread | 0.3 | 0.2 | 0.5 | 0.4 |
| **All** | **10.4** | **6.9** | **17.6** | **13.6** |

A lookup now takes four and a half turns. The slowest have no cause of their own: they meet turns that are twice as long.

The server's own thread spends 37% of its time on one lane's work, 24% taking frames, 24% waking the other lanes and waiting for them, and 12% on the log and on sending.
The four lanes are even over time, but in each turn the slowest takes a third longer than their mean.

**A lookup's processor time is about 7 times its [floor of 54 µs](quick-rounds.md#measured).** That is from one profile of a2ad9a1b, at half the load on 12 shared cores. Both servers together took 5.6 cores, with 3,800 calls of 32 keys a second.

| | µs a call | What would shorten it |
|---|--:|---|
| Finding and leasing the keys, and naming their holders | 125 | Hits in a fixed layout, with nodes by number |
| Fan-out's plans | 65 | One plan for a group |
| Releasing, signing and encoding (with the Puts' share) | 115 | Both of those |
| A fifth of the sockets' time and the parsing, by the count of frames | 65 | One lookup for a restore |
| **All** | **370** | |

That leaves out the backups, and the turns' own cost. Sleeping, waking and spinning are 19% of the servers' time. The profile is flat, and each remedy changes the protocol.

## What stands in the way

| Aim | Now | In the way |
|---|---|---|
| Lookup p50 0.4 ms and p99 1 ms, with 2.5 cores on each of two servers | About 7 and 13 ms, and 3.1 cores | Turns would have to last under 0.1 ms, and waking the lanes takes that long. Lookups must leave the turns, without the gate that quick rounds shared. |
| At ten times the load, lookup p99 2 ms and Put p99 25 ms | 78 and 332 ms in one window, with tuned slices and before these changes | The server's own thread is full at the plain load. It needs fewer frames: one caller for an inference server, and nodes that change tiers by themselves. |
| Three kills at ten times the load: lookups within 0.4 s, and Puts 0.8 s | Not run. At the plain load with 2 million objects, e8649735 gave up to 0.27 and 0.86 s. | The two servers that are left must first carry that load. |
| Loading 30 million objects in 50 s | 79 to 86 s on three servers, in earlier builds | The server's own thread parses the pages and passes on the log, which alone takes [37 s](rebuild-pace.md#the-rebuild). More pages at once gained at 6 million, and perhaps lost at 30. |
