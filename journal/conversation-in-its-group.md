# A conversation stays in its group

## The problem, and how we knew

When a tenth of 48 servers died, 55% of conversations of 16 turns stayed whole, which one copy also achieves. [The writer's node took a piece](even-fill.md) of each turn.
With turns from many servers, a conversation lay on up to 24 nodes and not on 8.

## The choice

The writer's node takes a piece only if it is in the group. Near copies keep a conversation's bytes on its server instead.
At first the rule was deleted altogether, since in a large pool hardly any writer is in the group. The next section is of that build. [Small pools](#small-pools) paid for it.

## Measured

48 servers in eight racks, each a network namespace. They hold 100 conversations of 16 turns, each turn from a random server. In each of 20 draws, five nodes are paused until they count as absent, and every conversation is looked up.
The last draw's five are then killed, and every conversation is restored. That gave the same count as its lookups.

| | 6028a78c | Now | Calculated |
|---|--:|--:|--:|
| Whole, the mean of 20 draws | 51% | 82% | 81% |
| The worst and the best draw | 38, 66% | 71, 92% | |

The cost is from 24 idle servers at 200 Mbit/s, **without near copies.** One server publishes four turns of 4 MiB and then restores all 16 MiB. Each figure is the median of six conversations. Release builds, alternately.

| | 6028a78c | Now | The link needs |
|---|--:|--:|--:|
| A turn's publish, ms | 261, 245, 206 | 209, 242, 228 | 168, and now 210 |
| The restore on the same server, ms | 509, 508, 508 | 635, 677, 662 | 503, and now 671 |

A publish now sends five pieces over its link and not four. We expected a quarter more time, and the runs' noise hides it. A restore by the writer takes 30% longer, unless a near copy serves it.
A restore by any other server moves the same bytes as before. The rule had also gained `narrow` 1.2 points of hits and 0.07 of its mean wait.

## Small pools

In a pool of eight every writer is in the group, so the rule costs no survival there. These are runs of `narrow` with seeds 1, 2 and 3, on 32 idle cores. Each build alternated with 0.5.0, whose row is from the second series.

| | Mean wait, ms | Over a perfect link's | Hits, % | Lost to Puts under way | Valid runs | CPU s/GB |
|---|---|---|---|---|--:|---|
| 0.5.0 | 104, 106, 124 | 1.09, 1.04, 1.06 | 47.3, 49.1, 53.0 | 2.7, 2.3, 1.6 | 2 | 3.5, 3.3, 3.5 |
| No piece for the writer, 4230d2d5 | 111, 118, 128 | 1.17, 1.17, 1.15 | 47.0, 48.5, 50.8 | 3.8, 5.2, 3.9 | 1 | 3.7, 3.5, 3.7 |
| A piece within the group, 807c0956 | 104, 107, 126 | 1.10, 1.07, 1.06 | 47.6, 48.4, 53.4 | 2.6, 3.2, 1.7 | 2 | 3.7, 3.6, 3.5 |

The last shipped. Seed 1 is not valid on any build, since the largest prompts hit over five points too seldom. In the first series 0.5.0 took 3.2 to 3.3 CPU s/GB.
