# A server that scheduled by priority saved state that it had never computed

**How it showed.** With `--scheduling-policy priority` and a full cache, 4 of 4 preempted prompts were then answered wrongly by a server that had no priorities. Found by a tester of the clients and connectors.

**Cause.** vLLM names a step's blocks in its cache when it allocates them. For a more urgent request it can preempt one that it has already put in that step, whose blocks keep their
names and are never computed. They then count as a hit, and the connector saved them, and all that was computed from them.

**Fix.** Such a server is refused at start-up unless it only loads. LMCache's adapter refuses the flag too. We could instead have taken those names out of vLLM's cache, but a connector is not
told which blocks they are, and one that we missed would be wrong for the whole fleet.

**Test.** `test_an_unsafe_option_is_refused`, in `test_vllm_refusals.py`, and the table in `test_lmcache.py`.

**Cost.** A fleet in which every server has priorities saves nothing. What 0.2.0 saved has ordinary keys, so only a new `revision` leaves it behind.

**Later.** vLLM's connector now [takes those blocks out of the cache](../engines-named-weights.md#priorities), and refuses only models with recurrent layers. The test is
`test_a_request_that_is_taken_out_of_a_step_saves_nothing_uncomputed`, in `test_vllm_fleet.py`.
