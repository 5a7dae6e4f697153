# Behind LMCache, two requests with one id were kept apart only by 32 random bits

**Found by** a tester of the clients, and [left open](lmcache-reused-request-id.md). With vLLM's draw forced, a request was answered from another prompt's state. An engine without the guard may add no random bits at all.

**Cause.** LMCache's server keeps the hashes of a request's chunks under its id.

**Fix.** The adapter runs in that server, and has it hash the tokens that come with each load or store. A key then names its own tokens, whatever the id.

| Option | Why not |
|---|---|
| More random bits in the guard | It would mend only vLLM, and the id goes through a dozen of LMCache's calls. |
| Drop the kept hashes when other tokens come | Two requests at once could still change the tokens between that check and the use. |

**The test then found a leak.** LMCache's worker keeps every id that has ended, for ever, and never frees the blocks of a later request with one of them. A client that gives all its requests one id
would meet that after about 65,000 requests. The guard now empties that set in each step.

**Tests.** `test_two_prompts_with_one_request_id_get_their_own_keys` in `tests/engines/test_lmcache_namespaces.py`, and with real servers, `test_two_requests_that_draw_the_same_id_are_answered_from_their_own_state` in `test_lmcache_behind_vllm.py`.

**Cost.** Each load or store hashes its prompt again: 0.01 ms for 1,024 tokens, and 1.5 ms for 131,072.
