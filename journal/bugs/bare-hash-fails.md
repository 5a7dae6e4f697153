# With the plug-in, vLLM forgot the tensors that a renderer had sent

**How it showed.** On vLLM 0.32, a gateway sent an image's tensors once, and then only their hash. The second request got status 500. Without kvtarn it was answered.

**Cause.** The plug-in caches such tensors under `given:HASH`, so that they cannot replace an image that the server hashed itself. But it looked a bare hash up under `HASH`.

**Fix.** A bare hash stands for the server's own image if the front end has one under that name, and otherwise for the tensors that were given.

**Test.** `tests/engines/test_vllm_media.py`.
