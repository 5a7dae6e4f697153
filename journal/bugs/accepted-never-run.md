# Some accepted models, and SGLang's server, had never been run

**How it showed.** The guides named a draft model, a sparse indexer, Mamba-1, MiniMax's linear attention and SGLang as supported, and no test had compared an answer of theirs. Found by the outside review of 3cd7f4d.

**Cause.** The engines have those kernels only for GPUs, and the suite runs on a CPU.

**Fix.** None was needed in the adapters. An adapter sees caches, block tables and the scheduler, and no kernel. So the tests give the engines plain PyTorch in place of the
missing kernels (`missing_kernels.py`, `sglang_on_cpu.py`), and compare each restored answer with that of the same engine without kvtarn.

**Test.** `test_vllm_accepted.py` and `test_sglang_server.py`. With the connector made to leave out the indexer's cache, the recurrent states or the draft's layers, each of vLLM's new cases but EAGLE's failed.
A draft's state cannot change an answer, so that case counts how many guesses are taken. SGLang's plain attention reads a window's cache at the wrong places once they differ from the full cache's, as after any
load from host memory, so the tests correct that too.

**Cost.** The suite takes some minutes longer.

**What they cannot show.** That a GPU's kernel keeps no state outside the cache that its layer declares. The engines' own prefix caches rest on that too. SGLang's server has not been run on several ranks, or with a draft model.
