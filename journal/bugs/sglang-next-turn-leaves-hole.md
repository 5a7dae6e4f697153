# SGLang left a hole if the refused save was its last, or if the pool evicted a page

**How it showed.** The nodes paused during a first turn, and the second was saved without it. Another server restored 0 of 768 tokens.

**Found by** a tester of the engines. The eviction had been [left open](sglang_hole_never_filled.md).

**Cause.** Holes were offered before a save, and only if the last save had been taken. Nothing ever looked for an evicted page.

**Fix.** They are offered after a save that the pool has taken, which needs no memory of the last outcome. The thread that saves also looks up the save's prefix, and the ranks vote on the first page that is missing.
That lookup keeps warm a head that otherwise hits only in SGLang's own cache.

SGLang's own vote lost: it must lie between nothing and the save's length, so it cannot say where a hole is. Ours follows it at once, and is left out when a rank detaches alone.

**Test.** `test_the_very_next_turn_makes_up_for_pages_that_were_refused_or_evicted` in `tests/engines/test_sglang_server.py`, on one rank and on two, of which one fails. A pipeline of two stages was run once, with an eviction, and restored every page.

**Cost.** For each save, a lookup of its prefix and a vote. Without `hicache_storage_pass_prefix_keys` an evicted page is still not made up for.
