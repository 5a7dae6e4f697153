# The same load on each node, and more nodes

These runs were of the first design, with whole copies and no caps on links. Their figures and commands are in
`git show 371d929:docs/results/scale.md`. [real-machines.md](real-machines.md) has the later runs.

## Making the sizes comparable

Generating traffic for each pool's capacity would have changed the question: with a larger cache the same 200 system prompts
hit more often, and a burst of 15 requests is spread over more machines. So a pool of N plays N/8 copies of one eight-machine
trace, with different keys. Ideal hit rate, restore sizes and bursts for each node are then the same, and only the spread over
nodes differs. The load left the machines about three quarters idle. Equal throughput therefore shows that the pool kept up,
and says nothing about its peak.

## Why waits grew

The p99 went from 296 ms on 8 machines to 321 on 32 and 476 on 128, and the median doubled. We suspected the pool's size: each
connection idles longer and loses its congestion window, and the metadata servers are busier.

`bench floor` could not settle it. With every machine copying at once, the median stream was as fast on 128 machines as on 32,
and only the slowest was worse (37 MB/s against 70). But it is one steady stream to one neighbour, with no bursts.

So we ran the same 128 machines, with the same requests, as sixteen separate pools of eight. If size were the cause, they would
have had the p99 of eight machines. They had 379 to 608 ms, with a median of 529: no better than the one large pool. **The longer
waits come with using 128 of these machines at once, and not with the size of the pool.** Whether from their network or from
their shared hosts, which took up to 0.7 of a core from some, we cannot say. It is one run of each, the three metadata machines
were busier with sixteen pools (2.1 of 8 cores, against 1.4), and a faster network might show a cost that this one hides.

At 32 machines, where the same comparison was made, size did cost something: the median wait was 38 ms against 22 to 30.

### Again, beside plain sockets

To settle it, the plain-socket reference learned to run across machines, and played the same requests on the same ones. The p99
on 8, 32 and 128 machines was 115, 107 and 128 ms for kvtarn, and 102, 109 and 116 for sockets. So both grew by an eighth, and
the 61% did not come back. These were other machines at another time, and far faster at every size, so we cannot credit any
change of ours.

## 1,800 real nodes

We expected this to be dull, since `bench meta` carries the target load with 1,800 stand-ins. It failed five times in five,
always on starved machines. To see why, we put 1,800 nodes on 32 machines, which just carried the load, and then quadrupled it
for 5 s. The pool got worse after the surge had ended, because every delay made more work:

| Cause | Change (fadeb2f) |
|---|---|
| A restore renewed every chunk's lease each 125 ms. | The term grows with the restore's age, to 1 s. |
| Requests were repeated after 100 to 400 ms, and verdicts every 100. | The pause doubles, to 800 ms. |
| Every waiting client fetched the whole shard map, a dozen times a second. | It gets an empty answer unless there is news. |
| Nothing under 1 MiB was [held back](overload.md), so claims lapsed in the queue and bytes were sent twice. | Small transfers count, once a client has 32. |
| Restores queued behind Puts for a client's 256 connections, and the wait was blamed on the node. | Restores go first, Puts get half, and the wait counts against nobody. |

Of 69,120 restores, 5,769 had timed out, and 1,148 in the run's last second alone. With the last change only, it was 5,510; with
all, 322, beside 2,843 that were shed, and the last second had none. Puts of unknown fate went from 102,703 to 5,518. Waits
were still long 9 s after the surge. The first four changes were not measured apart, and the last run was on a fresh set of machines.

On 128 machines the old code failed 16% of the restores, and the new none, 1.9% and none. **So it is better, and not cured.** In all
of those runs shards failed over though no server had died. The limit is the packets that reach the three metadata machines, 80,000
or more a second each, through tunnels on starved hosts. In the run that we probed, a bare TCP connect to them took up to 322 ms,
against 19 to another machine, and 300 ms of silence is a failover. That voids the claims in flight, whose writers send again.

Our traffic was also harsher than we had meant: its 80 copies of one trace burst in the same instant, all over the fleet. With
each copy started at another point, the same load caused no failover and no failure.

Left: a node repeats an eviction every 100 ms, a Put costs four frames between node and leader, and silence is judged by a
fixed time however slow the network has lately been. (That last has [since changed](busy-is-not-dead.md).)
