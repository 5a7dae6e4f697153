# A sender's window covers the round trip

*This has not shipped: it was [set aside](set-aside.md) after 0.4.0.*

## The problem, and how we knew

After the sender's slack was [cut to 0.5 ms](short-queues.md), a client with a round trip of 2 ms restored at 68 to 122 Gbit/s, where it [had had 156 to 189](fast-links.md).
Those runs were on different hosts, and part of the fall was the host's: on ours the same code had 133 and 150.

A sender counts a byte until it has left the machine. But bytes wait in a socket until earlier ones have been acknowledged, though the link is idle. A slack of 2 ms had covered that by chance.
Only the fetcher pinged, so the sender took the round trip for zero.

## The options

Two runs of each, in turn, of `kvtarn bench rate --seconds=0.6` on 32 quiet cores, in Gbit/s. No byte was wrong. The switches are in c1a7f0c3.

| The sender's window | Restore at 2 ms | Publish at 2 ms | Publish | Publish of 224 KiB chunks |
|---|---|---|---|---|
| As it was | 133, 150 | 59, 65 | 118, 126 | 48, 51 |
| Covers a range's time at 5 Gbit/s beyond 0.5 ms, and not beyond 2 | 133, 163 | 61, 69 | 118, 126 | 53, 53 |
| **Covers the round trip** (chosen) | 178, 178 | 61, 69 | 117, 120 | 48, 53 |
| Both | 182, 157 | 61, 61 | 123, 104 | 50, 46 |
| The round trip, and three times that allowance | 150, 182 | 60, 61 | 118, 119 | 46, 48 |
| 8 ms of slack | 146, 169 | 62, 62 | 125, 114 | 54, 49 |

We chose the one that adds no queue where the round trip is short. A node does not ping a narrow token, which could delay its pong. So a node that serves only those gains nothing.

On another host, ae217d3a restored at 150 and 149 with that round trip, and at 236 with none. The old code was not run there. So the aim of about 160 is met on one host of two.
All of these runs came before the repair below.

## What failed

**Telling each pong to the sender and the fetcher alike.** In `shared`, the client publishes before the foreign streams begin. Its fetcher then knew a short round trip, and did not probe.
Restores got 0.25 and 0.62 Gbit/s of the 2.5, against 1.02 and 1.07 before the change. Now that a pong goes only to the schedule that asked, they get 0.97 and 1.05 (six busy cores).

**We took the publishes' fall for the same fault.** No window of the sender's moved them.

## Publishes are still short of their aims

Nor did the nodes' windows. Two runs of each, as above, with the switches of ae217d3a:

| The node's window for Puts | Publish at 2 ms | Publish | Of 224 KiB chunks |
|---|---|---|---|
| As it is | 65, 68 | 119, 119 | 53, 53 |
| A lone writer gets all of it, and not half | 65, 63 | 129, 119 | 54, 50 |
| 16 ms of slack, and not 4 | 68, 65 | 125, 117 | 58, 54 |

On six busy cores the last row took small chunks from 13 to 18 Gbit/s, which misled us. There, one profile of each case gave these shares of all processes' CPU:

| % | 16 MiB chunks | 224 KiB | An agent's turns |
|---|--:|--:|--:|
| The client's sends, in which the kernel also runs the receiver's TCP | 33 | 29 | 6 |
| Parity and the writer's sums | 13 | 9 | 1 |
| The nodes' reads from sockets | 15 | 10 | 4 |
| The nodes' sums, and the copy into place | 7 | 4 | 1 |
| Metadata servers and etcd | 9 | 14 | 42 |
| The actors of the client and the nodes | 6 | 10 | 21 |

So large chunks cost what the kernel and the parity take. Small ones are copied into the socket, since only whole pages of long pieces are lent, and that copy with its pages is 9%. An agent's turn is
a chain of wake-ups: it asks for the group, claims, offers, is pulled, and publishes. Only a protocol with fewer steps would shorten it.
