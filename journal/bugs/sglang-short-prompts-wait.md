# In SGLang, a short prompt waited for other requests' slow restores

**Found by** a tester of the engines.

**Cause.** Every request took its turn for room in host memory, even one that is too short for SGLang to restore.

**Fix.** A prompt under SGLang's `prefetch_threshold` takes no turn. A longer one still does, since only its lookup can say that it will miss.

**Test.** `test_a_short_prompt_does_not_wait_for_the_restores_of_others` in `tests/engines/test_sglang_server.py`.
