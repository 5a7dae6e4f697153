# Reading evicts nothing

Testers showed four ways in which saved objects went with no Put behind it, or beside ample room:
[near copies](bugs/near-reads-evict.md), [relays](bugs/crowds-evict.md), [a quota that nodes never heard of](bugs/nodes-never-hear-of-quota.md) and
[a writer that avoided nodes](bugs/avoiding-writer-evicts-beside-room.md). The first two had one cause. A reader could make a node short of
memory, and a full node's licence to evict never lapsed. Each earlier fix had guarded one path, and the manual had been changed to allow the rest.

## The rule

`EvictionRule` now answers both questions.

1. **May anything be evicted?** Only while a Put or a repair is coming in, and for a claim term after. The simulator checks that in every run.
2. **How much memory may readers take?** What is free, and what the drives can take without evicting.

The first alone is not enough: under a steady stream of Puts it is always true, and readers would evict as before.

## Near copies on a full node

| Option | Why not, or why |
|---|---|
| They never grow there | A cache is full for most of its life. Copies that an idle minute had cost would never come back. |
| They grow whenever the node may evict | One small Put would let readers evict up to seven eighths of the memory. |
| **They grow by as much as has just been put** | Chosen. With no Puts nothing goes, and with Puts at most twice their size, until the copies have what they earned. |

So near copies still cost a full pool capacity, as the manual says. Readers no longer decide when or how fast.

Ranks that share their fetches need room before their first restore. A full node turns them away until Puts have brought it, and they use buffers of their own meanwhile.

Five nodes of 64 MiB with SSDs of 192 MiB were filled, and then served 25 growing conversations, 80% sticky. One run each, side by side on four cores:

| Share restored from near copies | Turns 1 to 250 | To 500 | To 750 | To 1,000 | Earned at the end | Hits |
|---|--:|--:|--:|--:|--:|--:|
| Before | 65% | 85% | 86% | 85% | 260 MiB | 100% |
| After | 57% | 84% | 86% | 85% | 260 MiB | 100% |

So they warm up later, and end the same. `agents` itself was not compared: on four cores it was either overloaded, or scaled down so far that neither build kept any near copies.

## Relays on a full node

They use the node's headroom, which is not restored while they hold it, and pass a long prompt through it by dropping their oldest idle copy. Beyond the headroom, idle copies give way to Puts.
Keeping more memory free for them was not built: it would cost every pool hits all the time, for crowds that most never see.
Leaders do not know a node's headroom, so they still plan relays that a small full node refuses.
