# A drain said that it had too few nodes, when one was only late

**Found by** a tester, as a lead. The only other node was paused for over 13.5 s. The command exited with 3 four seconds later, with most of its `--timeout` unused.

**Cause.** Leaders do not count a node that they have given up, and the command took their answer as final.

**Fix.** While objects need the draining node and another is down, it waits out `--timeout`. It then names those that are down.

**Test.** `test_a_drain_that_needs_a_node_waits_for_one_that_is_late`.
