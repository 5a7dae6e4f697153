# Identical quantized vLLM servers shared nothing

**Found by** a tester of the connectors. Each start had a namespace of its own, and 0 of 1,024 tokens were restored.

**Cause.** Two parts of vLLM's `quant_config` differ in each process. Quantization at load time adds up its seconds there. GPTQ and AWQ list
modules in the order of a set, if the checkpoint lists none.

**Fix.** The seconds are listed as harmless, and those two lists are sorted. LMCache's seal comes from the same settings. Sorting every list
lost, since order has a meaning in others.

**Cost.** The namespace of a model with such a list changes once.

**Tests.** `online_quantization_not_shared.py` and `gptq_and_awq_not_shared.py` in `tests/engines/bugs`. Neither runs LMCache.
