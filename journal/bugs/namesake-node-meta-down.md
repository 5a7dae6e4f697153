# A node with a metadata server's name could not restart while another such server was down

**How it showed.** `kvtarn status --may-restart-config` with the node's file said that metadata servers must restart one at a time.

**Found by** a tester of the fixes for the restart gate.

**Cause.** The gate knew that the question was about a node, but the check that it calls judged the name as a metadata server's too.

**Fix.** The check is told that only nodes are meant.

**Test.** `tests/bugs/namesake_node_meta_down.py`.

**Cost.** Nothing that is known.
