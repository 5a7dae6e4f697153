# Flows that are pulled over shared connections

This entry covers the protocol for payload (`wire/payload.proto`, `peer/flows/`). [Windows and order](one-window.md), and sockets, have entries of their own.

## The problem

At dc91797 each transfer had a connection to itself, and each step of it was a request, an answer and a receipt. One client restored at 0.4 of
what plain streams carry and published at 0.1. Behind 2.5 Gbit/s, wake-ups were 39% of the CPU. Receiving was written twice and so was sending,
as coroutines on sockets, so the simulator ran a fifth version and never the real ones.

## The design

One state machine, the endpoint, is both ends. An `Inflow` pulls bytes and an `Outflow` sends them. A client's read and a node's end of a Put are
both inflows, and differ only in where their memory comes from and whom they tell at the end. Events take notes in lists, and a poll looks only
at those lists.

| Question | Chosen | What else was considered |
|---|---|---|
| How is a cancel prompt while another thread copies? | An atomic gate for each flow. Closing it waits for one copy or system call. | A mutex for each flow: one `sendmsg` would hold 64, some of them twice. A mutex for each connection: the sending thread could take it again for ever. Neither was built. |
| What ends a frame whose write was stopped? | Zeros, and no sum. | Closing the connection, as before, would now fail every other flow on it. |
| What if a node's read is closed in mid-frame? | Its pins last until the parcel is back, so nodes need no gate for sending. | Zeros there too. But after an `End` the reader keeps its finished blocks, and would blame the replica. |
| Who sums a stripe? | The parity's write, for all five. | Always waiting for it deadlocks when there are fewer connections than pieces. So a piece that begins before the parity has been offered sums itself. |
| How is a black hole found? | A cancel that finds a reminder overdue retires the connection. | Pings and a timer, which would wake an idle client. |
| And an idle connection that the node closed? | A flow that has heard nothing is sent again, if its connection is older than its transfer. | Comparing the two times failed its first test, since a simulated clock can stand still. It compares serial numbers. |
| Timers | One for each connection in use, at a multiple of 250 ms, so that all share a wake-up. It is brought forward only for a flow that a poll leaves waiting. | One for each flow. |

## Parity and sums

Seconds for each GB of an object, for four pieces of 1 MiB from cold memory, on one core of a quiet EPYC without AVX-512. Each figure is the median
of five passes, and the three are from runs that took turns. Commit d8c8126 has the trial.

| | s/GB |
|---|---|
| Before: copy one piece, and XOR the others into it one by one | 0.163, 0.162, 0.157 |
| **All four in one loop, in tiles of 64 KiB, then the sums** | **0.068, 0.067, 0.064** |
| Tiles of 8 KiB | 0.071, 0.067, 0.071 |
| Tiles of 2 KiB | 0.072, 0.071, 0.071 |
| Tiles of 64 KiB, and a prefetch 2 KiB ahead | 0.075, 0.074, 0.071 |
| The same with no sums, which is the floor | 0.045, 0.044, 0.043 |

Before, each data piece was also summed a second time as it was sent. I had guessed that prefetching would hide the sums behind the reads, and it
cost 10%. AVX-512 could be tried only on a busy machine, where the noise was larger than any gain. Fusing the sums into the loop could gain
0.023 s/GB, or about 3% of a publish, and would need a private copy of XXH3's inner loop. It was not built.

## Loans and receipts

The first version lent a range only from 256 KiB, since its receipt cost the node a wake-up, and sent each receipt as its bytes landed. So chunks of
224 KiB were copied, and the nodes' `sendmsg` took 29% of that restore's CPU. In a large restore, half of the client's frames were a lone receipt.

Now every range of 128 KiB is lent. A receipt waits for the connection's next frame, for the last read from that node to end, or for 250 ms. It goes at
once for a drive's buffers and a relay's copies, which other reads may be waiting for.

`kvtarn bench rate --chunk-bytes=224KiB --chunks=512`, on four cores of a busy machine, in three rounds that took turns:

| | Gbit/s | Nodes' CPU s/GB | Total CPU s/GB |
|---|---|---|---|
| Copied | 30.6, 22.4, 22.1 | 0.39, 0.48, 0.50 | 0.74, 0.95, 0.99 |
| Lent | 27.2, 24.7, 29.5 | 0.36, 0.39, 0.34 | 0.80, 0.86, 0.74 |
| Lent, and receipts wait | 25.6, 27.7, 25.4 | 0.37, 0.35, 0.38 | 0.83, 0.79, 0.84 |

Lending saved the nodes 8 to 32%. Waiting receipts gained nothing that this noise lets one see. They stay because they cut lone receipts to 9% of a
client's frames in a large restore, and 16% in this one.

## What a flow costs

Two endpoints in one thread, with reads of 64 bytes, on a busy machine. The figures are for both ends with their schedules, and are the range of three runs.

| Reads that are started together | Microseconds each | With 20,000 idle connections on the node |
|---|---|---|
| 1 | 7.3-11.7 | 11.7-17.6 |
| 64 | 3.0-4.7 | 3.9-6.7 |
| 4,096 | 8.6-14.3 | 11.2-12.2 |

A fifth of that is the allocator, and no other function has 3%. An arena for one poll's frames (93d9626) gave 8.2-12.5, 3.1-5.5 and 12.5-18.9, so it was dropped.

A writer of small whole copies sends one frame of sums for each frame of data. Those frames take about 3% of such a publish on the client. Putting
the sum behind the payload would save them, at the price of a second way to send a sum. It was not built.

## What tests and review found in the first version

- A visitor that kept pinging could keep a loan for ever, because its pongs counted as bytes that it took. Loans now have a deadline of their own.
- Writes that waited for space could take all 512 places on a connection, and reads then waited behind them. Writes now get half.
- A cancel between two reminders, which come only four times a second in a long line, retired a sound connection.
- A client dialled as soon as it had hung up on a spare connection, and so passed `max_connections` for a moment. It now waits for the close. The test
  still failed once in 24 runs, while a count of the system calls showed no excess: its scan of `/proc` saw both a socket and its successor.

## Size

These count `peer/` without its leaders and routes, and the node's data server with its connections or its store. The constants are the named `constexpr` ones.

| | Lines | Constants |
|---|--:|--:|
| dc91797 | 3,014 | 49 |
| e6d5079 | 6,148 | 75 |

So the code has doubled, where it was hoped to shrink. Sharing a connection needs what closing one used to give for nothing: cancelling, bounds for each peer, and telling a line from a stall.
