# Wrong state from vLLM's build for CPUs could reach the pool

**Found by** a reading of the guide, which only warned of it.

**Cause.** That build's RoPE kernel computes wrong keys for latent attention, and [for LFM2](../engines-families.md). Without `--block-size`, 0.32 also ends steps inside a recurrent block,
and caches that state as the block's. The connectors evicted such states, and refused only a pipeline.

**Fix.** Both set-ups are refused, and the error names the flag. Behind LMCache the first gets no seal. `custom_ops` was already in the namespace, so no accepted server reads the first kind of state.

**Tests.** `test_a_model_that_the_cpus_rope_kernel_gets_wrong_is_refused_with_it`, and a case of `test_what_cannot_work_is_refused_at_start_up`. The eviction is still needed for
GPUs, so its tests lift the second refusal with `steps_inside_blocks.py`.

**Cost.** Such servers need a flag to start, even if their kind of RoPE does not use that kernel.
