# A crowd waits for its busiest relay

*Of the three changes below, only the third shipped: a promoted replica stays on SSD. The first two were [set aside](set-aside.md), and are in b32ecbc. So a busy node may still be an inner one, and the head start is still 10 s at each level.
The figures with those two are not a release's. The second was [tried again](steadily-popular-prompts.md), and gained nothing there.*

## The problem, and how we knew

On 200 servers, the last of 900 readers waited 2.2 to 2.5 times as long as a lone one at bc46533, and [2.6 to 3.0 with steps and runs](relays-as-sources.md#on-200-servers-it-is-slower).
Each figure below is one run of `./dev measure crowd` on 32 cores, and is the last reader's wait over a lone one's. Runs differ by up to 0.4. No reader failed, and no node was marked.

## What it was not

| One switch each, at 74870691 | |
|---|--:|
| None | 2.93 |
| The sender queues 2 ms again | 2.89 |
| Steps four times as large; no steps | 2.87; 2.67 |
| No runs | 4.76 |
| No runs, no steps and 2 ms | 2.33 |
| Everything at half the speed, so that the cores had room | 2.80 |

We had blamed the cores. But in every run some link sent for nearly all of the time. A trace showed eight such nodes. The benchmark's 64 other chunks were one client's lone Puts, which share a placement group.
So its other reads asked eight links for twice what they carry, and those nodes were relays too. A step is due later than its restore, so it lost to those reads, where a whole fetch had come to pass them.

That was not the shape that the benchmark was meant to have, and its others' quiet p99 of 5 s says little. With `--spread-others`, each server reads 1 MB a second of its own, from all the nodes. Both shapes can happen, so both stay.

## What changed

1. **A busy node is only a leaf.** Heartbeats say what a link has sent. The first limit, half a link above the median, gained nothing (3.01 and 3.04): on 48 servers, those links were only half full before the crowd. It is now a quarter.
   Leaving a node out gives some others a fifth child, which costs about as much. A crowd's own relays keep their places.
2. **A due time is counted once.** Each level of a tree added the step's place in the prompt again, and took off a head start of 10 s again. So siblings were tens of seconds apart, by who had first asked each, and other restores waited behind them.
   The head start is now 300 ms.
3. **A promoted replica stays on SSD** while a crowd that was sent there has leases. It had been unlisted at once, so renewals did not cover it, and a relay's next step found it gone.

| At 39d656bc, and with the switches of 78dedf77 | Eight busy nodes | Spread | Others' p99 over their quiet 0.1 s, spread |
|---|--:|--:|--:|
| With the limit of a half | 3.01, 3.04 | 2.55 | 18 |
| 1 | | 2.70 | 17 |
| 1 and 2, with no head start | 2.27 | 2.57 | 8 |
| **With 300 ms** | 1.93, with the next row's ranges | 2.22 | 14 |
| No head start, and ranges of 512 KiB within a server. Not kept | | 2.73 | 7 |
| No head start, and steps due at a quarter of the link's pace. Not kept | | 2.98 | 11 |

The cores were 98 to 100% busy at the peak of each of those. In the spread runs of the last five rows, the host also withheld up to 2% of their time.

| Spread | Before 2 and 3 | After | Others' p99 over quiet, in the later run |
|---|--:|--:|--:|
| 200 readers, with the cores 65% busy at most | | 2.09, with no head start | 3.1 |
| From SSD | 4.77, giving up 3,883 relays | 2.69, with no head start, giving up none | 8 |
| A quarter of the prompt | 3.19 | 3.21; with no head start 3.67 | 4.0 |
| A relay paused; a holder | 6.15; 5.15 | | 14 |
| Beside 30% of other load, in place of the other reads | 4.02 | | 1.8 |

With all of it, 72 readers on 24 servers and five busy cores had 3.3 and 3.9 with a relay killed and paused, 3.6 and 4.0 for a holder, 2.4 and 2.7 for a leader, and 2.1 with four times the prompt. Nobody failed, and no node was marked.

## What is open

- **Others' p99 misses its aim of three times.** With 900 readers the cores are full, so this machine cannot say how much of that is the order's fault. A profile was flat, with about nine wake-ups for each range that crosses a link.
- **A short prompt** takes 0.36 s alone, and its busiest link still sent 2.3 prompts. We infer that those are holders, whose first readers are nearly done before they could join.
- A node that becomes busy during a crowd keeps its children.
- The readers on a paused node's server each need its link. The p99 of all readers was then 2.4 and 2.7 times a lone one's.
