# A pause failed while a loaded request waited for room in a step

**How it showed.** With Mamba-2 on vLLM 0.32, about half of the calls of `/pause?mode=keep` failed under loads. Found by a tester of the vLLM and LMCache adapters.

**Cause.** Before a reset, the connector freed the blocks only of loaded requests that vLLM had yet to take up again. vLLM may take one up, and then find less than a block of room in the step.

**Fix.** Those are freed too, and are then computed.

**Test.** `test_a_reset_succeeds_while_a_loaded_request_finds_no_room_in_a_step`, in `test_vllm_sleep.py`.

**Cost.** None is expected. Not measured.

**What is left.** Without a pause, `/reset_prefix_cache?reset_running_requests=true` failed while a load was in flight. [That has been fixed since](reset-during-load.md).
