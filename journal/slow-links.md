# Keeping an order on a slow link

*These turns have since been replaced by [one window](one-window.md).*

## The problem, and how we knew

A [fault run](promises-check.md#every-run) capped one node at 50 Mbit/s. A read of 1 MB from it then used all of its 5 s and failed, while three reads of 6 MB that came
later were served. The link was full throughout, so the fault was in the order.

We replayed those eight reads in a pool of five nodes in network namespaces, fourteen pools at a time, and looked at the node's sockets with `ss -ti`. The small read
took 5 s in 4 of 84 tries. Our guesses had been lost packets, a relay, and the recent changes to the line. **All three were wrong.** No packet was dropped, and
no relay was used. The starved connections had 4 packets on their way, and the others 90.

- Linux lets a socket have two buffers in the device's queue, and sizes them by the least round trip that the socket has seen. One that was opened on an idle link
  gets 64 KiB each. One that was opened behind a queue has seen nothing under 10 ms, and gets two packets each. In a first-come queue, its share is a twentieth of theirs.
- The queue stood because the node kept no order at all. It believed its link to be as fast as it had been a second before, so every turn lapsed after 48 ms, and a dozen
  connections were sending. With the right rate there would still have been eight, with ranges as large as their fast readers liked: over a second's worth, where the design is 16 ms.

A wide pool meets this everywhere, since most of its connections are new.

## The options

| Option | Why not, or why |
|---|---|
| The reader moves a crawling range to a new connection | Not built. That connection is opened behind the same queue. |
| Four turns on a slow link, in place of eight | Not built. The failing run had only five connections for most of its time. |
| Two turns | Not built. Two slow or paused readers would then idle the link. |
| Admit by the kernel's round trips, or by its count of queued bytes | Not built. It needs no rate, which is attractive. But the logic could no longer run in the simulator, and the second sees no queue in a switch. |
| **Each turn books its time** (787d862) | Chosen. One or two turns are open while they keep to their bookings, and up to eight if peers are slow to start. |

Three things go with it. A node may answer a read with one of its own steps. A turn that outlasts its booking lengthens the next ones, so a queue drains. And a second
figure for the rate falls after a quarter of a second in which every turn lapsed.

| The small read's wait, in the replay | Tries | Nine in ten, s | The longest, s |
|---|--:|--:|--:|
| fa415bf | 42 | 2.3 | timed out, twice |
| bd2a0b7 | 56 | 1.9 | 2.8 |

The replay asks for about all that the link can carry, so 3 of its 280 large reads still timed out, as 2 of 210 did before, beside 3 that were shed.

The narrow corner did not move. These are medians of six runs of `kvtarn bench replay --brief --seed S`, seeds 1 to 3, in turn on an idle 32-core AMD EPYC.

| | p99, ms | Over the link limit (least to most) | Hits | Puts refused (the most) | CPU, s/GB |
|---|--:|--:|--:|--:|--:|
| fa415bf; one run was not valid | 741 | 1.19 (1.08 to 1.53) | 49.4% | 0.5% (4.1) | 3.19 |
| 4f70229 | 706 | 1.18 (1.12 to 1.33) | 49.9% | 0.3% (1.4) | 3.16 |

## What went wrong

- **A real order makes reads wait, and waiting reads were shed** at 55% of their timeout although the link could have served them. We let a read wait for as long as it could
  still end. At three times the capacity, goodput then fell to zero: every restore began at its last moment. The long patience now holds only until the line has stood for a whole timeout.
- **The falling rate first fed the rule that sheds restores.** One crawling relay then made a whole restore look hopeless. It is now used only for pacing.
- **It also made a slow node look normal** to a reader whose own rate had fallen with it. Lateness is judged by the best rate.
- **Steps broke a node's graceful stop,** which took the moment between two for an idle connection.
- **Bookings were first made on every link,** where we thought that they changed nothing. But each process measures only its own share. Eight ranks behind 25 Gbit/s booked several times too much,
  and took 1.62 times as long as one reader. With bookings only under 1 Gbit/s (65a3413) they take 1.14. Several busy processes behind a slow link still book too much, and that has not been measured.
