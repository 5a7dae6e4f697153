# A retrained LoRA adapter got the old one's state

**How it showed.** An adapter was retrained and loaded again under the same path, and its requests restored what the old weights had
computed.

**Found by** the outside review of 3cd7f4d.

**Cause.** The namespace covered a server's settings, and the connector took vLLM's hashes to cover the rest. Nothing in those hashes stands
for an adapter's weights.

**Fix.** At first, requests with an adapter neither loaded nor saved. An adapter is now [named by its contents](../engines-named-weights.md).

**Test.** `tests/engines/test_vllm_weights.py`, `test_an_adapter_that_is_reloaded_gets_no_old_state`.
