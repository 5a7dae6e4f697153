# A replica that had failed a step went on to the next

**How it showed.** It has not been seen in a run. Found by reading [the fix for failed stages](failed-stage-is-saved.md).

**Cause.** Replicas under data parallelism that share experts exchange tensors in every step. One that fails a step runs the next if that is queued, as it is on a GPU, and the others can take that for the
failed one. Each has its own scheduler, which hears only from its own workers, so they would save the result. The guard for LMCache did not count replicas as peers either.

**Fix.** A worker that has peers runs no step after a failure in one (`Steps.stop_at_a_failure`). Its peers then get nothing to mistake.

**Test.** `test_a_worker_with_peers_runs_nothing_after_a_failure`, and `test_a_replica_that_shares_experts_counts_as_having_peers`. Real replicas cannot show it on a CPU, where vLLM queues no second step for them.

**A suspicion that proved wrong.** A stage counts a step as finished before it sends it on, so a failure in sending looked like another way to save nonsense. Run for real, it saved nothing even without this fix,
since the engine dies before it has the workers publish. That case is now in `test_no_stage_saves_a_step_that_another_has_failed`.

**Cost.** A rank that waits for the failed one waits until vLLM shuts it down, or until vLLM's own timeout for a step.
