# Retiring a node that was gone emptied the one that had its address

**How it showed.** The outside review of 3cd7f4d replaced a node by one with a new name and the same address, and retired the old one. The new one was drained.

**The cause.** The order went to an address, and nobody compared the name.

**The fix.** The order names its node, and any other ignores it. Since a node of 0.2.0 would not, the command also asks for the name before each order. If that differs, it fails and suggests `retire --dead`.

**The test.** `tests/bugs/drain_wrong_node.py`.

**The cost.** One more field in the order, and two requests in place of one.
