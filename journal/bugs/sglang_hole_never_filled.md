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

**The other pools.** SGLang reports only the main pool's pages, so at first a save in which only an indexer's pages failed left the same hole. A rank now reports such a save as not written at all.
A rank that writes none of the main pool, as beside latent attention, has no count of its own in SGLang's vote. It votes for what it was asked, so it now says that it was asked for nothing.
A second vote would have been plainer, but SGLang also settles saves on one rank alone, as it detaches.

**What is left.** A page that the pool evicts later is not made up for. No failure has been run on several ranks.

**Test.** `test_pages_that_the_pool_did_not_take_are_saved_with_a_later_turn` and `test_a_save_in_which_only_the_indexers_pages_failed_is_repeated`, in `tests/engines/test_sglang_server.py`.
