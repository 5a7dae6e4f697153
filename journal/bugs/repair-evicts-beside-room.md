# Repairs into one small node evicted most of a pool that had room

**How it showed.** A node was restarted without its drive. In a pool of two nodes, or of five racks, 337 of 400 objects were lost within 15 s, with
no Put, and the other SSDs 16% full.

**Found by** a tester of the clients and the data path.

**Cause.** A leader preferred a node with room, but another rack still more, and took a full node if there was no other. Each piece that arrived
there pushed out an earlier one, and that eviction took the whole object.

**Two wishes that cannot both hold.** Repairs should not evict while the pool has room, and no object should stay short for ever. Take two nodes, of
16 MiB and 512 MiB, with 100 MiB of objects, and nobody writing. Only 16 MiB can have a second copy, so the rest is either evicted or short. Short is
better: such an object is lost if a second node fails, and an evicted one is lost for certain. The same goes for racks and exposed objects.

Waiting alone would be wrong under Puts, though. They evict only on the small node, where the waiting objects have no piece, so those would stay for ever.

**Fix.** The pool has room for an object if half of its nodes have, and each of its holders has room for an eighth of the full node. Without that margin, the gaps
in a full pool passed for room (seed 4653 of the simulator). Then:

1. A lost piece goes to a node with room, in a shared rack if need be. The object outlives any node again.
2. Otherwise it waits, and `kvtarn status` says so. So does a drain, and a move to another rack.
3. Repairs may evict from a node as many bytes as Puts have. Such a node already bounds what the pool can hold. Each metadata server counts its own
   Puts, and forgets them when it or the node restarts, or the node is half empty.

So under Puts the waiting ends: either they go to the full node, or they fill the others until the pool has no room. It lasts only while nothing at all is evicted.

A node's heartbeats tell of its room late, and every metadata server is filling it. So between heartbeats each orders only its share.
At first that forgot repairs after two heartbeats, and left no margin for demotions that run ahead. On a busy machine, 4 of 240 objects were lost.

**Tests.** `tests/bugs/dead_drive_empties_pool.py`, with `pulled` and `racks pulled`, loses 0 of 400. `tests/bugs/repair_evicts_beside_room.py` gives a node
a smaller SSD, and also checks that nothing stays short or exposed under Puts. The simulator still demands that every object is mended after its faults, but
puts new objects for as long as a server says that repairs wait for room. That is weaker than before, as a reviewer showed: it missed [repairs that waited needlessly](repair-stops-short.md).

**Cost.** A lopsided pool stays unhealthy until it is given space or Puts, and while objects are short the restart gate says no. A drain can wait so too, as with six equal nodes in three racks, 60% full, while nobody writes. Repairs slow down as they
come near to filling a node. The messages are unchanged.
