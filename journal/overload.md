# Busy, not dead; and full, not wasted

*How work is shed and paced has since been replaced by [one order for the link](one-order.md).*

Two collapses, both found by the first run of a benchmark. Figures are from one shared 32-core VM, with other work running.

## 900 writers made the metadata servers depose each other

`kvtarn bench storm` kept every promise, but some runs moved 1.25 to 1.4 times the winner's bytes and told writers `unknown`.
The servers' counters showed why: four storms caused 163 shard failovers, and each failover voids the claims in flight.

Our first guess was that 900 processes had starved the servers of CPU. The scheduler's statistics said no: a server waited for
a core a tenth of the time, and ran the rest. Three things added up.

1. A turn of the loop served every ready connection, at a system call or two each, and a heartbeat needs several turns.
2. Each connection gave one frame a turn, so a busy server fell ever further behind an idle peer.
3. The client jittered each question's resend separately, so a batch of 16 came back as up to 16 frames.

Longer timeouts would have slowed every real failover, so we did not try them. 6c77a90 lets 64 clients through in a turn while
servers' frames go round, takes up to 16 frames from a connection at once, and draws one jitter for a batch. Four storms then
caused no failover, moved exactly the winner's bytes, and the median writer was done in 170-360 ms instead of 500-850. (`bench
meta` later needed more of the same, and the loop now has priority queues.)

## At three times capacity, nothing finished

```sh
kvtarn bench replay --nodes 4 --memory 500MB --node-flag=--max-rate=200MB --clients 8 --buffers 1GB \
  --timeout 1 --load 4 --surge 8 --seconds 25 --seed 1
```

Transfers share a link evenly, so every Put got part of the way and met its deadline. The links were full, and 0.02 of
0.8 GB/s was stored. Worse, the space reserved for those doomed writes evicted half the cache, so restores began to miss, and
a miss is one more Put.

| Option | |
|---|---|
| The node admits a few writes at a time | A stalled writer holds a place, and a refused write has already been sent. It also does nothing if the client's link is the narrow one. Not built. |
| A fixed number of streams for each client | The right number differs a hundredfold between links. Not built. |
| **Each client holds work back unless its backlog, at the pace it has lately seen, would clear in a third of the time left** | Needs no message and no setting, and finds the bottleneck wherever it is. Work held back for a third of its time is shed. |

Goodput in that surge went from 3.9 to 7.5 Gbit/s, about what the same pool gives when offered just its capacity (7.4), and
the memory stayed at least 88% full. In `tests/cluster/test_overload.py`, where the capacity is known exactly, three times as much
yields 89-100% of it, for restores and for publishes, and waits are normal again in under a second.

A wrong turn in measuring: goodput was first counted by when calls ended, over the whole surge. Calls last up to their
deadline, so that read 79% of capacity while the nodes' links were storing 98% and wasting one chunk in 500. It is now taken in
the surge's second half, with each call's bytes spread over its time. A review found that alone too kind: two of those three
seconds belong to calls that may finish after the load has dropped. So the test also holds the time from the surge's start until
a timeout before its end to the same 80%. That reads 101% (spreading blurs the window's edges), and 8 to 11% with admission off.

## With 200 clients, nothing finished either

A client with one call in flight is always admitted. So the same surge, spread over 200 processes against two nodes, had a
goodput of zero, for restores and for publishes. Only a node can see such a crowd.

| Option | |
|---|---|
| A node queues, and refuses what would wait too long | A restore needs many nodes, which would each decide apart: served by some, failed by one. A refused write has already been sent. Not built. |
| A newcomer tries for 100 ms, and gives up if that is slow | Two thirds of the calls are newcomers who will give up: 18% waste, on paper. Not built. |
| Nodes report the bytes that they owe | They see only the stripes asked for so far, and a stalled reader looks like a backlog. Not built. |
| **Nodes report what one stream gets, and clients decide** (fadeb2f) | The figure rides on heartbeats and answers, so a client weighs all its nodes at once, before a byte moves. |

A node samples its connections every 50 ms, from the kernel's counts, since a socket's buffer can hide a whole stripe. Stalled
peers do not count, nor does a crowd that leaves three quarters of the link idle. A client gives up if the call would take over
a third of its time, but only once the crowd has lasted a tenth of it, so that a burst sheds nothing. It gives up at once,
since calls that were held back would all return together.

Two nodes that carry 1.6 Gbit/s were offered 4.8, with a timeout of 2 s (`tools/measure-overload`):

| 200 clients | Goodput, Gbit/s | Longest call | p99 before, and from 2 s after | Node's memory, for 500 MB |
|---|---|---|---|---|
| Restores, before | 0 | 2.07 s | 155, 911 ms | 527 MB |
| Restores | **1.58** | 0.82 s | 189, 118 ms | 525 MB |
| Publishes, before | 0 | 2.05 s | 17, 11 ms | 525 MB |
| Publishes | **1.63** | 1.38 s | 14, 8 ms | 525 MB |

An earlier run, with the machine's load at 140, had the same goodput, but a stray slow miss made one p99 after the surge 66 ms.
Long restores are shed before short ones. Many slow peers that together fill a quarter of a link can get others shed. A surge
that exhausts the nodes' processors, and not their links, has not been measured with so many clients.

## Who goes first

Four callers of each kind, flat out, in MB/s. The last row depends on [Puts giving way](right-of-way.md).

| Limit | Together | Alone |
|---|---|---|
| Two links of 100 MB/s each way | restores 188, Puts 200: they use opposite directions | |
| The same | restores 190, repair 1 | repair 181 |
| The same | Puts 173, repair 20 | repair 181 |
| One thread of a node; two runs | restores 3,148 and 1,560, Puts 191 and 207 | restores 3,337 and 1,458, Puts 2,205 and 1,770 |

So the order holds, to a fault: under saturating restores hardly a repair finishes. These links were capped by `--max-rate`.
Where the network itself is the limit, TCP shares it evenly between streams, and repair yields only by having few.
