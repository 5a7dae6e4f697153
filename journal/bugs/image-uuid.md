# An image's `uuid` is trusted across the fleet (open)

**How it showed.** One server was asked about a black image, and another about a white one with the same `uuid`. The second answered about the black one.

**Found by** a reviewer who read the documents against the list of promises (D88).

**Cause.** vLLM puts a client's `uuid` in place of the image's hash, in the hashes that the keys come from. One server alone gives the same wrong answer, and the pool extends that to all.

**Why it is open.** The connector sees only the result. In vLLM 0.32 it cannot tell a `uuid` from a hash, and it cannot hash the pixels itself, since vLLM often sends it none. To share no prompt that has an image would break the same promise in another way.

**Test.** `test_another_image_with_the_same_uuid`, in `tests/engines/test_vllm_reuse.py`, which is expected to fail.
