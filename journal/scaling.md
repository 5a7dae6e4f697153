# The same load on each node, and more nodes

The figures and commands are in [docs/results/scale.md](../docs/results/scale.md).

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

## 1,800 real nodes

We expected this to be dull, since `bench meta` carries the target load with 1,800 stand-ins. It failed five times in five.

On one shared machine, our first guess was the client's queue for its 256 connections, which is first come, first served. The
scheduler's statistics pointed elsewhere: the idle nodes alone want over four cores, and the metadata servers' threads were
waiting for a core three quarters of the time. So we spread the nodes over 128 machines, and it failed there too, with a
starved metadata machine again to confuse the matter. Until a run on dedicated machines passes, the stand-ins' result should
not be read as proof that real nodes and clients do as well.

Three things in the client could turn slowness into collapse. All come from reading the code, and none has been changed:

- A restore renews each chunk's lease every 125 ms, so the slower reads get, the more lookups there are.
- Nothing under 1 MiB is held back by [the backlog](overload.md), and every chunk in these runs was smaller. Real chunks are not.
- Once all of a client's connections are busy, restores queue behind Puts, and the oldest transfer goes first.

What did hold: no wrong byte, and no client above its 256 connections.
