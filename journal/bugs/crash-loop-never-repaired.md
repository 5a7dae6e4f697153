# A node that died in every start was never repaired

A node crashed again and again between its first heartbeat and its inventory. Nothing was repaired, and the next death lost 83 to 87 of 300 objects. A tester of the fixes that followed 0.4.0 found it.

**Cause.** Any heartbeat ended the node's silence. Its old replicas were hidden, but counted until an inventory was whole.

**Fix.** Its grace period runs from when it was last attached. After that its hidden replicas are made again. If it has died in a start, a full pool evicts for that too. They stay listed, so a key that needs them cannot be put until the node starts or stays down. See [the design](../recovery-on-slow-links.md).

**Test.** `tests/bugs/crash_loop_never_repaired.py`, and the two tests of starts in `RecoveryTest`.

**Cost.** A node that takes over 13.5 s to return from a crash is repaired needlessly, even if it is heard meanwhile. That uses only free room.
