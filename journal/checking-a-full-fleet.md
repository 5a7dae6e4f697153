# Checking a full pool on many machines

## The problem

No pool of 1,820 nodes had been over 19% full, only `losses` had recording clients, and the checker [failed every such run](where-the-time-goes.md#faults). It could not have passed one: it did not know of the capped links.
All figures here are single rehearsals on four cores of a busy machine, with nodes of 44 MB behind 5 Mbit/s.

## The fill

**It goes through the capped links, and takes 106 s.** A link needs 70 s for 44 MB, so the aim of a minute is missed. To lift the caps was the plan, and was not built: a node keeps the best rate that its link has ever carried (`Gauge::peak_`),
and judges lateness and congestion by it. Restarting the nodes would clear that, but adds 1,820 inventories. No writer can choose its own rack, so every byte crosses between machines once, whichever way.

| Objects of 1 MiB, on 63 or 84 nodes | Puts at once, for each node | Seconds | Full |
|---|--:|--:|--:|
| Lone Puts; 64 in a row share a placement group, so half of the links idled | 2 | 88 | 42% |
| Each with a prefix of its own | 2 | 88 | 91.5% |
| The same | 1 | 99 | 93.5% |
| **That, and the first 15% as single copies** (chosen) | 1.5 | 106 | 96.5% |

Under the main job a pool of pieces then evicted at 94.4%, since an object leaves five nodes when one is full. Single copies let the fullest nodes evict alone while the rest catch up.
The first objects that the main job evicts are therefore single copies. More Puts at once would mean more renewals for the metadata machines.

The fill's objects are older than any of the job's and never read, so an ideal LRU has the same hits with them as without. Nobody would race their eviction, either. So each rack also records 40 prompts early in the fill, for each step, and comes back once for each, half of them under a lease.

## What the links excuse

[The rule](../tests/faults/README.md#links-that-are-always-capped) goes by each link's measured bytes. To declare the links as faults of the kind `slow` would count only the recorded reads, which are a few hundredths of the bytes. To give
the recording clients more than 5 s would have changed the test's timing.

| | Misses of saved keys that were evicted | Excused by full links | Unexplained |
|---|--:|--:|--:|
| `fill main losses` at 25%, on 0.6.0 | 675 | 2 | 0 |
| `fill losses` at 50% | 269 | 26 | 4 |

Those four were of one restore, from a single copy whose link was sending 70% of the time. The rule stays as it is.

## What is still not checked

- The audit follows a Clear of the fill and the main job, so it does not wait for the repair of a full rack.
- A read past a gap gives no reason for later keys. If it ran out of time behind full links, a false miss among those would be excused.
