# With `trust_engine`, a restart of LMCache gave old state the edited files' name

**Found by** reading, and [left open](edit-while-starting.md) since nothing tells LMCache's server when its engine read its files.

**Cause.** The adapter took whatever files it first saw for the engine's.

| Option | Why not, or why |
|---|---|
| Ask when the engine started | It registers under a random number, and may be in another container. |
| Trust only files from before the machine's boot | A model that is downloaded later would never share. |
| Remember each revision's files in the pool | The pool evicts, and is cleared. It also needs a call before the first lookup, and parts machines that rightly have different files. |
| **Remember them in the setting** | Shipped. `trust_engine` lists the digests of the files that the operator vouches for, so an edit ends the sharing whoever restarts. |

The keys now hold the digest, so what earlier adapters stored is not read. It is still the operator's word: listing a digest of files that the engine has not read is wrong, and so is
undoing an edit that the engine has read, and then restarting only LMCache.

**Test.** `test_without_a_guard_an_engine_from_before_an_edit_shares_nothing_through_a_newer_server`, which was expected to fail.

**Cost.** `"trust_engine": true` now shares nothing, and logs the digest to list. Those servers start cold.
