# A writer that avoided the empty nodes evicted from the full ones

The fault suite had once lost 202 keys so, and the manual was changed to allow it. A tester of the clients then showed it at will: after 0.1 s of reset connections to five empty nodes,
one writer evicted 22 to 40 of about 94 objects from a pool that was half empty.

**Cause.** A writer avoids a node that has failed it for 1.5 s. The leader refused such a Put only if other nodes each had room for *all* of the full one, which nodes of one size never have.

**Fix.** It is refused whenever it may evict, and would have been sent to nodes with room had it avoided none. The writer then tries those again, as it already did. The same run evicts nothing, and stores every Put.

**Cost.** A writer that really is cut off from all the nodes with room is refused, where it used to evict. A node that merely counts as full still takes its Put.

**Test.** `Causes.AWriterThatTheNodesWithRoomHaveFailedEvictsNothing`.
