# Room for fan-out copies in a full pool

[Readers feed readers](readers-feed-readers.md) only if their nodes can keep copies, and a cache is full for most of its life. Since
[reading evicts nothing](reading-evicts-nothing.md), a full node without SSDs had a 64th of its memory for them. That is 0.7 MB of a node of 44 MB, whose prompts
take up to 5 MB. The same rule [failed crowds](bugs/full-pool-fails-crowd.md). It had been made because [crowds evicted half of a pool](bugs/crowds-evict.md).

## The rule

A copy may evict if its plan says that the pool has filled, the plan is under 10 s old, the node has no SSD, and all its copies then fit in a third of its memory.

- Idle copies of short prompts make room first, so those crowds still evict nothing. Readers' own copies stay, and the headroom is restored around them, so that the next seldom waits for an eviction.
- Beyond the third, the oldest idle copy gives its room to the next. One narrow token still gets a 32nd.
- Leaders stop saying so once a quarter of the pool is free. So readers can take that quarter, and what one crowd overshoots it by.
- Near copies may not take the room that these leave, or the two would empty a node in turns. No wish to keep is overridden for a copy.
- With any quota, the pool must be 92% full. Quotas that sum to nine tenths never get there. Their Puts have a margin too: a node keeps at most a 64th free, and leaders leave out a 32nd.
- A reader of its own copy waits 100 ms, not 1 s, for room that other readers hold.

A standing reserve was not built. It would cost every pool a third, with or without readers.

## Wrong guesses about "full"

1. *A pool is full while objects take seven eighths.* In `full_pool_fails_crowd`, one publish of 40 MB took a full pool from about 92% to 83-88%, with nodes from 64 to 99%.
   Each eviction frees four more pieces elsewhere. So being full now lasts until real room comes.
2. *It fills when under a fifth of the nodes are not full,* as for Puts. But Puts hold a pool at just that line: six full pools of 16 had two to five such nodes. The case failed once in five.

## How much

The last of the case's 16 readers, whose timeout is 5 s. A piece is a thirteenth of a node. The machine was shared and busy.

| Share | Last reader, s | Objects left, of about 310 |
|---|--:|--:|
| The pool is not full | 3.0 | |
| A quarter | 5.7, 4.5, 4.8 | 220-236 |
| A quarter, dropping leaves' copies first | 5.0, 5.5 | 244-247 |
| The same, with a piece's room left to other nodes | 5.0, 4.2 | 235-244 |
| A third, likewise | 4.3, 3.5 | 210-225 |
| **A third, with half of it left to other nodes** | 3.6 to 4.7, in nine runs | 187-215 |
| Half | 3.7, 3.9 | 137-152 |

Half brings the old bug back. Dropping leaves first gained nothing that showed.

The small run on a full pool, slice 6, with readers feeding readers and today's writers. These are single runs, and one limit of p99 can be noise.

| Share | Failed, of 960 | p99 over limit | Hits, of 59.3 | Carried |
|---|--:|--:|--:|--:|
| A third | 0 | 2.30 | 45.6 | 1.26 |
| An eighth | 1 | 3.79 | 43.1 | 1.40 |

Four more were spoiled by a busy machine, with misses of 4 to 5 s. With no eviction, 6 failed and 1.60 was carried. With a third, 19 and none failed, and 1.28 and 1.06 were carried. The cause of those 19 was not found. In a pool with room, 1 failed and 1.01 was carried.
