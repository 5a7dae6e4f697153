# A drained node with a failed SSD made the next restart evict a full pool

**How it showed.** Such a node was drained and stopped. A rack was restarting, with the gate's leave, when it was given up. A fifth of the pool was evicted, with no Put.

**Found by** a tester of the operator's tools. [The fix for half-drained nodes](half-drained-counts-as-empty.md) caused it.

**Cause.** That fix never called a node with a failed drive empty, since the drive may bring removed objects back. But the index counts on nothing there, so its going is no loss, and should end no wait.

**Fix.** The two facts are kept apart. The wait for restarts goes by `emptied`, and Removes by `keeps_nothing()`.

**Test.** `tests/bugs/drained_bad_ssd_ends_wait.py`.

**Cost.** One field in what metadata servers tell each other of a node.
