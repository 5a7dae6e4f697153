# What to evict, and where to put it

*Objects in pieces or in several copies are now [placed by fill](even-fill.md), and not by age.*

## The problem

The first runs of `kvtarn bench replay` hit 3 to 5 points under an ideal LRU, and up to 6 under on the largest tenth of the
prompts, which makes a run invalid. The pool was 98% full, so lost space explained under one point.

## Placement: dice against turns

A prefix is only as good as its first hole, so a prompt lasts as long as it does on whichever node evicts soonest. A node of
2 GB holds about 100 chunks. Placed at random, the nodes' ages at eviction differ by some 10%, and the least of eight is well
under the mean. Weighting the dice by age, which the first version already did, cannot help: the figures are a quarter of a
second old in a cache that turns over in three.

Turns give each node bytes in proportion to its weight, so every prompt is striped evenly and all nodes age together. Mixed
traffic at 100 Gbit/s, 32 cores of an AMD EPYC, two seeds, 16 s each; points against the ideal LRU, overall and for the largest
tenth. Both designs are in commit `879db16`, as `KVTARN_TRIAL=turns=0` and `turns=1`.

| | Seed 11 | Seed 12 |
|---|---|---|
| Dice | -3.0, -3.0 | -2.8, -5.6 |
| Turns | -1.5, -2.9 | -1.7, -4.8 |

Turns also fill the pool better at two replicas, where an eviction on one node frees space on another that dice then ignored.

## Beating LRU

A throw-away model of one cache, with the replay's 200 ms publish delay, was played on dumps of the five generated workloads
and on the Mooncake paper's conversation trace (4 MiB a block). Each policy lets a chunk that has been read stay longer, by a
bonus given as a share of an unread chunk's stay. Points of byte hit rate against LRU, with a cache of 16 GB unless it says
otherwise:

| Policy | chat | agent | shared | scan | mix | trace | trace, 80 GB | chat, 32 GB |
|---|---|---|---|---|---|---|---|---|
| LRU's own rate | 61.0 | 84.3 | 67.6 | 33.9 | 59.2 | 9.2 | 28.9 | 78.4 |
| Read at all: +1/4 | +0.5 | +0.2 | +1.3 | +2.2 | +1.4 | +0.3 | +0.4 | 0.0 |
| Read at all: +1 | -0.9 | -1.0 | +2.9 | +3.9 | +1.9 | +0.6 | +0.9 | -0.6 |
| The same, remembering evicted keys | -1.4 | -1.1 | +3.8 | +4.7 | +1.5 | +2.0 | +1.8 | -0.7 |
| **+1/8 a read, up to three**, remembering evicted keys | +0.2 | +0.1 | +1.8 | +2.6 | +1.3 | +0.7 | +0.9 | 0.0 |
| +1/4 a read, likewise | -0.3 | -0.4 | +3.2 | +3.6 | +1.5 | +1.2 | +1.3 | -0.2 |
| +1 a read, likewise | -4.3 | -6.0 | +5.6 | +5.0 | +0.3 | +3.3 | +1.9 | -6.3 |

Every strong preference for frequency loses on conversations: a turn that has never been read is as likely to come back as any,
and a finished conversation has a fine record and no future. The eighth is the most that loses nowhere, so that was built.
Memory of evicted keys was left out: at this strength it was worth under half a point either way, and the next copy of a key
lands on another node, so it would have to live at the leaders.

The model added the bonus to a timestamp. That would have been a trap: after an idle hour the stay is an hour, and whatever was
read in the first busy second would be unevictable for twenty minutes. The node keeps one list for each count of reads instead,
and compares the discounted idle times of their heads.

The 20 points between LRU and a clairvoyant cache are out of reach of counts and ages. They need what only the engine knows,
such as whether a conversation has ended.

## What is left

The same model with eight nodes, three servers placing in turns and a publish delay of 240 ms gives about what the real pool
does: over 60 poolfuls, 1.2 points under the ideal LRU on chat and agent traffic, and 0.1 to 1.0 above it on the rest. With one
node it is above on all. So the remaining loss is that of many small nodes, whose ages cannot be made quite equal. Ageing by
depth four times as much or not at all, a stronger correction for age or none, and turns without jitter each moved it by under
half a point, and were left alone. Short runs are noisy: 30 s of agent traffic on one seed gave -2.6 in the model, and -2.7 for
real.

A second model, with the five kinds of traffic at full length, put a price on each cause. Points against the ideal LRU:

| | chat | agent | shared | scan | mix |
|---|---|---|---|---|---|
| As built then: eight nodes, 1/64 of each kept free | -1.7 | -1.9 | +0.3 | +1.0 | +0.1 |
| Nothing kept free | -1.0 | -1.3 | +0.5 | +1.3 | +0.5 |
| Each chunk placed on the node whose coldest is oldest at that instant | -0.4 | -0.8 | +0.7 | +1.5 | +0.8 |
| Weights from the age of each node's coldest fifth, to the fourth power | -1.2 | -1.4 | +0.5 | +1.0 | +0.4 |
| The same, to the eighth power | -2.0 | -2.9 | +0.4 | -5.0 | -1.9 |
| A prompt kept on fewer nodes: four chunks running on each | -2.1 | -2.8 | +0.3 | +0.6 | -0.4 |

