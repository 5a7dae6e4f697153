# SGLang's loads missed unless a lookup had come first

**How it showed.** With `hicache_storage_pass_prefix_keys`, a page's name depends on the pages before it. `batch_get_v1` dropped those, which went unseen because the backend
remembers the names that it has looked up. But when its own cache loses the pages before a hit, SGLang loads them with no lookup (`assume_stored`). That load missed, and the prompt was computed again.

**Fix.** The load passes the pages before it on, as the save does.

**Test.** `test_grouped_pages_load_without_a_lookup` in `tests/engines/test_sglang.py`.
