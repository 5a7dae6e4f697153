# Two nodes of one server could leave their link idle

**How it showed.** On a simulated clock, two nodes with honest readers of one tenant took 34 turns in 500 ms, where there was room for 256.

**Found by** a tester of the fixes for tenants.

**Cause.** A node told the others when the head of its line was due. Since [turns are shared by token](turn-starve-owner-busy.md),
another may go first, and it is that one's time that the node compares with theirs. So each node gave way to the other.

**Fix.** A node compares the head of its line with the heads of the others' lines. Whose turn it then is within the node is its own affair.

The first fix had a node give the due time of whoever goes first, and the same tester found that this starves a restore. A late restore that
was first on its node gave way to another node, and held up the earliest behind it: 1 GB took 5.3 s on a simulated clock, against 1.4 s.

**Test.** `TwoNodesOfOneServerDoNotGiveWayToEachOther` and `TheEarliestRestoreOfAServerHasAQuarterOfItsLinkWhoeverElseWaits`, in `tests/unit/peer/link_queue_test.cc`.

**Cost.** Nothing that is known.
