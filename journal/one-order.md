# One order for a server's link

*This shipped, and 0.4.0 replaced it with [one window](one-window.md).*

## The problem, and how we knew

The first round was tuned on loopback, where memory is the limit. Commit `aa06c51` made the standard benchmark a fleet: eight servers,
each a client and a node behind one capped link. Its yardstick is the *link limit*, the wait if each link carried only its own
restores, oldest first. Before any tuning, with one replica and at half the links' capacity, the p99 was this many times the link
limit's: 1.4 on the conversation trace, 2.1 on mixed traffic, 2.5 on shared prompts, 4.2 on scans, and 4.6 on chat. On agents'
traffic restores failed. Plain sockets gave 2.6 on chat.

The slowest restores were bursts on one client's link, which they shared evenly with each other and with Puts. Nine mechanisms each
guessed at the link's state. We replaced eight of them by one queue of turns, after Homa and pHost: [the design](../docs/transfers.md).

Figures below are the p99 over the link limit's, at 50% load, from single runs of about 40 s of `kvtarn bench replay --workload W --scale S`.
Two runs of one design differ by about 0.15, so smaller differences mean nothing. Each candidate is behind an environment variable
`KVTARN_TRIAL_*` in the commit named.

## What the order should be

We expected most from the choice of order, and a model of the queue alone said otherwise. Shortest first hardly moved the p99, and
made the p99.9 1.3 times worse. Ordering by arrival plus the restore's own time kept the tail and improved the mean by 10 to 20%, so we took
that. But a link that is used only 85% as well as it could be gave 1.32 by itself. **Keeping the link full matters more than the order.**

## Holding Puts back

One replica, scale 0.125, on 8-core AMD EPYC virtual machines.

| Design | Commit | Chat | Mixed |
|---|---|--:|--:|
| The first round's | `aa06c51` | 4.2 | 2.5 |
| Turns; a node holds a Put back by not reading it; window 6 ms | `facb6e2` | 2.12 | 1.47 |
| The same, 12 ms | | 1.61 | 1.37 |
| The same, 24 ms | | 1.46 | 1.25 |
| The same, 48 ms | | 1.62 | 1.22 |
| 24 ms, and nodes send in no order | | 1.94 | 1.62 |
| 24 ms, oldest first | | 1.64 | 1.43 |
| The node asks for each step of a Put; 16 ms | `a22d91f` | 1.32 to 1.57 | 0.99 to 1.13 |

Not reading a socket holds nothing back until megabytes of buffers are full, and with many Puts that is most of their bytes. So the
node asks. A ratio under 1 is possible because a restore's own node may hold more than its share, and because the order is not the
yardstick's.

The first window, 6 ms, was the textbook's: a few round trips. It was a wrong guess. These are threads, not network cards, and a
thread that is woken late leaves the link idle. At scale 0.25 it was worse than the old code (7.6), as the machine ran out of cores.
From 8 to 32 ms the p99 is alike. The longest takes 30% less CPU, and the shortest delays lookups least. We took 16.

## Spreading a restore

Chat, two seeds, as above, at `70227cf`.

| Design | Seed 1 | Seed 2 |
|---|--:|--:|
| 8 turns; up to 2 at a node by choice, and 6 at most | 1.36 | 1.32 |
| 16 turns | 1.58 | 1.54 |
| 4 turns at the sender | 1.62 | 1.39 |
| **8 turns; 1 at a node by choice, and 4 at most** | 1.22 | 1.27 |

## How much of the link Puts get

With [pieces](pieces.md), Puts began to be refused while links were half idle: 13% on 100 real machines. A Put now needs five nodes
at once, and an open turn is a poor measure of use, since it may be waiting for the far end. This is a real trade-off, and every design
lies on the same line: what Puts gain, the restores' tail loses. Default redundancy, scale 0.28, two runs at a time on a 32-core AMD
EPYC virtual machine, at `7fcfab5`. Each cell is the ratio, and then the share of Puts refused.

