# A prefill by the old weights was saved under the new ones' name

**How it showed.** A prompt was prefilled, both servers got new weights and a version, and the decoding server then fetched the prompt's state
through NIXL. It saved that under the new name, and the next request for the prompt, on the other server, got a wrong answer.

**Found by** reading the connector, and then on two real servers.

**Cause.** State that another connector loads is trusted, which was sound while the pool served only the weights that a server started with.
NIXL does not say which weights computed what it brings.

**Fix.** A request that takes state from another server is bypassed if it has an adapter, or if the server has a version or weight transfer.
It is salted too, so that no other request finds its state in vLLM's own cache and saves it.

**Test.** `tests/engines/test_vllm_combined.py`, `test_a_prefill_from_before_new_weights_is_not_saved_as_theirs`.
