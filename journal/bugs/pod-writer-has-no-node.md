# A writer in a pod kept no piece on its own server

Placement gives one piece to [the writer's node](../even-fill.md), which the leader found by the address that the claim came from. A pod has another address than its server's node,
so all of its pieces usually crossed the link.

Lookups already named their machine, for the same reason. Claims now do too. `tests/bugs/one pod_has_no_node` checks that the node takes a piece of each of 20 Puts.
