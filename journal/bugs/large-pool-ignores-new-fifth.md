# In a pool of over 32 nodes, a fifth with room did not stop evictions

A tester of the core filled 48 nodes and added empty ones, until 21.5% of the capacity was not full. 600 Puts then evicted 181 to 275 objects, while no new node was over 27% used.

**Cause.** The fifth was judged on the 32 candidates of the Put's group. In a larger pool that is a sample, and often fell short.

**Fix.** `Placement::ShareWithRoom` is of the whole pool, and is reckoned once for each version of the fleet.

**Cost.** A group whose candidates include under five nodes with room has its objects cut into fewer pieces, until those nodes are full.

**Test.** `RoomTest.AFifthOfALargePoolTakesEveryPut`. `RoomTest.LessThanAFifthOfALargePoolIsNotFlooded` holds the other side.
