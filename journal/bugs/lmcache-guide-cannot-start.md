# The guide to LMCache could not be followed

**Found by** a tester of the engines. Its example named vLLM 0.36.0, which died with an `ImportError`, and its third step left out two flags that LMCache needs.

**Cause.** LMCache 0.5.7.post1 imports a name that vLLM 0.36 lacks. No test ran a guide's own text.

**Fix.** The guard refuses that version with the reason, and the guide names 0.32.0. Supplying the name was not tried: every guard for LMCache was written against 0.32's scheduler.

**Tests.** `tests/engines/test_{vllm,sglang,lmcache}_guide.py` take their commands from the guides. `test_vllm_namespaces.py` has the refusal.
