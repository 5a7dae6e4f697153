# Small publishes, capped flows and scattered buffers

After [the first work on fast links](fast-links.md), five gaps were left: small publishes, the CPU of large ones, flows that a cloud caps, Python's restores into small
buffers, and TLS. The runs are of `kvtarn bench rate --seconds=1`, in turn with e8649735 unless they say otherwise, in Gbit/s (CPU s/GB). The processor had no AVX-512.
"Busy" means 12 cores of a machine on which other work ran, where rates moved by half and only CPU is steady. No byte was wrong.

## Small publishes: one loan for a run's strides. Shipped

Each stride under 128 KiB was copied, since it would have been a loan of its own. 7fd514ab lends all of a write's strides in one `vmsplice`.

| Chunks of 224 KiB | Before | After |
|---|---|---|
| Busy, this change alone | 20, 36, 36 (1.82, 1.83, 1.88) | 26, 34, 49 (1.46, 1.42, 1.42) |
| 32 cores, against 0.5.0, with other changes | 42, 40, 35 (1.84, 1.84, 1.95) | 51, 51, 44 (1.48, 1.46, 1.65) |
| The same, one to four chunks in a call | 1.45, 1.50, 1.34 (8.5, 8.2, 9.2) | 1.40, 1.39, 1.22 (8.9, 8.9, 10.3), which is worse |
| Such calls, busy, this change alone | 1.6, 1.7, 1.7, 2.0 (9.1, 8.7, 7.9, 7.1) | 1.8, 1.7, 1.8, 1.8 (8.2, 7.8, 8.0, 8.2) |

That is 1.25 times, and the aim was 1.5. The short calls' loss did not show with this change alone, and its cause is not known. Longer groups of keys would give the rest, but they change the keys' names.

The kernel may read a lent page after its call has ended, so we tried to make it store changed bytes. Three Python threads published from unaligned and scattered buffers, some packed,
while nodes were paused at random. They cancelled most calls or let them time out, overwrote the buffers at once, and restored. That ran for 25 s each with parity, two parities,
two copies, TLS, `splice` forbidden and `vmsplice` forbidden. Of 21,148 chunks that were found straight after such a call, none was wrong.

Reading the change showed one cost. Where no loan can be made, each stride took up to three sends, where all had shared one. They share one again. That was not timed.

## Why a large publish costs twice a restore

Earlier profiles mixed the publishes with the restores that check them. These are split by time, in CPU s/GB, from one busy run each.

| | Streams | Restore | Publish, one copy | Publish with parity |
|---|--:|--:|--:|--:|
| Network stack | 0.20 | 0.23 | 0.31 | 0.36 |
| The receiver's copy out of the kernel, and its sum | 0.13 | 0.12 | 0.13 | 0.16 |
| Its copy into place | 0.04 | 0.06 | 0.10 | 0.12 |
| The writer's sums and parity | | | 0.08 | 0.13 |
| Sending the parity by copy, into fresh pages | | | | 0.08 |
| Metadata servers, etcd and the nodes' actors | | 0.01 | 0.05 | 0.09 |
| Logic and wake-ups | 0.01 | 0.07 | 0.08 | 0.14 |
| **Total** | 0.38 | 0.49 | 0.75 | 1.08 |

**There is no one cause.** The floor of 0.48 was 1.25 times the streams, and 0.045 for a fused parity. It left out that a writer reads its bytes from cold memory, that parity is
copied and not lent, and that a Put has claims and seals. Here parity did matter, which an earlier run had denied: it adds 0.33.

We guessed that the nodes' memory lacked huge pages, since their copy into place is dear. It has them. That copy waits for its stores, and we did not find out why it waits longer than a reader's.
Nothing was changed. Lending the parity would save at most 0.06, and its buffer would then have to outlive the send.

## Capped flows: the fetcher measures a connection. Shipped

The window allowed for a range's time at 5 Gbit/s. Under a cap of 2.5, a range of 4 MiB takes 13 ms and the window held 10, so the rate never grew.

We did not widen the window whenever pings show no queue. Busy peers show none either, and [probing for them lengthened waits](short-queues.md). Also, a pong waits behind its own
connection's range: under the cap, pings took 4 to 9 ms on an empty link. But a cap has a sign of its own, which is that *no* long range ever comes quickly.
The best of them measured 2.66 Gbit/s. The switches are in 844617dc.

