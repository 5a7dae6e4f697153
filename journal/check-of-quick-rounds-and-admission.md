# An outside check of quick rounds, and of admission by waits

Quick rounds were [set aside](quick-rounds.md) afterwards, for their speed. The admission shipped in 0.6.0.

Somebody who wrote neither held [quick rounds](quick-rounds.md) and [admission by waits](shared-uplinks.md) to the promises, on real processes.
Each metadata server had two desks and four lanes. Each pool had only one or two cores, so the threads were preempted often, but seldom ran at the same moment.

## Quick rounds: all held

The promises: no hit after a confirmed Remove or Clear, or past the greatest age; no miss of a stored object; no space reused under a lease; no answer from a deposed leader; no answer beyond a token's rights.

| Run | Calls | Faults | Result |
|---|---|---|---|
| Recorded histories, three runs of 150 s with a greatest age of 20 s | 144,000 | 41: kills, pauses, partitions, lossy links and rolling restarts of metadata servers, and etcd cut off | None of those broken |
| A lookup by another client straight after each Put, Remove and Clear | 12,000 lookups; 230,000 answers left by a quick round | 7 SIGTERMs, 2 kills, 10 pauses, and pauses of etcd | Every answer right. The slowest stop took 0.1 s. |
| Beside that, a narrow token that hangs up in mid-round, asks for a foreign key, or sends an acknowledgement | 638 connections | The same | All 415 that overstepped were cut off unanswered. |
| `kvtarn bench meta` with a kill, a pause and Removes, on starved cores | 9 runs, and 4 without quick rounds | 3 in each | Nothing lost, and no lease broken |

So **the seven lost objects were not reproduced,** and stay unexplained. Four more runs, one of them without quick rounds, were so starved that they did not end in 240 s. No sanitizer was used.

Reading the code found no race. The simulator's `front.h` lacks two orders of events. A lookup never overtakes a publish or an inventory of the same turn, which is the same as its having come earlier.
And the desk never decides between two decisions of a lane, nor between a lane's work and the sealing of its round. Only real processes test that.

## Admission: two faults mended, and one open

A client behind a link of 500 Mbit/s restored 96 MB beside a stream of small or middling restores, in an otherwise idle pool. Nothing was refused after pauses of one, two or all nodes,
a slow node, a paused metadata server, a second without network, a pause of the client of 1.5 s, or its running for 30 ms in each 100.

- **Mended: short pauses counted as waiting.** A client that was stopped eight times for 0.2 s then refused 4 to 7 of about 27 restores, in each of three runs. Before admission by waits it refused none.
  A pause is now noticed from 80 ms, and not from 250. Three runs then refused none.
- **Mended: the pace of small restores.** Each waits a whole delay for a few bytes. On a modelled link of 1 GB/s with a delay of 0.1 s, thirty of 40 kB got one of 8 MB refused.
  A line is now judged by a 32nd of the link's best at least. The standard run's pace should be well above that. It was not measured again, but the scenarios pass.
- **Open: starved processors look like a full uplink.** With a whole pool and its clients on one core, the histories had 19 and 20 reads of 5 s that said "overloaded" with no excuse, and 13 after both mends.
  With the same seed and no admission by waits there were none, and none timed out. In the cases traced, the pace was really 4 to 11 MB/s, the link's best 100 to 260, and the line 21 to 28 MB.
  So the rule worked as written, and even a restore of 24 bytes was refused, since all of the line counts. Nothing that a client measures tells slow peers from a slow network, so no fix was tried.

Recovery after an overload, and the end of repairs behind a full uplink, were checked only by the simulator's scenarios.
