# Behind a full uplink, a client goes by its waits

## The problem, and how we knew

With 1.6 times the uplinks' capacity offered to 36 servers in six racks, the uplinks were nine tenths busy, and under half of that was of use. A third of the restores waited out their timeout, and nine Puts in ten failed.
Plain sockets do no better. Four things went wrong, and each fed the others.

1. Admission went by the best rate of the client's own link, which was mostly idle.
2. Every client kept its whole window in the uplinks' queues. Lookups waited behind that, and were sent again.
3. A node gave way to its server's restores, which always waited. It turned its piece of a Put away after four other nodes had taken theirs. That wasted 0.17 of the capacity.
4. Nodes measured their share of an uplink as their link's rate. So sound ones were marked as slow, and their pieces copied.

[The manual](../docs/transfers.md#behind-a-shared-uplink) has the rules that shipped.

## The result

These are of `./dev measure racks`, on four cores. Each row is one run of each build, most of them side by side. No run read a wrong byte or had a failover, and no restore failed from 3 s after the peak.

| Offered; queue; seed | Goodput: sockets | Before | Now | Timed out: before | Now | Hits: before | Now | Median, ms: before | Now |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 1.30; 20 ms; 1 | 0.41 | 0.52 | 0.80 | 30% | 5.1% | 35% | 44% | 4,151 | 1,171 |
| 1.61; 200 ms; 2 | | 0.43 | 0.81 | 36% | 6.7% | 26% | 33% | 4,235 | 1,055 |
| 1.44; 20 ms; 3 | | 0.45 | 0.81 | 37% | 4.9% | 28% | 38% | 4,517 | 931 |
| 0.79; 20 ms; 1 | 0.65 | 0.60 | 0.71 | 10% | 1.7% | 63% | 76% | 2,476 | 1,171 |

Before, each run marked nodes as slow about 40 times, copied 160 to 280 pieces, and in two of them dropped 13 and 22 backups. Now none did any of that.

The steps below were measured on another rig of the same shape, in single runs. There the final build has goodput 0.795 and 0.785 at 1.64 offered, with queues of 20 and 200 ms, and 5.9% and 7.6% of timeouts.

**Two aims are missed.**

- **At most 2% of timeouts under overload.** About half of them fall in the first seven seconds, while each client finds out for itself.
- **Under 0.5% of failures at 0.78 offered.** On that other rig 7.9% fail, most of them refused at once, where 5.0% and 6.8% did before. Hits still rose from 69% to 74%, the median halved, and no Put failed.
  With no refusal at all, 3.4% timed out, and plain sockets lose 22%. The busiest uplink is 93% full at that load, so admission alone cannot reach the aim. Readers would have to choose their four pieces by the load on each rack.

## The steps

Each row adds to the one above, at about 1.6 offered with queues of 200 ms.

| | Goodput | Timed out | Puts failed |
|---|--:|--:|--:|
| Before | 0.39 | 42% | 96% |
| Refuse by the pace; never cancel a range that has been pulled | 0.63 | 10% | 75% |
| A window of two ranges; no slow marks | 0.61 | 7.8% | 68% |
| The node does not give way to congested restores | 0.77 | 6.2% | 7% |
| Judge a restore again as its lookups come in; see congestion sooner | 0.81 | 4.6% | 0 |

The small window gained nothing there, but it and the end of slow marks halved the median at 0.78. With it, few ranges were moved, so the rule against cancelling was taken out again.

## When to refuse

This is a trade, and no setting met both aims. The shares are of a restore's time left, which its client's line may take.

| | Failed at 0.78 | Goodput at 1.6 | Timed out at 1.6 |
|---|--:|--:|--:|
| Never | 3.4% | | |
| 0.3, always | | 0.81 | 3.3% |
| 0.35, if the client wants over half of its pace | 10% | 0.78 | 5.0% |
| 0.3, if over 0.8 of it | 9 to 12% | 0.78 | 7 to 9% |
| The same, but only once a line has outlasted a deadline | 7 to 12% | 0.76 to 0.78 | 10% |
| 0.35, if over 1.3 of it | 4.5% | 0.67 | 15% |
| **0.5, if over 0.8 of it, with a window of three ranges** | 7.9% | 0.79 | 6 to 8% |

A client makes about one restore a second, so its own figures hardly tell the two loads apart. A measure that the leaders take of the whole pool might, and would end the timeouts of the first seconds too. It was not built.

## Copies

Eleven of the 36 nodes were drained at 0.53 offered. A copy's rests leave it one part in so many of its link.

| | Median, ms | Hits | Restores failed, of 333 | Pieces moved in 30 s |
|---|--:|--:|--:|--:|
| Before | 1,380 | 77% | 6 | 5,446 |
| One in 16 | 880 | 74% | 27 | 5,132 |
| **One in 64**; two runs | 649, 732 | 81%, 79% | 9, 14 | 1,210, 1,966 |

So **a drain or a repair behind busy uplinks takes three or four times as long,** though they are only two thirds full. A node cannot tell the queue that copies make from that of restores. A drain with a deadline gives way too.

## Packets

For each useful MB, the uplinks carried 482 packets at 0.79 offered, and carry 284 now. Plain sockets need 210. Under overload it was 750 to 1,020, and is 350 to 420.
The excess is about what the metadata servers send and receive: 295 packets before and 136 now. Leases and claims are renewed for as long as a call lasts, and a request is sent again after 100 ms, however long the queue.
So a slow pool talks more, which slows it further. Shorter waits cut that. The timers themselves were not changed.

## Wrong guesses

- **Fan-out.** It named thousands of relays under overload, but without it goodput was 0.62 and not 0.61. It still names them.
- **A wider window for restores that would miss their deadline.** Under overload that is all of them: goodput fell to 0.68.
- **That a slow node stands out by its reports.** The holders of a popular prompt do too. Only the number of nodes that are named tells congestion, and its first seconds still look like one slow node.
- **That late ranges and long waits mean congestion.** A pool with busy links has both. A scenario showed that, so the pace must also be under half of the link's best.
