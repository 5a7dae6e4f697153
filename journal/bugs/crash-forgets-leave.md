# A crash of the metadata servers forgot a reserved yes

**How it showed.** Within ten seconds of a yes, a second rack got one too. The docs called it a limit.

**Found by** a reader of [the earlier fix](leave-forgotten.md).

**Cause.** Only the metadata servers' memory held a leave.

**Fix.** After a yes the gate also tells the nodes that it names. A later asker probes every node anyway, and learns of the leave from the node itself.
To say no for ten seconds after a server's start would have held up every new pool.

**Test.** `tests/bugs/crash_forgets_leave.py`.

**Cost.** One more exchange with each named node.
