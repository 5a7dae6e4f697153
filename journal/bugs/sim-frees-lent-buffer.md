# The simulator freed a drive's lent buffer with its node

**How it showed.** Seed 574 failed with "gave other bytes": a reader landed 26 bytes that a node had lent just before it was killed.

**Found by** the simulator's 6,000 fixed seeds, after a change to the windows had altered their runs.

**Cause.** The simulator's, and not the product's. A real kernel keeps lent pages when their process dies. The simulator did so for a node's memory, but its drive's buffers went back to the heap.

**Fix.** A simulated drive keeps a buffer that was exposed, or whose node has died. One that is let go too early while the node lives is still freed.

**Test.** Seed 574, in `tests/sim/failed-seeds`.
