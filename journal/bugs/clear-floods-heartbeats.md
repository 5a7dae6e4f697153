# One Clear made sound nodes absent

After a Clear of 80,000 replicas a node behind 5 Mbit/s, nodes were called absent over 30 times, and other namespaces could not be read. Busy cores did the same with no slow link (`clear_swamps_node`). Testers found both in 9484a8c.

**Cause.** Every FREE was sent at once, and again each 500 ms. A replica on SSD was as a rule confirmed only in answer to a repeat.

**Fix.** FREEs have a window, and are repeated only if they seem lost. A node confirms a replica on SSD by itself, once it is erased. See [the design](../recovery-on-slow-links.md).

**Test.** `tests/bugs/clear_floods_heartbeats.py`, `clear_swamps_node.py`, and `FreeWindowsTest`.

**Cost.** By calculation, a Clear frees at most about 20,000 replicas a second on one node's SSDs.
