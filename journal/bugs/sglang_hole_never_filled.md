# One refused save made the rest of an SGLang conversation useless

**Found by** a tester who tried two public reports (sgl-project/sglang#26886, #39444). The nodes paused during the first of six turns. 4 pages were refused and 40 stored, and then 0 of 2,836 tokens were restored.

**Cause.** SGLang offers each page once, and a lookup ends at the first page that is missing.

| Option | Why not, or why |
|---|---|
| Try again inside the backend's call | It holds up SGLang's one thread for saves, and cannot outlast an outage. |
| Keep a copy of the refused pages | It takes memory without bound. SGLang still has them in its own. |
| Ask the pool for a prompt's earlier pages at each save | That would find evicted pages too. But ranks may get different answers, and they pair their saves by position. |
| **Remember what the ranks agree was not taken, and offer it with a later save of the same prompt** | Shipped, in `sglang/_holes.py`. |

Nothing is offered again while the last save has failed, so an outage does not lengthen the queue. A node whose copy to host memory is under way is passed over, since that memory is not yet its state.

**What is left.** SGLang reports only the main pool's pages. A save in which only another pool's pages failed is not made up for, and nor is a page that the pool evicts later. It has not been run on several ranks.

**Test.** `test_pages_that_the_pool_did_not_take_are_saved_with_a_later_turn`, in `tests/engines/test_sglang_server.py`.
