# `kvtarn add` returned before the server had joined

**How it showed.** `test_a_new_node_takes_its_share_without_being_flooded` now and then did not find its new node in a healthy status.

**Found by** CI.

**Cause.** The command waited only for the port to listen.

**Fix.** It waits until the pool lists the server as up.

**Test.** That test. It fails without the fix only if the node is slow to start.

**Cost.** Nothing that is known.
