# With `trust_engine`, an engine that had read an undone edit shared its state

**Found by** reading, and [left open](trusted-engine-outlives-edit.md). A model's file is edited, the engine starts, and the edit is undone. The files have their trusted digest again, and the engine has the edited model.
It needed no restart of LMCache, if no request came between the edit and its undoing.

**Cause.** The operator vouched for contents, and contents can come back.

| Option | Why not, or why |
|---|---|
| Doubt an engine that is older than LMCache's server | Only vLLM shows that, by a heartbeat before it registers. An engine that is still loading its weights shows nothing. |
| Put each file's `ctime` in the digest | Every machine's copy would need an entry of its own. |
| **Vouch for a digest at a time** | Shipped. An entry is `DIGEST@TIME`, and holds while nothing on the way to those files has changed since. That is the check which engines make as they start. |

The adapter no longer remembers what it first saw. It logged only the first model's digest, and now logs each model's entry.
A branch in Hugging Face's cache that goes back to an older snapshot is such an undoing too, and now counts as a change in every engine.

A fresh copy and an undone edit look the same to LMCache's server, so no check can share the one and not the other. What remains is the operator's word, and the file server's clock.

**Tests.** `test_without_a_guard_an_engine_that_read_an_undone_change_shares_nothing` in `tests/engines/test_lmcache_namespaces.py`, and `test_a_branch_may_not_go_back_to_an_older_snapshot_as_a_server_starts` in `tests/python/test_adapter_files.py`.

**Cost.** A pod that copies its model at each start needs a later entry each time, and so may one whose folders above the model are made anew. Each batch of unsealed keys reads the files' status twice, where it did once.
