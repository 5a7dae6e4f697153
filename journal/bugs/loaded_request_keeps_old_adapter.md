# A load that had ended outlived its adapter

**Found by** a tester of the engines' connectors. The request's answer was that of neither adapter.

**Cause.** The name was checked only before the load. New weights had the same gap.

**Fix.** The name [is checked after the first step](../engines-true-names.md), before vLLM reads its tokens.

**Test.** `tests/engines/bugs/loaded_request_keeps_old_adapter.py`, and `tests/engines/test_vllm_first_steps.py`.
