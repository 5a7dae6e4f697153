# A trial waited behind its examiner's hung write

**Found by** the simulator, at seed 697. One of two nodes that could move payload only between themselves was named after 45 s.

**Cause.** An examiner's write to a stuck node hangs, and its next trial queued behind that. The node took the wait for its own lag, and slowed its trials.

**Fix.** An examiner takes no order for a node to which it is still writing (6efff30c). That node asks again.

**Test.** The simulator's check that stuck nodes are named in time.
