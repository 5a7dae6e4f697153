# A conversation stays in its group

## The problem, and how we knew

When a tenth of 48 servers died, 55% of conversations of 16 turns stayed whole, which one copy also achieves. [The writer's node took a piece](even-fill.md) of each turn.
With turns from many servers, a conversation lay on up to 24 nodes and not on 8.

## The choice

The rule is deleted, with the claim's field that found the writer's node and the account of turns that it owed. Near copies keep a conversation's bytes on its server instead.
Giving the piece only to a writer that is in the group was not tried: in a large pool hardly any is.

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
A restore by any other server moves the same bytes as before. The rule had also gained `narrow` 1.2 points of hits and 0.07 of its mean wait. That run has not been repeated.