So the free share went from 1/64 to 1/256. A real pool, on 40 s of chat traffic with chunks and nodes a tenth of the size, went
from -2.1 to -1.0. No leader can know the third row, and the fourth is too near the fifth, where stale ages make it oscillate; at two
replicas even the second power lost. Keeping a prompt on few nodes should have meant fewer holes, but it unbalances the nodes' ages
by more, and it would put a hot prompt's load on those few.

Two replicas halve the cache and so double its pace, and an object goes when either of its nodes is ready. The model loses up to 3
points there, and 7 on traffic whose pauses are about as long as the cache lasts. A real pool lost 5.8 on such traffic, before the
change to 1/256. Both effects shrink as nodes grow: at 96 GB a node holds 4,000 chunks, for minutes.

With two replicas, runs that moved many streams to the other replica also lost most hits, so we suspected the client. It was not
that. On three seeds of 14 s of mixed traffic (`f5189de`, with switches in `KVTARN_TRIAL`):

| | Points against the ideal LRU | p99, ms |
|---|---|---|
| As built | -3.1, -2.6, -4.9 | 55, 99, 86 |
| Puts do not avoid a node that was slow to read | -3.1, -2.7, -4.5 | 62, 92, 72 |
| No stream is moved | -4.0, -2.6, -4.4 | 54, 97, 90 |
| Puts give way for 50 ms, not 150 | -3.3, -2.2, -4.0 | 77, 108, 118 |
| Eight streams to a publish, not four | -3.5, -2.0, -4.8 | 61, 101, 115 |

Very small nodes are bad. With 256 nodes of 64 MB, two or three chunks each, the hit rate was 22 points under the ideal.

## Why a tiny pool with SSDs does not fill

The fault suite demands that its pool with SSDs be 95% full at some moment, and one run reached 94.9%. That pool has five drives of 96 MiB,
objects of up to 6 MiB, and turns over in five seconds. With no fault at all, its fullest drive was at 98% and its emptiest at about 80%,
and the pool was 95% full in one reading out of twelve. Faults take it further down, since a node that returns empty fills only as fast as
the others evict. So the demand was met only by luck, in the calm between two faults.

There are two causes. A 64th of each drive was kept free. And all the pieces of an object go when the first of its nodes is full, so the
pool is only as full as its nodes are even, which with sixteen large objects to a drive they are not. These are runs of 200 readings under
the suite's load and no faults, side by side on a busy 32-core machine:

| | Commit | Median fill | Peak | Readings at 95% or more |
|---|---|---|---|---|
| As it was | 00f47e3 | 92.0, 92.5, 90.7, 90.8% | 96.9-97.8% | 9, 25, 12, 20 |
| Nodes take turns for each class of size apart, so that small objects do not leave large ones to chance | 82d40c5 | 92.5, 92.4% | 97.3-97.7% | 49, 22 |
| **A 256th of each drive kept free** | e43fd07 | 93.0, 92.2, 92.9, 93.3% | 97.2-98.7% | 42, 28, 34, 48 |
| That, and more turns for a node that has any room | 4e7075d | 93.2, 93.1% | 98.5-98.9% | 53, 51 |

Only the smaller reserve was kept. Both changes to placement were expected to lift the emptiest drive, and neither did: it stayed at 81-83%.
A guess that has not been tested is that the correction comes too late. A replica reaches the SSD a third of a turnover after it is
placed, and a burst that was placed together is evicted together.

A pool of more than eight nodes has a third cause. Ten nodes in five racks, with 48 MiB of SSD each, stayed at 87-92% under Puts of single
keys. The correction for a node that has room was suspected, but it works: in a leader's unit test such a node got 60% of its rack's pieces.
The cause is the placement group. It has eight nodes, and a client keeps a run of 64 lone Puts in one group, so two nodes get none of them
and the others of their racks get all. Over 100 Puts, one rack's two nodes were seen to receive 100 pieces and 0. Such a run was half of
a node here, and is a ten-thousandth of one at full size. A long prompt does the same. This may also be why a pool of 100 small machines
stayed at 90%, but that has not been run again.

That explained how nodes become uneven, but not why they stay so. A node that is over seven eighths full reported only the age of its oldest replica. All of an object's pieces go
together, so that age is the same on every node, and **placement could not tell a node at 88% from one at 99%.** These are the ten nodes of the `rolled` fault pool under Puts of four chunks of 1.25 MB, with
one run of 70 s each, side by side on a busy machine. The variants were not committed, except the last.

| | Median fill | The emptiest drive | Readings at 95% or more |
|---|--:|--:|--:|
| As it was | 92.8% | 83% | 34% |
| A node that was passed over is owed 24 turns, and not 3 | 94.1% | 83% | 39% |
| A pool of up to 12 nodes is one group | 98.5% | 98% | all |
| **Each hundredth of room gives a node 4% more turns** (4b3b7fd) | 97.8% | 96% | all |

The third does nothing for a larger pool, and makes every prompt in a small one depend on every node. Beside the suite's own load, with objects of up to 6 MiB, the choice lifted the median
from 90.4-91.8% to 92.6-94.4%, and the readings at 95% from 0-7% to 18-43%, in three runs each.
