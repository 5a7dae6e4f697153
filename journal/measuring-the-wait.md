# Measuring the wait without distorting it

**The problem.** At 100 Gbit/s the harness handles as many bytes as the pool does, on the same cores. Generating, checking and
buffering them could cost more than what is measured. And a comparison is worth nothing if a peer is driven badly. Figures
here are from one shared 32-core VM over loopback, with other work running, so they are rough.

## Payload

| Option | |
|---|---|
| Generate each chunk into a buffer before its publish | A write of every published byte, and buffers held through the 200 ms delay: we reckoned twice the memory. Not built. |
| One constant buffer with a stamp for each key | Checks almost nothing, and stays in the processor's cache, which flatters every writer. Not built. |
| **A window on a large generated region, placed by the key** (9ddc367) | Publishing costs nothing. Checking is arithmetic, 0.06-0.14 CPU-seconds per GB, off the clock. |

Two keys get the same window about once in 30 million pairs, so a mix-up would still be seen almost surely. What the window
cannot show is a client that reads a buffer after its call has ended, because the bytes never change.

Recycled buffers hide a trap: a hot prompt lands where it did last time, so a store that wrote nothing would pass. The checker
therefore spoils a byte in each page. Its first version flipped that byte at every check, so a second check flipped it back:
a store that wrote nothing was caught 21 times out of 39. The unit test with cheating stores found that.

## The floor

One stream copies 16 MiB at 5.0 GB/s, but 160-512 MB at 2.5-3.1 GB/s, once the bytes no longer fit in the cache. We use the
true size. A floor taken just after a pool had started came out at 1.0 GB/s, which would have made kvtarn look more than twice
as good. So it is taken before and after the run, and the faster counts (9dc868b).

## Are the workloads fair?

We wrote them, so they could be kind to us. The check is the plain-socket reference, which an earlier, independent experiment
put at 0.3 to 0.5 floors at peak load. On the first `mix` that we generated it got 0.37
(`kvtarn bench replay --store sockets --seconds 12`), and we have not tuned the workloads since.

## Driving the peers

Python drivers for each would have measured Python. Instead the one C++ harness loads a plug-in. Mooncake's wheel exports no C
API, so its plug-in embeds Python and passes only addresses through it.

Redis took three tries, each at 20 Gbit/s on four servers:

| Redis | p50 | p99 | Hit rate (ideal) | CPU-s/GB |
|---|---|---|---|---|
| LRU and huge pages, 1 GB each | 370 ms | 1,814 ms | 0.10 (0.52), 32% of Puts refused | 3.1 |
| `hz 500`, 2 GB each | 571 ms | 2,491 ms | 0.22 (0.44) | 2.4 |
| And its memory touched beforehand | 38 ms | 370 ms | 0.48 (0.57) | 1.2 |

We first blamed the buffer that each connection keeps after a large `SET`, which `hz` sweeps sooner. A profile showed the real
cost: nine tenths of the servers' time went on first touches of memory, which are very slow in this VM. kvtarn and the reference
touch theirs at start-up, so now the peers do too.

Under this kernel a network namespace may not choose CUBIC as its default, and the peers use the default. So comparisons run
under Reno, for all.
