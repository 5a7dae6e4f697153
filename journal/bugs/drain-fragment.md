# A piece of a lost object kept a drain from ending

**How it showed.** The outside review of 3cd7f4d lost two nodes, and later drained a third. The drain never ended, and the idle pool copied 28 MiB/s.

**The cause.** A leader turned down every copy for an object with too few pieces, lest a repair revive it. The drain then asked again.

**The fix** came with [keeping fragments for their nodes' return](../operators.md): a piece that a fragment lists may move. Nothing more was needed.

**The test.** `tests/bugs/drain_fragment.py`, in which the drain ends and the pool then copies nothing.

**The cost.** None.
