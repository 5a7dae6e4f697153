# Where the hits went, and placement by fill

## The problem, and how we knew

Every run of `narrow` and `wide` hit 6 to 14 points under the ideal LRU, and so was invalid. The report put 6 to 9 of those points down to eviction.

**Most of that was the report's mistake.** It called a chunk evicted if any earlier request had ever stored it, even when the ideal LRU had dropped it too and a new Put was under way.
It now goes by the latest request for the chunk. The next two runs showed 1.2 and 1.4 points evicted and 5 to 6 being written, where the one before had shown 4.8 and 2.5.

**The rest was placement.** We had each node log its space by state four times a second. The eight drives, of 212 MB each in that run, swung between 101 and 210 MB within seconds.
Half of the nodes were at times not full, and the others evicted after 3 s. No demotion was skipped to speak of: one object in 8,990 left from memory.

Placement steered by the age of each node's oldest replica. But an object in pieces leaves all its nodes when one evicts it. The other nodes' oldest replicas are then whatever was spared,
and grow older without bound, until that node has its own turn. A node under two thirds of the median age got nothing at all, and a ticket's bytes arrive seconds later. So the loop swung,
and sent the Puts to a few links at a time.

## What each change gained

Points under the ideal LRU, overall and for the largest tenth of the prompts. These are single runs of seed 1. Runs of nearly equal settings differed by 0.7 overall and by 2 for the tenth.

| `narrow` | Where | Gap | Puts refused | Fill | Mean over perfect |
|---|---|--:|--:|--:|--:|
| `bc46533` | Half scale, seven busy cores | 11.8, 15.8 | 5.0% | 89% | |
| **Shares by fill, and not by age** | The same | 6.2, 8.4 | 0.5% | 96% | |
| That, [short queues](short-queues.md) and [one order for memory](bugs/nodes-wait-for-each-others-memory.md) | 16 quiet cores | 4.9, 8.0 | 0.4% | 96% | 1.17 |
| That, and **the writer's node takes a piece** | The same | 3.7, 4.7 | 0 | 96% | 1.10 |

| `wide` with 28 servers, on seven busy cores | Gap | Evicted | Being written | Of a node's 80 MB: free memory; unpublished; free SSD |
|---|--:|--:|--:|--:|
| Shares by fill, short queues, one order for memory | 6.5, 9.2 | 4.0 | 2.8 | 3.9; 6.0; 5.7 |
| That, with runs; the writer's node; a headroom of a 64th; a Put aged from its call's start | 5.4, 6.1 | 4.0 | 1.5 | 1.4; 6.1; 6.1 |
| That, and **half a second of the link on offer at most** (chosen) | 4.0, 3.7 | 2.8 | 1.6 | 1.4; 4.9; 4.5 |
| That, with runs of 1 MiB in place of 8 | 3.2, 2.4 | 2.4 | 1.1 | 1.3; 4.1; 5.1 |

On that trace an ideal LRU loses 2.4 points with 6% less room. So the 13% of a node that holds nothing readable is enough to account for what is still evicted. The benchmark scales chunks and not
the cap on a run, so a run there stands for one of 100 MB. We left that as it is.

A model of placement and eviction, with no links, separates what the second row joins. It has 64 nodes, and each figure is the mean of three seeds.

| Model | Points gained |
|---|--:|
| 4%, 10% or 30% more turns for each hundredth of room, against none | 1.6, 2.5, 2.7 |
| 30%, and the turn that would *end* first is taken (built, with 20%) | 3.2 |
| Always the five emptiest of the group | 3.3 |
| That, and the emptiest of four groups for a new prompt | 3.6 |
| The five emptiest of the whole pool | 4.2 |
| By itself: 6% more room, as from a smaller headroom | 1.9 |
| By itself: all of a publish is aged from its call's start, so that its tail does not outlast its head | 0.7 |

Taking the emptiest would leave three of a large node's group with no Puts for minutes. The two wider choices need the servers to agree, or give up groups.
Counting only a node's younger bytes as its fill gained nothing, and ageing tails faster cost the largest prompts up to 3 points. In `narrow`, ageing from the call's start gained nothing beyond the noise.

## What the writer's node costs

- A prompt now also depends on each server that wrote part of it. One that is written by ten servers has about four times as many pairs of nodes whose loss together cuts it short.
- **It flatters the waits.** The perfect link takes one Nth of the bytes to be at home. A conversation that stays on its server now finds up to a quarter there. In `narrow` that and the lighter links are worth 0.07 of the mean.

## What failed

- **Holding back a publish's writes while one waits for memory.** We took the unpublished memory for writes that had reserved too early. It stayed at 6.2 MB. We now think that
  it is pieces which have arrived and await their object, since it fell with what a writer offers ahead.
- **Other orders for Puts,** in [the model with links](short-queues.md#how-it-was-measured), where 3.6 points are lost to Puts under way. Short ones first lost 3.6 to 4.1, the newest first 7.4, and continuations first 4.9.
  Letting a publish pass once a reader has missed it gave 3.4, and steering by each node's unwritten bytes 3.1, which was too little for new messages.

Commit `38d4f84d` has the switches, the nodes' log and both models, in `trial/`.

## What is open

The final code has had one run: `narrow` at half scale, seed 2, on seven cores that were 75% busy. **It was not valid:** 5.3 and 5.5 points under the ideal, with 6.5 lost to Puts under way.
It refused 3.1% of its Puts, and its mean was 1.27. We do not know how much of that is the cores', the seed's, or the code's. No quiet run has been made of it, nor any of `wide` with 64 servers.

**The smaller headroom was taken out again.** Promotions still reckoned with an eighth of the memory, so a node with little SSD promoted nothing, and three tests failed. It changed only nodes whose SSD is
under seven times their memory. The runs above that have it have not been repeated.
