# Ranks with different heads were taken for copies

**How it showed.** MiMo-V2 has more KV heads in its windowed layers than its configuration counts. Scaled down to one and two heads on two ranks, it answered
4 of 4 restored prompts wrongly. Found by the outside review of 3cd7f4d.

**Cause.** A rank's layer with one head does not show how many the whole layer has. The connector took the configuration's count, unless it saw one of three signs that
layers differ. MiMo-V2 gives none of them. Both ranks then saved under the same keys, and each restored whichever had been saved.

**Fix.** The count is read for each layer from its own projection, which is what deals the heads to the ranks (`vllm/_shards.py`). Only vLLM's plain `QKVParallelLinear` is
believed. Without one, or if a group's layers differ, each rank has its own keys. vLLM does not give a connector the model, so it is taken from the worker that is
calling. A search of Python's heap would miss it, since vLLM freezes the heap. To give every rank its own keys whenever it has one head would be simpler, but
would end the sharing between sizes that the guide promises.

**Test.** `test_vllm_accepted.py`, the case `heads_that_differ_by_layer`. `test_vllm_refusals.py` has the layer whose heads cannot be told.

**Cost.** A model with a projection of its own shares nothing between tensor-parallel sizes, and stores a repeated head once for each rank. The namespace changes
wherever the cut does, so the wrong state of 0.2.0 is not read. The time was not measured.
