# A writer in a pod kept no piece on its own server

Placement gives one piece to [the writer's node](../even-fill.md), which the leader found by the address that the claim came from. A pod has another address than its server's node,
so all of its pieces usually crossed the link.

Lookups already named their machine, for the same reason. Claims now do too. `tests/bugs/pod_writer_has_no_node.py` checks that the node takes a piece of each of 20 Puts.

Its predecessor once counted 19, and was deleted. That did not repeat in 12 runs on overloaded cores. A Put rightly leaves a node that is late, so the script now counts such moves. That this was the cause is an inference.
