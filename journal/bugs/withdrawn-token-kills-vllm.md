# vLLM died when the pool began to refuse its token

**How it showed.** The pool's token was replaced at once while long prompts were queued. At the 9th or the 20th try, `Rejected` came out of `get_num_new_matched_tokens` and ended the engine.

**Found by** a tester of the clients.

**Cause.** A call's `result()` raises whenever the client is refused, even if it has returned before. `Transfer.being_written` asked for it a second time, with no guard.

**Fix.** A transfer keeps the result that it has judged. The adapters' other uses of the client were read: `probe` and `account_of` catch the refusal, starting a call is guarded, and `ready`, `done` and `cancel` do not raise it.

**Test.** `test_a_token_that_is_withdrawn_after_an_answer_raises_nothing` in `tests/python/test_adapter_core.py`.

**Cost.** None.
