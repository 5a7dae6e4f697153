# An image's `uuid` was trusted across the fleet

**How it showed.** One server was asked about a black image, and another about a white one with the same `uuid`. The second answered about the black one.

**Found by** a reviewer who read the documents against the list of promises (D88).

**Cause.** vLLM puts a client's `uuid` in place of the image's hash, in the hashes that the keys come from. One server alone gives the same wrong answer, and the pool extended that to all.

**Fix.** The connector cannot tell a `uuid` from a hash, and cannot hash the pixels itself, since vLLM often sends it none. So a plug-in in vLLM's front end marks the
media that are named by their contents, and only requests whose media all have that mark use the pool.

**Test.** `test_another_image_with_the_same_uuid`, in `tests/engines/test_vllm_reuse.py`, and `tests/engines/test_vllm_media.py`.
