# The fleet on real machines

The design is for 900 servers or more, and the first round never ran more than 128. The figures are in
[the results](results/release-0-5.md#real-machines), and the commands in [benchmarks.md](../docs/benchmarks.md#from-several-machines).

## Choosing the size of things

We could rent machines of one core, whose network costs that core's time. Scaling chunks and links alike, as on one machine, would
have meant chunks of 0.1 to 1 MB. Most of those are too small to be [cut into pieces](pieces.md), so we would have measured another design.
We scaled chunks to an eighth and links to a thirty-third. Every wait is then four times as long, and each server makes a quarter of
the requests of the standard run. That is kinder to the metadata servers than a real fleet is.

## The yardstick was wrong three times

Beside each figure, plain sockets play the same requests. They had been written for loopback, and each time the first figures showed a
flaw in them and not in the pool.

| Their p99 over the link limit, at 50% load | The cause | Mended in |
|---|---|---|
| 2.9, on 16 machines | A slice of 4 MiB held a stream for most of a second, so restores waited behind publishes. They also had twice kvtarn's hits to carry. | `cea46aa` |
| 3.1, on 100 | With short slices all eight streams read from one server at a time, and readers that met there halved each other's rate. | `f7a504a` |
| 0.85, on 16 | A stream to the client's own server crossed no link, and so took most of the slices. | `179faf6` |

The first two would have let almost any cache pass "within 1.25 times plain sockets". We caught all three only because the link limit
stands beside them: a reference that is far from it, either way, is broken. They now give 1.22 at 30% load on 16 machines.

## What the machines showed

**Puts did not fill a link.** On one machine this was easy to blame on the processor. On 100 machines that were three quarters idle,
13% of Puts were refused with links half used, and 162 times a healthy node was marked slow. [More turns for Puts](one-order.md#how-much-of-the-link-puts-get)
helped, and did not cure it: 16 machines then refused 1.2% at 50% load and 32% at 70%. We suspect their longer round trip, and have not shown it.

**A wrong guess about fan-out.** 100 readers of one prompt waited up to 7.5 times as long as a lone one, where whole copies had
given 2.5. We blamed the pieces. But a node gives at most half its memory to [fan-out copies](fan-out.md), our nodes had 48 MB, and the
prompt was 32 MB. On one machine with 64 nodes, pieces and whole copies were then equally slow (4.2 and 4.3 s), and with 128 MB equally
fast (2.4 and 2.3 s). So scale the hot prompt with the memory.

**Small nodes fill unevenly.** With each prompt on few nodes, and SSDs that held only two or three of the longest, they ended from 39% to 98%
full, while the fullest evicted. The pool was never more than 90% full, so the checker's demand for a pool that is 95% full was not met.

## What a thousand machines ask of the benchmark

Every part used to ask the pool for its status before it began. At 900 parts that is 810,000 descriptions of a node from each metadata
server, so now only the first part asks (`ded6d97`). And one machine in a thousand may be lost, so a report counts the parts that it
lacks instead of failing (`cea46aa`).

## The 900

We asked for 914 machines once. After 18 minutes none had been started. Later 400 did start, in 15 minutes, but too late to be
used. So the commands for many machines have been tried on 100 at most, and the change of `ded6d97` on 16.
