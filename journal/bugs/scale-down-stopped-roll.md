# A machine that scaled down during a roll made it fail

**Found by** a check against outside sources. One node of seven departed, and the roll exited with 3 after waiting its whole `--timeout` for it.

**Cause.** The roll took the nodes that are down from its first survey alone.

**Fix.** Before each batch it leaves out those that have been drained and stopped, or forgotten.
One that departs in its own turn still stops the roll, since it looks like a release that cannot start.

**Test.** `test_it_leaves_out_a_node_that_departs_before_its_turn`.
