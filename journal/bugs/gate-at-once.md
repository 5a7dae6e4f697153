# The gate said yes just after another node had failed

**How it showed.** A tester of the promises asked `--may-restart` within 1.5 s of killing or pausing a node, at 3cd7f4d, and got a yes. [Asking the nodes themselves](../operators.md)
had since cured those two cases. A test for them showed a third: a node that had just lost the metadata servers, and still answered the command.

**The cause.** The gate said yes unless it knew of something wrong, and a metadata server knows of a missed heartbeat only half a second later.

**The fix** (`launch/restart_gate.h`). A yes needs evidence that is newer than the question. Every metadata server must have had a new heartbeat of every other node. If waiting for
a silent node of the same rack has made the others' answers over a second old, they are asked again. `kvtarn roll` now asks in the same way.

**The test.** `tests/bugs/gate_at_once.py`.

**The cost.** A yes takes about a heartbeat, 250 ms, longer, and asks each metadata server for its status about five times and not once. A no from the first survey costs what it did.
