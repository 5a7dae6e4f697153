# Short queues

## The problem, and how we knew

With [one window](one-window.md), the mean wait in `narrow` was 1.23 times a perfect link's, and a publish took 1.3 to 1.9 times as long as with turns, on links that were half idle.

A window covers the idle round trip. But a pull crosses its own server's outbound queue and its peer's inbound one, and so does a lookup. Every queue that the pool makes
thus takes its length from everybody else's window. The sender kept up to 6 ms queued, and the probe took busy peers for foreign traffic and made the queues longer still.

## How it was measured

A model ran the real schedules on the benchmark's traces, with both queues of each link, late wake-ups, the ledger and the nodes' memory. It has no eviction, relays or TCP. For `bc46533` it gave
a mean of 1.18. It is `trial/model.cc` in commit `38d4f84d`; `bf652b4f` and its forebears have the switches. Each row is the mean of two or three seeds at 70% load, without and with one change.
The rows were taken at different stages. Differences under 0.01, 0.05 and 0.03 s mean nothing.

| Model | Mean over perfect | Shortest quarter | A Put's mean time, s | Kept |
|---|--:|--:|--:|---|
| The sender queues 0.5 ms and not 2, and looks when it expects room | 1.13 → 1.10 | 2.17 → 2.05 | 1.27 → 1.11 | Yes |
| Each of many writers gets one range, and not half the slack | 1.10 → 1.09 | 1.94 → 1.92 | 1.09 → 0.94 | Yes |
| A fetcher probes only on a sign of a foreign queue | 1.14 → 1.10 | 1.95 → 1.78 | 0.96 → 0.97 | Yes |
| With eight clients: senders share their order, and not their counts | 1.12 → 1.12 | 1.77 → 1.85 | 1.52 → 1.08 | Yes |
| At 10 Gbit/s: the sender's rate allows for its late news of what has left | 1.18 → 1.11 | 1.96 → 1.83 | 1.20 → 1.01 | Yes |
| A range lapses after four windows, and not two | 1.09 → 1.10 | 1.73 → 1.74 | 0.91 → 0.93 | Yes |
| After one | 1.10 → 1.72 | 1.94 → 3.87 | 1.09 → 0.97 | |
| Puts pause from the moment that a restore's lookup is sent | 1.09 → 1.08 | 1.73 → 1.65 | 0.91 → 0.94 | |
| Ranges of 0.5 ms, and slacks of 4 and 3 ms; 70% more wake-ups | 1.10 → 1.08 | 1.94 → 1.74 | 1.09 → 0.95 | |
| A short restore pulls everything at once | 1.09 → 1.09 | 1.73 → 1.73 | 0.91 → 0.92 | |
| The peer with the most left goes first | 1.13 → 1.13 | 2.17 → 2.12 | 1.27 → 1.33 | |
| A range lapses once one that is 4 ms later has arrived | 1.09 → 1.09 | 1.73 → 1.74 | 0.91 → 0.90 | |
| 8 ms of slack for Puts | 1.09 → 1.12 | 1.92 → 2.06 | 0.94 → 0.90 | |

Lapsing has a cliff: once the link's own queue is longer than the time to lapse, nothing counts and the queue feeds itself. Four windows cost nothing and keep away from it.

Telling the ledger only what a neighbour could act on, and letting Puts sleep through a long restore, took its writes from 2.1 to 0.9 for each MB, and wake-ups from 9.5 to 8.7.

Our first probe only multiplied the slack. With 0.5 ms at the sender, a publish then got 11% of the link in `shared`. It now adds to the slack, and a restore got 39% and a publish 42% (one run each, on three and four busy cores).

On real processes, short time slices for the threads that move bytes gained nothing (1.17 with and without). A retransmission timeout of 10 ms gave 1.38 against 1.41 with shallow queues, which is within the noise,
and [is known to harm deep ones](busy-is-not-dead.md).

## A surge

At a steady 140% the model's links carry 77%, and 74% is useful. So little is wasted. Puts wait 4 s, a third of the traffic then asks for chunks that are being written and moves nothing, and the writers
with work are held by the nodes that are restoring. With unlimited memory and twice the slack the links carried 86%, and 80% was useful, at a mean of 1.30 against 1.20. No order of Puts changed it. We found no way to 85%.

## With runs and all the other changes

`./dev measure narrow` at 70% load, on 32 quiet cores. Each cell is bc46533 → 77005d4, which took turns. No restore failed, and no byte was wrong.

| Seed | Mean over perfect | p99 over the link limit | Shortest quarter | Puts refused, % | Hits (ideal) | CPU s/GB |
|--:|--:|--:|--:|--:|--:|--:|
| 2 | 1.20 → 1.04 | 1.05 → 1.07 | 1.95 → 1.57 | 9.3 → 0.1 | 45.3 → 48.7 (52.1) | 3.8 → 3.4 |
| 3 | 1.23 → 1.07 | 1.13 → 1.03 | 2.15 → 1.66 | 0.7 → 0 | 47.4 → 52.7 (55.8) | 4.0 → 3.6 |
| 4 | 1.24 → 1.04 | 0.95 → 0.88 | 2.18 → 1.61 | 5.8 → 0.2 | 48.6 → 52.1 (56.0) | 4.0 → 3.3 |

**Only the new run of seed 2 is valid.** In the other two new runs, the largest tenth of the prompts hit over 5 points too seldom. The p99's ranges overlap, so they show no gain. The piece on the writer's node crosses no link,
which flatters the mean by up to 0.07.
