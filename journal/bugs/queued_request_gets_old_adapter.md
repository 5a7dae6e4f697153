# A queued request loaded its old adapter's state, and ran on the new adapter

**Found by** a tester of the engines' connectors. Its answer was that of neither.

**Cause.** The files were compared only when the request arrived. The worker read the new ones under the old number, in the step that used the load.

**Fix.** That step [is taken back](../engines-true-names.md). It costs the request one step.

**Test.** `tests/engines/bugs/queued_request_gets_old_adapter.py`, and `tests/engines/test_vllm_first_steps.py`.
