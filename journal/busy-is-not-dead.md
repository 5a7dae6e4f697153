# A full link is not a dead server

*How a node measures its link and paces its heartbeats has since been replaced by [one order for the link](one-order.md).*

Two things had been seen on real machines and never explained: a node behind 800 streams was [called absent](fan-out.md), and
[1,800 nodes](scaling.md) on a congested network had failovers though nothing had died. **Neither now happens in
ten minutes of lossy or full links in a small pool: [the last section](#spare-connections) has the final design and figures.** Round trips
of about a second still depose a server.

## Making it happen

`tools/measure-congestion` runs a pool in network namespaces, and narrows links to 200 Mbit/s with `tc`. Either 100 readers fill
the way out of one node, or 12 on each metadata server's host fill the way in, in waves. A switch's queue is *deep* (480 ms for
the node; 210 ms each way for the servers, or 420 for *deeper*) or *shallow* (12 and 6 ms). A probe makes 40 small restores and
Puts a second, with one replica. Each run had a four-core virtual machine to itself, on Linux 7.3. Absences are summed over the
three servers, and failovers count shards, so one mistake is about 21.

We had supposed that heartbeats wait behind payload. But no queue made a node absent, neither the deep one nor the host's own.
**Losses did.** A heartbeat has nothing close behind it to show that it was lost, TCP's pause starts at 200 ms and doubles, and
so three losses in a row are 1.5 s. The servers had three causes: the same losses; a deep queue's gaps; and a plain bug. A peer
was "slow" if it had been late for 3 s and another was prompt *now*, so the last to come out of any jam was deposed.

## The options

All are behind switches in f04497c, and f2071ea keeps the winners. Runs are 40 s, and a range covers all that were made.

| A node behind a shallow queue | Runs | Absences | Restores "unavailable" | |
|---|---|---|---|---|
| As it was | 5 | 4-10 | 10-60% | |
| Socket priority | 1 | 5 | 25% | It orders only the host's queue, which was never the trouble. DSCP needs the switches' consent: not built. |
| A 50 ms floor under TCP's pause | 3 | 2-10 | 14-52% | It still doubles. |
| No doubling (thin-stream timeouts) | 4 | 1-4 | 1-16% | All that Linux before 6.15 can do for one socket. |
| **Both** | 5 | **0-1** | **0-3%** | |
| Offer an absent node's replicas while it is connected | 3 | 6-11 | 0-0.1% | A paused node is connected too: 337 restores timed out after 5 s, where all had failed within 1.3 s. |
| The same, only if its last heartbeat told of a crowd | 3 | 6-7 | 32-60% | It seems never to have told of one, having measured its link before that narrowed. |

A longer limit for nodes was not built. That limit is in three promises: when a Remove may stop waiting, how long it takes, and
when a grace period ends. The option that won changes no logic, so none of them moves.

| Metadata servers; 2 to 10 runs | Deep: failovers | p99, s | Shallow: failovers | p99, s |
|---|---|---|---|---|
| As it was | 29-100 | 1.3-2.2 | 76-381 | 0.5-1.6 |
| Socket priority (one run) | | | 259 | 0.6 |
| A fixed 900 ms, which a real pause then costs too | 106-107 | 1.0-1.1 | 0-190 | 1.0-1.3 |
| The node's TCP options, with a 20 ms floor | 31-95 | 1.6-2.6 | 0-142 | 0.3-0.7 |
| A: slow only for as long as another peer is prompt | 22-95 | 1.1-2.2 | | |
| B: the limit follows the lateness seen, up to 900 ms | 106-128 | 1.0-1.8 | 52-213 | 0.9-1.5 |
| A and B | 0 | 1.1-1.4 | 39-167 | 0.8-1.1 |
| **A and B, but a backup that holds up a round still goes at 300 ms** | **0** | **1.0-1.8** | **13-77** | **0.6-1.3** |
| A, B and the TCP options | 0-63 | 2.7, to 6% shed | 0-43 | 0.5 |
| The same, with a floor that follows the round trip | 21-145 | 2.3, to 1% shed | 0 | 0.3 |

- **Neither A nor B helps alone** in a deep queue. Patience keeps a server in place for just long enough to be called slow.
- **Patience with a backup costs readers,** since every lookup waits for it. Dropping one loses no claim, so that stays prompt,
  at the price of as many shards copied again as before: about a thousand a minute, in these runs.
- **The TCP options are the cure for losses and a poison in a deep queue,** we suppose because a sudden delay then looks like a
  loss and closes the window of a busy connection. The code cannot know which network it is on, so the servers do without them,
  and [the operator may choose](../docs/operations.md#on-several-machines).
- **Asking a third server** was not built as a message. The limit follows the *best* peer, which does much the same: one bad server
  is replaced as fast as ever, and patience grows only when no other would do better.

The final code multiplies lateness by four, where B took three times an echo's whole age, so that a quiet network is well clear of it.
Two more rules came from reasoning, and have unit tests. A peer that is catching up after a silence teaches nothing, or a rolling pause
would slow the next failover. And refused connections get no extra patience, or clients would give up before the survivor of
two crashes took over. No answer rests on any of these times (R9).

## The result

The code that stayed, against that before it, on the same machines: three to six runs of 60 s each.

| | Mistakes a minute, before | After | Restores that failed | p99, s |
|---|---|---|---|---|
| Node, shallow | 6-9 absences | 0, five times; 1 | 17-28% → 0.1-0.5%; 6% | infinite → 3.7-4.4; infinite |
| Node, deep | 0 | 0 | 0.1-4% → 0-3%, nearly all shed | |
| Servers, deep | 47-91 failovers | 0, five times; 21 | none | 1.4-1.9 → 1.0-1.6 |
| Servers, deeper | 67-155 | 0 | 2-3% → none | infinite → 2.1-2.2 |
| Servers, shallow | 186-374 | **29-358** | none | 0.7-1.1 → 0.6-1.1 |
| The same, and `rto_min 20ms` on their routes | | 0-49 | none | 0.3-0.5 |
| Deep, with that `rto_min` | | 21-91 | 0-2% | 2.3 to infinite |

On a quiet network, pausing a server held the slowest restore for 0.33-0.35 s before, and 0.31-0.34 s after (two runs each).

## On real links, where it is not cured

The 128 machines were not tried again. On ten, capped at 250 Mbit/s, 1,799 idle nodes retransmitted no more than before
(next to nothing). Then plain TCP streams flooded the three metadata machines in waves, for 40 s, until the median restore took over a second.
Failovers went from 266 to 202 and logged absences from 543 to 27, but **failed restores went from 5% to 13%.** That was one run
of each, so we ran four pools of 450 nodes side by side through the same floods:

| Servers, nodes | 24 streams into each; three runs: failovers | Restores that failed | 12 streams; two runs: failovers | Failed |
|---|---|---|---|---|
| Old, old | 174, 330, 323 | 26, 3, 7% | 319, 239 | under 0.2% |
| Old, new | 277, 280, 178 | 5, 15, 25% | 172, 244 | none |
| New, old | 128, 197, 252 | 26, 30, 30% | 89, 109 | 0.1% |
| **New, new** | **236, 150, 140** | **0.1, 1, 11%** | **99, 129** | **none** |

With new nodes, one server logged 1 to 5 absences in the heavy floods, against 115 to 149. Failovers are about halved. The failures
vary too much to credit anything, and the third row hints that patience does harm once rounds take over 1.2 s and leaders shed.
Metadata servers whose links are as full as that need links of their own.

## Spare connections

At a mere 1% loss, 63 shards later failed over in 80 s with nothing dead. The table above had shown a cure, prompt retransmission,
and had also shown that a busy connection cannot afford it. The way out was to stop asking one connection to do both jobs.

| | |
|---|---|
| Heartbeats over UDP | Not built. It needs another port to be opened, and a second way to authenticate. |
| Ask the third server before a failover | Not built. It changes the protocol, and the result below left nothing for it to cure. |
| **Three spare connections, for heartbeats alone** (29358d7) | They retransmit promptly, and take turns, but only while an echo is overdue. No failover in a minute of each of three cases. But at 1% loss, 75 shards were still copied again. |
| **A backup that still echoes may hold up a round for 900 ms** (a21a9ff) | None was copied again at 1% loss. This reverses the choice above: an echo now tells a lost packet from a death. In six runs of ten minutes there was one failover, with every link full and deep queues. |
| **A peer whose echo is overdue does not set the limit** (ce9ad9f) | It had the best record of lateness, because its late echo had yet to come. A unit test shows that this deposes a server. That it caused the one failover **is an inference**: the run kept no times. |

`tools/measure-congestion CASE --seconds 600`, at 4eea2a5, with three metadata servers and five nodes. The six cases ran side by side,
once each, in network namespaces on one machine with 32 cores (AMD EPYC) and Linux 6.18. They kept its cores busy, so the waits in
[the results](results/liveness.jsonl) say little.

| Ten minutes of | Failovers | Absences | Called silent, in about 500 runs of `status` | Shards copied again | Of 24,000 restores, failed | Of as many Puts, not `stored` |
|---|---|---|---|---|---|---|
| 1% loss on every link (`all-lossy`) | 0 | 0 | 0 | 0 | 0 | 0 |
| Every link full, 100 ms queues (`all-deep`) | 0 | 0 | 0 | 0 | 0 | 0 |
| Every link full, 6 ms queues (`all-shallow`) | 0 | 0 | 0 | 0 | 0 | 0 |
| Readers on the servers' links (`meta-deep`) | 0 | 0 | 0 | 3 | 0 | 6 |
| The same, 2% lost (`meta-shallow`) | 0 | 0 | 0 | 17 | 0 | 6 |
| 100 readers of one node (`node-shallow`) | 0 | 0 | 0 | 0 | 0 | 0 |

Up to 2% of the runs of `status` said that some machine reached a server only through another, which was true. A server that was really
paused was failed over after 0.33 s of silence. The floods on real machines, and 1,800 nodes at 1% loss, were not tried again.
