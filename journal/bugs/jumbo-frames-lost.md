# The gate said yes beside a node that could not move payload

**How it showed.** One node's switch port fell back to an MTU of 1,500. The gate let another node stop, and saved prompts could not be restored.

**The cause.** Heartbeats and the gate's questions fit in small packets, and use none of the system calls that payload does.

**The fix** (`node/trials/trials.h`). Another node reads a sample from each node and writes it back. The gate needs a pass that is newer than its question.
[The design](../trials.md) has the options.

**The test.** `tests/bugs/jumbo_frames_lost.py`, for the port, for loss in one direction, and for a `splice` that is forbidden or hangs.
