# A metadata server that missed a rack's stop repaired it

**How it showed.** A tester of the operator's tools cut one metadata server off for 9 s, as a rack got SIGTERM. A full pool lost 7% of its objects.

**The cause.** A node says that it will be back only in its last heartbeats. The other servers passed that on, but a server believed it only of a node that it had never heard. So this one gave the rack up after 13.5 s.

**The fix.** The report names the incarnation that said so. A server believes it once, of an absent node whose last heartbeat here was from that same incarnation.

**The test.** `tests/bugs/stop_unheard.py`.

**The cost.** One more field in that advice.
