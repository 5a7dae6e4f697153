# SGLang found nothing in the pool after a hit in its own cache

**Found by** a tester of the engines. After a local hit, 0 of 7,360 saved tokens were restored.

**Cause.** A page's name depends on its place in the prompt. For a lookup, SGLang's `prefix_keys` lack the pages of the last matched node. For a save they are whole.

**Fix.** The backend replaces the tree's method that gives a lookup its prefix. Saved names do not change.

**Cost.** The backend depends on one more of SGLang's methods.

**Test.** `tests/engines/bugs/sglang_local_hit_hides_pool.py`.
