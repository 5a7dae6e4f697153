# When one stage failed a step, the next saved nonsense

**How it showed.** The first stage of a pipeline ran out of memory, and other servers then answered that prompt wrongly. Found by a tester of the vLLM and LMCache adapters.

**Cause.** A worker [knew only of its own failures](failed-step-is-saved.md). The stage that failed sent nothing, and ran the step that was queued behind. The next stage took those
activations for the failed step's, met no error, and published its layers.

**Fix.** With several workers, a save waits in its blocks. Each worker reports the steps that it has finished, with none failed before them, and when all have, the scheduler calls them to publish
(`vllm/_remote.py`). That is a call of its own and not part of a later plan, since an engine in its caller's process takes no step after its last answer. With `wait_for_saves`, the scheduler
waits for that call before it hands out the answer. A single worker publishes at once, as before.

**Test.** `test_no_stage_saves_a_step_that_another_has_failed`, in `test_vllm_failures.py`.

**Cost.** With several workers, a save begins only after the steps that are already queued, and holds its blocks until then. Each step with saves adds a call to the workers. Not measured.

**What is left.** Tensor parallelism with async scheduling takes the same path, and was not run, since vLLM turns that off on a CPU. Replicas that share experts under data parallelism
each have a scheduler, which knows nothing of the others' failures. So a worker that fails now [runs no further step](failed-replica-goes-on.md).
