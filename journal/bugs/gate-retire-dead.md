# The restart gate said yes too early

**How it showed.** After `retire --dead`, with 125 objects unrepaired, the next restart lost 74 of 200. It also said yes while clients could
not reach another node, and for 1.5 s after a node had failed.

**Found by** the outside review of 3cd7f4d.

**Cause.** It looked for absent holders only among the nodes that `status` lists, ignored clients' reports, and believed an old heartbeat.

**Fix.** It counts retired nodes and those reports, wants a fresh heartbeat, and asks the nodes themselves. [operators.md](../operators.md) has
the design.

**Test.** `tests/bugs/gate_retire_dead.py`, `gate_cut_off.py`, and `test_the_gate_says_no_from_the_moment_that_another_node_is_paused`.

**Cost.** Whoever asks the gate must be able to reach the nodes.
