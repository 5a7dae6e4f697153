# What the engines' tester found misleading, or had no time for

| Lead | Verdict |
|---|---|
| `--prefix-cache-retention-interval` stops vLLM 0.36 with recurrent layers | vLLM's own refusal. The guide now advises it only for 0.32. |
| LMCache's guide lacks two flags | [Fixed](bugs/lmcache-guide-cannot-start.md). |
| No counter shows whether packing works | [Fixed](bugs/cpu-state-stays-raw.md). |
| A model that LMCache's adapter refuses counts as "unavailable" | [Fixed](bugs/first-download-shares-nothing.md): it is `unshared`. |
| "unavailable" among saves, loads for each rank, and counters that wait for a step | No bug. Now documented. |
| `--tokenizer` with the same files in another folder separates servers | Left, and costs only hits. A tokenizer's folder that has fewer files may be another tokenizer. Two servers that both give the flag do share, and `diff` names the files. |
| `HF_HUB_OFFLINE` separates servers | Left, and costs only hits. vLLM then names the model by its folder and has no revision, which `diff` shows. |
| `SGLANG_CPU_OMP_THREADS_BIND` separates servers | [Fixed](bugs/sglang-harmless-separates.md). |
| In an outage, one request a second waits | [Fixed](bugs/loads-wait-for-silent-nodes.md). |
| In SGLang, short prompts wait behind slow loads | [Fixed](bugs/sglang-short-prompts-wait.md). |
| A sure trigger for the deadlock, and other models | [Done](bugs/failed-loads-deadlock.md). |
| Offloading's defaults on a GPU, and stale numbers of window blocks on 0.32 | Not run. |
| Xet gives two warm caches different namespaces | True, and [fixed](bugs/first-download-shares-nothing.md). |
| A new log in the model's folder during start-up ends sharing | A limit. A folder's time is the only trace of a removed file, and does not say which entry changed. It is now documented and counted. |
| A worker's client is built at the first step | [Fixed earlier](bugs/first-request-needs-token-file.md). |
| A pipeline that speculates on 0.32 | A hang, now [refused](bugs/speculating-pipeline-never-saves.md). |
| Files three folders deep are not hashed | Left, and documented with what `revision` must name. No model is known to read one, and training logs that are still being written lie there. |

## Harmless settings

`tests/engines/test_{vllm,sglang}_harmless.py` change each harmless flag, and compare the facts. They pass over a flag whose other values the engine refuses by themselves on a CPU: about 40 of SGLang's 223, and 45 of vLLM's 138.
Harmless variables, and fields that have no flag, are not changed.
