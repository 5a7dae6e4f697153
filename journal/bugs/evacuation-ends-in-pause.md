# A readable drive was given up because time had passed

**How it showed.** A drive that took no writes was being emptied. etcd, or the one node with room, was paused for 26 s. 134 to 136 of 150 single copies were lost.

**Found by** a tester of [an earlier fix](evacuation-ends-in-outage.md).

**Cause.** 22 s without progress stood for "the pool has no place for these". The earlier fix excused the outages that a node can see, and it cannot see all of them.

**Fix.** There is no timer. Such a drive is given up when it is empty, or when its reads fail (R7). Giving it up was also what let the node go on from memory.
So a drive that is being emptied is now out of service at once: nothing waits for it, its free space is no room, and nothing is evicted from it to make any.
Removes and Clears bind it as they bind a failed drive, through etcd. It [answers their FREEs](hung-drive-blocks-frees.md) although it cannot erase.

**Options that lost.** More excuses would leave the next gap. A leader's word that no node can take a replica is true only for the moment, and the replica is still of use where it is.

**Tests.** `tests/bugs/evacuation_ends_in_pause.py`, with and without `heir`. `ADriveThatCanBeReadIsGivenUpOnlyOnceItIsEmpty` has the long rebuild.
`test_a_node_whose_writes_fail_goes_on_from_memory` waited for the loss. It now demands that new Puts succeed and that nothing on the drive misses.

**Cost.** If no node can take the replicas, the gate lets no other rack restart until an operator adds a node or restarts this one.
