# In a full pool without SSDs, half of a crowd's restores timed out

**Found by** a tester of [the rule that reading evicts nothing](../reading-evicts-nothing.md), which caused it.

**How it showed.** Sixteen full nodes of 192 MiB had links of 20 MB/s. Sixteen readers restored two chunks of 20 MB at once, and 24 of 48 restores timed out.

**Cause.** A relay's copy may no longer evict, so a full node relays only through what it keeps free. That was at most 4 MiB up to the default memory, which is less than a piece of such a chunk.

**The first attempt** helped only with smaller pieces: a node kept a 64th of its memory free, up to 40 MiB. To let a relay evict two pieces' worth lost, since it would have brought back an exception that the simulator can no longer tell from the bug.

It was a 32nd at first. That is all that the leaders leave out of a node's room, so no margin was left, and `nine_tenths_still_evicts` once lost 9 objects. That is the likely cause, and not a proved one.

A second tester reran the case with a 32nd: 39 and 37 of 48 restores timed out, and 18 of 48 with nodes of 448 MiB. At 192 MiB the room is 6 MiB, which all copies share, and the prompt has eight pieces of 5 MB. Nodes of 1 GiB
or more were not run.

**Fix.** In a pool that has filled, [copies may evict](../room-for-copies.md) for a third of a node. The larger headroom has gone.

**Cost.** The case's crowd evicts 30 to 40% of its pool, since a piece is a thirteenth of a node there.

**Tests.** `tests/bugs/full_pool_fails_crowd.py`, `Causes.CrowdsEvictOnlyUntilThePoolIsNoLongerFull`, `FullRelayTest`, and `test_a_full_node_without_ssds_relays_a_large_piece` in `tests/cluster/test_fan_out.py`.