| `--flow-rate=2.5`, 32 cores, two runs | | Kept |
|---|---|---|
| As it was | 36, 43 (1.18, 1.16) | |
| The fetcher allows for a range's time at the best rate that one has had | 70, 72 (1.39, 1.42) | Yes, less 1 ms |
| For 1.3 times that | 73, 79 (1.38, 1.31) | No. It would widen the window under a cap of 5 too. |
| For twice that | 79, 82 (1.25, 1.26) | No |
| 1.3 times, and the least of four pings counts | 78, 81 (1.30, 1.30) | No |
| 1.3 times, and every sender assumes a cap of 2.5 | 90, 93 (1.21, 1.23) | No. A sender on a full link of 10 Gbit/s would queue 3 ms more (calculated). |
| That, and the least of four pings | 89, 87 (1.27, 1.19) | No |

As shipped, two busy runs gave 57 and 60 (1.06, 1.18), against 32 and 37 (1.28, 1.32). That version has not run on 32 cores.

The aim of 90 needs the sender's window too. A sender has no pings, and its ranges under this cap are too short to tell a cap from a burst. Here the cap is on the sender's own machine, where
it counts as its queue. A cloud's is outside, so the sender may matter less there.

The rule acts only while ranges are of 2 MiB or more, which takes 16 Gbit/s, and after 32 of them have ended. In the unit tests' model of a link, in Gbit/s and mean ms of queue:

| Link; cap | Before | First version | Shipped |
|---|--:|--:|--:|
| 2.5 or 10; none | Full, 4.6 | Full, 4.6 | Full, 4.6 |
| 25; none | Full, 5.4 | Full, **5.9** | Full, 5.4 |
| 100; none | Full, 6.0 | Full, 6.0 | Full, 6.0 |
| 100; 5 | Full, 2.6 | Full, 2.8 | Full, 2.6 |
| 100; 2.5 | 17, 0 | Full, 2.8 | Full, 2.2 |
| 25; 2.5 | 13, 0.1 | 13, 0.1 | 13, 0.1 |
| 100; 1 | 5, 0 | 5, 0 | 5, 0 |

The first version took a range's own turn on a full link for its connection's slowness. The last two rows never reach long ranges, and gain nothing.
The model also showed, before and after, that a link which falls from 100 to 10 Gbit/s queues up to 1 s for about four seconds.

| Slow links, busy | Before | After |
|---|---|---|
| `narrow` at a scale of 0.125, seeds 1 and 2: p99 ms | 627, 620 | 613, 583 |
| Mean over perfect | 1.16, 1.04 | 1.08, 1.03 |
| A restore in `shared`, Gbit/s | 0.8, 0.8, 0.7 | 0.7, 0.8, 0.8 |

Only the old run of seed 2 counts as valid. These show no harm, and no gain.

## Python's restores into buffers of 4 KiB

A restore of 1,024 chunks into 57,344 NumPy views spent 15 ms before it asked for a byte. A third of that sorted the pieces, to refuse any that overlap. The rest is Python's buffer protocol.
Each cell is three busy runs' medians of 25 calls, in ms.

| | To begin | The whole call | The same into one array | CPU beyond that array's | Kept |
|---|---|---|---|---|---|
| As it was | 15.1, 17.2, 15.4 | 41, 43, 40 | 24, 25, 22 | 26, 27, 29 | |
| A radix sort | 12.4, 9.0, 14.3 | 37, 35, 41 | 23, 23, 25 | 28, 21, 30 | Yes |
| That, and one store fence for each read, not each piece | 13.1, 13.6, 14.5 | 39, 39, 43 | 24, 26, 29 | 20, 20, 24 | No. It shortened no call. |

That sort was written by hand (b41a6931). Boost's `integer_sort` shipped in its place, and has about two thirds of its gain: 100,000 shuffled pieces took 6.3 ms with `std::sort`, 1.7 by hand and 3.4 with Boost, on a busy core.

So such a restore went from 0.58 to 0.61 of the usual rate. Much more needs fewer Python objects, such as one strided array for a chunk.

## TLS: not changed

A restore cost 2.1 to 2.2 s/GB on 32 cores, against 0.6 without TLS. Without AVX-512 the cipher is OpenSSL's own, and took about 40% of the samples. Copies in and around OpenSSL took 9%,
and the kernel's copying send 7%. So no saving of copies reaches twice a plain restore on this processor. Records that are lent also need receipts, since a buffer that is reused too soon breaks the connection.

## Several cards: not measured

The kernel had neither bonding nor teaming.
