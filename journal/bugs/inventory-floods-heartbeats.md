# A node drowned its heartbeats in repeats of its inventory

A node restarted behind 5 Mbit/s. After 60 s it had attached to no shard, and had been called absent over 50 times. A tester of repair and recovery found it in 9484a8c.

**Cause.** Every shard asked again each 300 ms, and the node answered each time. Its heartbeats waited behind the pages, and each absence ended the inventories.

**Fix.** A page is sent again only when a later heartbeat has been heard, which shows that it was lost. See [the design](../recovery-on-slow-links.md).

**Test.** `tests/bugs/inventory_floods_heartbeats.py`, and `PagePacerTest.APageIsRepeatedOnlyOnceALaterHeartbeatHasBeenHeard`.

**Cost.** A lost page may be repeated 300 ms later than before.
