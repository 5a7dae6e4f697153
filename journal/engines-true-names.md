# When a request's name is checked

A request is named when it arrives. Testers showed that it could load under that name, and then run on another adapter.
The rule is in `engines/_ledger.py`: state is saved or used only if its name is still true in that step.

| Option | Verdict |
|---|---|
| Compare the adapter's files again before the step | Not built. The worker reads them later still, so the gap only narrows. |
| Discard waiting loads when the scheduler hears of a change | Not built. It misses a change within the step, and frees blocks while reports about them are in flight. |
| Restart every request at a change | Not built. Whoever pauses vLLM and keeps its cache wants running requests to go on. |
| Check after a request's first step, before vLLM reads its tokens | Chosen. It covers every source of a hit and every order of events, and wastes one step. |

LMCache's guard uses the same check for new weights. SGLang's backend sees no request, and has no such check.

**Wrong guesses.** vLLM 0.36 has no `resumed_req_ids`, and has a limit in place of `skip_reading_prefix_cache`.

**vLLM's leaking adapter.** Not saving a mixed step would leave its state in vLLM's own cache, for the next request to save. Refusing
the server would break a promise. So the kernels are masked.

**Packed weights.** Hashing them as they are packed would part a server that has reloaded its weights from one that has not. So they are read back.
