# What a tight write budget is spent on

Demoting everything at the target's rates is about 16 drive-writes a day, and drives are rated for 1 to 3. So most of what leaves
memory cannot be kept. In real chat traffic (Mooncake's one-hour conversation trace), three blocks in four are never read again.

## Choosing candidates

A throw-away model of one node (LRU memory, LRU SSD four times its size, together a tenth of the trace's distinct blocks; a
bucket of 60 s of budget) gave these prefix hit rates, in percent. With no budget it hits 27.9, and with no SSD 7.9.

| Budget, as a share of all demotions | 10% | 25% | 50% |
|---|---|---|---|
| First come | 8.7 | 11.3 | 16.7 |
| Only what has been read | 11.4 | 11.5 | 11.5 |
| What has been read first, then first come | 10.7 | 14.1 | 19.4 |
| Heads of prompts first | 10.6 | 14.5 | 20.0 |
| **What has been read, then heads** | 11.1 | 16.1 | 21.6 |
| The same, counting a key that is written again as read | 9.5 | 15.0 | 24.7 |

First come is barely better than no SSD, because it admits chunks at random and one hole wastes the rest of a prompt. We expected
"has been read" to be the whole answer, but it cannot use more than a small budget. Depth does as well by itself: what it keeps of
a prompt has no holes. The last row wins only with a generous budget, and needs a memory of keys that have left, so it was not built.

## On a real pool

Four nodes, two replicas, a fifth of the pool in memory, the same trace and share of its blocks, at 1c911d5.
One run each, on a heavily loaded machine; the rows are in [admission.jsonl](results/ssd/admission.jsonl).

```sh
tools/measure-ssd admission 57 conversation_trace.jsonl --chunk-bytes 32KiB --load 0.6
```

| Byte hit rate (largest tenth of prompts) | 10% | 25% | 50% | No budget |
|---|---|---|---|---|
| `first-come` | 9.1 (4.7) | 11.9 (7.1) | 17.0 (12.4) | 28.0 (24.3) |
| `likeliest` | 16.3 (11.2) | 22.5 (15.2) | 25.4 (18.0) | the same |
| `likeliest`, one copy on SSD | 21.0 (13.8) | 29.6 (22.3) | 33.9 (30.8) | |

With two copies, every run wrote within 4% of its budget. `likeliest` is the default. It does better here than in the model; we
did not find out why. Its bucket and its thresholds differ from the model's, and the benchmark measures only after the pool has
filled.

## Two nodes must agree

The replicas of an object leave together. If one node demotes it and the other does not, the second evicts both, and the first
one's write is wasted. Depth and bucket level make nodes choose alike most of the time. For the rest, a node that would not admit
a replica asks the leader to demote it only if the other node has (`TO_MATCH`), and may go into debt for that.

## Is the second replica worth its place?

Not for the hit rate. The last row above stands in for a pool that keeps two replicas in memory and one on SSD: it is one
replica in half the memory. The same writes buy 4.7 to 8.5 points more, and a quarter of the budget then beats two copies with no
budget at all, since the SSD also holds twice as much. Against that, a node that dies takes its share of the cold objects with it.

We kept two all the same. "One node's death loses no saved object" is a promise that a caller can reason about, and it should not
depend on how old the object is. A switch for one SSD copy is not built: the object's wanted count would have to change at
demotion and survive a rebuild, or repair would undo it. Today the way to take the gain is `--replicas 1`.
