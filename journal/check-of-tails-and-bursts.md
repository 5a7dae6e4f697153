# An outside check of tails, KV events and SGLang's bursts

Tails, KV events, the placer and SGLang's larger calls were written side by side, and had not run together. Someone who wrote none of them held them to the manual, with real servers on a CPU.
No token was wrong. One bug was found, in the KV events, and is fixed.

## The promises

1. No token is wrong, whatever was restored.
2. A key has one content.
3. Trouble in the pool costs only time.
4. After a confirmed Remove or Clear, no engine loads the object, not even from a near copy.
5. A router hears of a block after its parent, and loses it only when it is no longer near.

## vLLM

Fourteen users grew and cut each other's prompts for 100 s, with and without a salt. Prompts had four words, so that drafts were often right, and parted at and inside blocks and chunks.
Blocks had 32 tokens, and caches 70 blocks. Each answer was compared with what transformers computes, and each saved object was reduced to a fingerprint.
`verify_on_gpu` ran with the processor in the GPU's place.

| | vLLM 0.32 | vLLM 0.36 |
|---|---|---|
| Servers | Drafts, placer and events; async scheduling with priorities; blocks of 64 | Async scheduling, placer and events; two ranks with placers |
| Answers, all right | 4,143 | 2,440 |
| Hang-ups, preemptions | 581, 16 | 352, 10 |
| Rejected draft tokens | 8,861 | |
| Removes of recent keys | 170 | 250 |
| Nodes killed, nodes paused, clears | 4, 3, 3 | 4, 3, 3 |
| Ranks' loads that ended early | 48 | 98 |
| Tails' blocks through the placer | 3,069 | 6,148 |
| Keys saved more than once | 1,228, all alike | 968, alike to 2.3e-6 |

- The server with blocks of 64 had a namespace of its own. One rank and two ranks shared one.
- Each head of each block of a tail was removed in turn, while it had a near copy. No load went past that block, and the next request hit in full again. After a clear nothing hit.
- Two adapters, the base model and a salt kept their tails apart, and each restored answer equalled that from vLLM's own cache. So did two images that lay wholly in a tail.
- When a load ends early, vLLM's `cached_tokens` still counts the whole hit. `kvtarn_bytes_total` has what was loaded.

## The bug: blocks that two chunks share

The first crowd on 0.36 broke the fifth promise. Prompts that part inside a chunk, as they do after most system prompts, have chunks that begin with the same blocks.
Events were kept by chunk, so those blocks were announced twice, and were removed with the first of the two chunks. A router would then count none of the other prompt beyond that point, and was never told again, since its chunk still counted as announced.

The events now count the announced chunks that have each block. `test_blocks_that_two_chunks_share_stay_announced_until_both_are_gone` fails without that. The table's runs are with the fix, and their subscriber checked the order of the events.

## SGLang

Eight hits of 1,500 tokens arrived at once, more than host memory holds. When the first had been answered, one node of four was killed, or one was paused, or two were killed, or the only metadata server was.
That ran with pages of one token on one rank, and with pages of four and sliding windows on two ranks.

All 96 answers were right, and none hung. With one node killed or paused, every hit was whole. The larger faults cost hits.

## Not checked

A real GPU, tails with EAGLE or context parallelism, and SGLang 1.0.1.
