# Servers that copied a peer's weights, before and after its update, shared a namespace

**Found by** reading the code. The real copy needs GPUs, and was not run.

**Cause.** `revision` was taken to name the weights with which a server starts. A server that copies them from a live peer gets whatever that has by then.

**Fix.** With such a load format, vLLM's workers hash their weights as they start, and that goes into the namespace or the seal. SGLang's backend is given no model, so it refuses `remote_instance` unless the operator vouches for the peers.

**Cost.** One pass over the weights at start-up. Such servers share state only with those that have as many ranks.

**Test.** The two `test_weights_copied_from_a_peer_*`, in `tests/engines/test_vllm_weights.py` and `test_sglang.py`. In the first, a loader that reads a folder stands for the copy.
