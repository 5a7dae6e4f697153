# An engine in its caller's process could not sleep after a save

**How it showed.** `LLM.sleep()` raised after a prompt had been saved, however long one waited. Found by the outside review of 3cd7f4d.

**Cause.** A save holds its blocks until the workers report that they have copied them, and they report only with a step. Such an engine takes no step after its last
answer. vLLM refuses to empty its cache while a block is held, so `reset_prefix_cache()` failed in the same way.

**Fix.** The connector wraps the engine's reset (`vllm/_resets.py`). If blocks are held, it has each worker finish copying, or drop what finds no room, and then frees them. The workers
answer with how far they have come, and not with a report, because a report may lie unread in a step that is still queued. To take more steps instead would lose the tokens of
requests that a pause keeps. To have every step wait for its copies would hold up the engine.

**Test.** `test_an_engine_in_its_callers_process_can_sleep_after_a_save`, in `test_vllm_sleep.py`, on one rank and on two.

**Cost.** A reset waits for the copies, and drops a save that finds the ring full. The time was not measured.
