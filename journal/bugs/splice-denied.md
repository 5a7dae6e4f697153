# A node that could not send payload took Puts, and was not repaired

Where `splice` was forbidden, Puts were stored and could not be restored. A tester found it. Later the pool named such a node, but still relied on it.

**Cause.** The node copied its bytes only if `vmsplice` was refused. Placement and repair did not look at whether a node was stuck.

**Fix.** It also copies if `splice` is refused. A node that is stuck for another reason gets no Puts after 3 s, and is repaired after 12 s, unless half of the nodes are stuck. See [the design](../recovery-on-slow-links.md).

**Test.** `tests/bugs/stuck_node_not_repaired.py`, `jumbo_frames_lost.py splice`, and `RecoveryTest.AStuckNodeGetsNoPutsAndIsRepaired`. The case `splice` used to expect a stuck node. The case `error` now has those checks.

**Cost.** A Put that needs the stuck node is refused. A full pool evicts nothing for this repair, so there the node must still be stopped.
