# On vLLM 0.32, a pipeline that speculated held its saves' blocks for ever

**Found by** a tester of the engines, by reading. vLLM will not start so on a CPU, so a plug-in made the first stage put off the end of each step, as speculation does. Nothing was saved, and the fourth request was never answered.

**Cause.** With speculation, 0.32's first model runner tells a connector that a step has ended only after the draft model has run, which is only in the last stage. The other stages never let go of a save's blocks.

**Fix.** That set-up is refused, unless the server only loads. The second runner, and 0.36, end every stage's step.

Ending the step when vLLM asks for its results lost: 0.36 also asks in mid-step, so it would be one condition away from saving what is not computed, and no real server here could check it.

**Test.** `test_on_the_first_runner_only_a_pipeline_that_does_not_save_may_speculate` in `tests/engines/test_vllm_refusals.py`.
