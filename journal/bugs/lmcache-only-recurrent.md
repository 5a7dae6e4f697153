# Behind LMCache, a model with only recurrent layers saved empty states

**How it showed.** A model of three linear layers computed 1,900 tokens in one step. A prompt that shared 512 of them restored an empty state from the pool, and was answered as if it had no beginning.

**Found by** a tester of the clients and connectors.

**Cause.** The guard [let null blocks through](lmcache-null-state.md) for recurrent layers, since LMCache leaves those out. It does so only if the model has several groups of layers, and only for the block that `--null-block-id` names.
Nor is it known to in `lmcache_driven` mode or with `lazy_offload`. Those have no seal, but the engine still answers from LMCache's own memory.

**Fix.** A model whose cached layers are all recurrent neither loads from LMCache nor stores to it, and the guard logs that. Nor does a model with any recurrent layer and no seal. The adapter refuses any `--null-block-id` but 0.

**Test.** `test_a_model_with_only_recurrent_layers_goes_without_lmcache`, `test_a_recurrent_model_with_no_seal_goes_without_lmcache`, and the end of `test_the_namespace_covers_all_of_lmcaches_settings_but_the_harmless`.

**Cost.** Such models have no hits behind LMCache. They were right only if every step ended on a chunk. kvtarn's own connector still serves them.
