# A step that failed was saved all the same

**How it showed.** A vLLM 0.32 server ran out of memory in a step, and another then answered that prompt wrongly. Found by a tester of the clients and connectors.

**Cause.** One of vLLM's runners ends a step for the connector in a `finally`, so the blocks of layers that had not run were published. The other runners do not end such a step, but
the next may be queued already, and builds on those blocks.

**Fix.** A worker saves nothing more once a step has ended with an exception on its way, or once it has missed the end of a step. The scheduler numbers the steps for that. vLLM's fault
tolerance, which goes on after a failure, is refused.

**Test.** `test_neither_a_step_that_fails_nor_the_next_is_saved`, in `test_vllm_failures.py`.

**Cost.** An engine whose caller catches the exception and goes on saves nothing until it restarts.

**What is left.** A rank knows only of its own failure. Its peers then [saved nonsense](failed-stage-is-saved.md), and so did [LMCache](lmcache-failed-step.md).
