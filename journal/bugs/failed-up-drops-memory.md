# A failed `kvtarn up` cost the nodes their memory

**How it showed.** Ctrl-C ended an `up` whose nodes had loaded their images. After the next `up`, 40 of 40 objects were gone.

**Found by** a later tester of the operator's tools.

**Cause.** The launcher killed all that it had started.

**Fix.** It stops the nodes of a pool that has served with SIGTERM, and waits for them. `restart` and `add` share that code.

**Test.** `tests/bugs/failed_up_drops_memory.py`.

**Cost.** A failed command takes as long as the nodes need to stop, which is two minutes at most.
