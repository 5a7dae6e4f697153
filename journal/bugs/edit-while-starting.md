# An edit while a server started gave old state the new files' name

**Found by** reading, when [files were first named by their contents](files-named-by-path.md). An engine reads its model's files, loads the weights for minutes, and only then starts an adapter, which hashes the files.

| Option | Why not, or why |
|---|---|
| Hash the files as the process starts | No code of ours runs that early in SGLang. |
| Doubt any file that is newer than the process | A process is as old as the shell that it replaced. So `download && exec vllm serve` would never share, nor would a model that vLLM pulls from S3. |
| Refuse to start | A change of owner on a shared volume would then stop servers. |
| **Doubt any file that is newer than the engine's own record of its start** | Shipped. vLLM has that time in `instance_id`, and SGLang in `SGLANG_RUN_ID`. Both come before any process that computes state, and what was read earlier reaches those as settings, which count by value. |

Such a server gets a namespace that no other has. The time is a file's `ctime`, which `cp -p` and `tar` cannot set back, and it is read after the contents.
A removed file shows in its folder's time. A replaced link or a moved folder on the way to the model shows in its own.
In Hugging Face's cache the engine downloads as it starts, so there a blob counts as edited only if it is newer than its link.

**A wrong guess.** vLLM's front end reads the image processor's files before `instance_id` is last set, so a second check was written for those. It was needless: a medium's key already covers its processed tensors.

**What is left.**

- LMCache with `trust_engine` cannot see its engine, and goes by its own start. If it restarts after an edit and the engine does not, it is wrong. [That was mended later](trusted-engine-outlives-edit.md).
- A file server whose clock is behind hides an edit for that long after the start. One that is ahead costs a freshly copied model its sharing until a restart.
- In Hugging Face's cache, a branch that moves to a commit that was already there is not seen. Its weights would be others too, which only `revision` names.

**Tests.** `tests/python/test_adapter_files.py` has eight kinds of edit. `tests/engines/test_{sglang,vllm,lmcache}_namespaces.py` edit a file between an engine's configuration and its adapter.
