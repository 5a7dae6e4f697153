# Two stuck nodes passed each other's trials

**Found by** a tester of the clients.

**How it showed.** Two of eight nodes lay behind a switch that lost large packets. The pool was healthy, with a third of its objects unreadable.

**Cause.** Each failure moved on to another examiner, and one pass cleared all failures.

**Fix.** Trials go round a panel, and most of it must pass: see [one standing](../standing.md).

**Cost.** A node dials up to eight examinees in place of one. After a failure, the gate waits for two passes or more.

**Test.** `Standing.NodesBehindOneSwitchDoNotVouchForEachOther`, the simulator's check `named`, the case `pair-behind-one-switch` in `tests/faults/partitions.py`, and the mutant `one_examiner_vouches`.
