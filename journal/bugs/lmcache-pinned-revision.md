# Behind LMCache, a pinned `--revision` ended all sharing

**Found by** a tester of the engines: 0 of 4 chunks reached the pool.

**Cause.** The adapter looked for the model's configuration only at `main`, which a pinned download does not record.

**Fix.** A key does not say which commit its engine runs, so every commit in the cache must be plainly causal. With `trust_engine`, the files at a revision that `engine` names now count too.

The first version passed its test and failed in LMCache's real server, where a module of `huggingface_hub` had not been imported yet.

**Test.** `test_a_model_at_a_pinned_revision_is_shared_and_its_files_count`, and the one after it, in `tests/engines/test_lmcache_namespaces.py`.
