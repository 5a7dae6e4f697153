# Keeping short restores ahead of long ones

*What this file describes has been replaced by [one order for the link](one-order.md).*

## The problem

A restore of one chunk has a p99 of 6 to 8 ms on an idle pool, and of 20 to 70 ms at 100 Gbit/s. The aim was five times idle.

## The guess, and what was built

The guess was queueing inside the client: in a burst all eight of its threads are busy with a long restore, and the control
threads wait for a core. Commit `52a1022` has two remedies behind `KVTARN_TRIAL`. An **express lane** gives restores of up to
64 MiB threads and connections of their own. **Short time slices** (`sched_setattr`, 0.3 ms) get a waking thread a core sooner.

p99 of all restores, and of one-chunk restores, in ms. 16 s at 100 Gbit/s on a 32-core AMD EPYC; in each row the runs went in the
order that the last column gives.

| Traffic, seed | Neither | Slices for control threads | Both, and slices for nodes | First |
|---|---|---|---|---|
| chat, 31 | 89, 37 | | 100, 33 | neither |
| shared, 32 | 65, 21 | | 66, 52 | neither |
| mix, 33 | 79, 31 | | 71, 41 | neither |
| chat, 34 | 91, 40 | 86, 45 | 76, 40 | both |
| shared, 35 | 84, 47 | 79, 55 | 74, 45 | both |
| mix, 36 | 76, 38 | 66, 50 | 62, 42 | both |

The guess was wrong. The lane did nothing for one-chunk restores, and its gain in the overall p99 is about what going first is
worth. It doubled a client's threads, so `56c37d9` removed it. The short slices stayed, on weak evidence: they are twenty lines and
cost nothing, and the median was a little lower in all three rows.

## The tail at low load

Even at 40 Gbit/s the slowest restores took 40 to 60 ms, which looked like a timer. It was not delayed acknowledgements, small
receive buffers or slow start: on scan traffic, one-chunk p99 was 53 ms as it stood, 61 with `quickack` on the route, and 53 with
4 MB buffers and no slow start after idling. So we timed every step of every transfer, and traced the scheduler
(`tools/trial-diagnose` in commit `03bafd2`). There was no timer, but three causes.

1. **The table of file descriptors.** Linux doubles it as it fills, and in a process with threads each doubling waits out a grace
   period of the kernel's. Whoever opens a socket or a pipe waits too. The p99 of dialling a node fell from 25 ms to 8 when the
   table was grown at start-up, as it now is.
2. **Threads queued behind each other beside idle cores.** In 4 s of chat traffic, threads ran for 14.6 core-seconds, and for 12.1
   more were ready to run while some core was idle. Linux likes to wake a thread on or near its waker's core, and on loopback the
   two ends of a connection wake each other all the time. Each of a process's threads now keeps to its own share of the cores.
3. **Publishes,** which have [a page of their own](right-of-way.md). What is then left at 40 Gbit/s is real bursts: a dozen
   restores of 2 GB together, which is 60 ms of all that the machine can copy.

Chat traffic, 12 s, seed 5; waits in ms.

| | Median | Worst 5% | One chunk on an idle pool, p99 |
|---|---|---|---|
| 40 Gbit/s, before | 9.5 | 28 | 6.4 |
| with threads kept apart, and short slices for the nodes' threads | 7.9 | 24 | 3.8 |
| 100 Gbit/s, with both, and Puts giving way | 12.5 | 61 | 5.4 |
| without keeping apart | 13.4 | 66 | 6.5 |
| without the short slices | 13.4 | 67 | 5.1 |

These are single runs, and each gain is small; they stayed because every comparison pointed the same way. A node now has four
threads and not eight, unless it uses TLS: lending needs few, and two cut its CPU per GB from 0.29 s to 0.25.