| A Put gets a turn | Chat | Agents | Scans | Mixed at 70% |
|---|---|---|---|---|
| While under 4 turns are open | 1.57, 3.1% | 1.10, 1.0% | 1.18, 0 | 1.22, 13% |
| **While under 6 are open** | 1.63, 0.5% | 1.27, 0 | 1.34, 0 | 1.17, 2.0% |
| Under 4, or the link is measured under 80% full | 1.90, 0 | 1.34, 0 | 1.23, 0 | 1.42, 3.2% |
| Under 4, or under 92% full | 2.40, 0 | 1.58, 0 | 1.82, 0 | 1.72, 0.1% |
| The same, with a window of 8 ms | 1.87, 0 | 1.20, 0 | 1.48, 0 | 2.00, 0.6% |

We had expected the measured share to cost nothing, since it only uses what restores leave. We think that it fails because what
they leave comes in gaps shorter than a step, so a Put that is let into one is still there when the restore returns. We took six turns: a
refused chunk makes all behind it useless, and costs more hits than a few milliseconds are worth.

Two more ideas gained nothing. *Steering Puts away from servers that are restoring* (`363a175`) left 7% refused on agents' traffic
with four turns, as without it: Puts are refused when every server is busy. *Letting a Put wait at a node for all its time,* in
place of half, saved under one Put in a hundred and made an overloaded node slow to say so.

## Shedding

The first rule shed a restore if those ahead needed over half of its remaining time. It was applied again as time ran out, so restores
were shed after they had waited, and goodput fell to 39% of capacity. The rule is now a fixed moment by which a restore must have begun.
At first the client and the node each had such a limit. They added up, restores began too late to end, and goodput was sometimes 73%
(`9dc906a`). With one limit for both it was 83 to 100% in 14 runs of `tests/cluster/test_overload.py`.

## What else went wrong

- Readers flitted between two swamped replicas, losing their place in each line. A source that was left is now taken back only after
  a wait that doubles.
- A restore took its rank from the chunks that the first metadata server to answer had named, so long ones passed for short (`9dc906a`).
- Clients reported a node as slow when they had only waited in its line. On 100 machines that gave 162 false marks.
- The XOR for parity was a plain loop, which GCC 12 leaves byte by byte at `-O2`. It was 11% of all CPU (`ecc871f`).
- Waking a receiver only for several milliseconds' bytes (`SO_RCVLOWAT`) showed no gain at scale 0.125. We kept it, unproved, for the
  wake-ups that it must save on faster links.

## What remains

`Backlog`, `CrowdedWork`, `NodeHealth`, `WatchedTransfer`, `LinkMeter`, `RightOfWay`, `HeartbeatPace` and the old `Pace` are gone.
`Stragglers` stays. A reader's turns get round a slow node, but only the metadata servers can stop placing new objects on it, and among
1,800 clients each meets that node too seldom to learn for itself.

We had hoped for less code. There are fewer ideas, but the commit that replaced them added 1,884 lines and removed 1,652, some of
them for reading pieces.

The table of Puts' shares was measured while long restores could still pass for short ones. With that mended, chat came to 1.14 to 1.33.
Its slowest restores come in bursts that ask more than all eight links can send, and the link limit counts only the receiver's link.
Puts still do not fill a link. [The final figures](results/release-0-5.md) are of three seeds.

## Notices that lie

Any local user can write to the link files, since engines and nodes run as different users. One write of notices that came due in turn stopped a machine
for minutes. Judging each notice as of when it appeared ends that, but a user who keeps writing looks just like a busy neighbour.

| Option | Why not, or why |
|---|---|
| Believe only slots that are locked | The writer locks them. |
| Every process may always have one turn | With eight clients on a server, that is TCP's even share again, and the order is gone. |
| Ignore the files after a wait | Under real overload, old Puts would take six turns beside the restores' eight. |
| **One turn, after 2 s** | Chosen. One turn is a ninth of a link that is full and much of one that is idle, so the link itself tells the truth from a lie. |

Beside a process that rewrote false notices every 2 ms, restores and Puts of 32 MiB over loopback all ended whole, in about 2.1 s each.

The price is paid when several processes of one server are over 2 s behind. Each then has a turn out of order, and a restore that would have been
turned away at once, for another process's backlog, now waits. **The effect of that on the benchmarks under overload has not been measured.**

A second attack needed no false notice. A `write` holds the file's lock in the kernel for as long as it lasts, and any user can make one last. Our own
writes then stalled, and with them the thread that was giving out turns. Reads take no such lock. So a process now posts from a thread that nobody waits for
(`posting_thread.h`), and the worst that a lock can do is keep its notice out of date.
