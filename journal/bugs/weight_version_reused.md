# Two fine-tunes had the same hashes on a CPU

**Found by** a tester of the engines' connectors. Under one version, a server restored the other's state, and 6 of its 6 tokens were wrong.

**Cause.** The CPU's kernels pack a linear layer's weights, and empty the parameter that was hashed.

**Fix.** Such a layer is hashed by its product with the identity, and persistent buffers are hashed too. Setting a version on a CPU costs that product; it was not timed on a large model.

**Test.** `tests/engines/bugs/weight_version_reused.py`.
