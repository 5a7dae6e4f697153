# A drain evicted objects beside an empty node

In a full pool of 24 nodes, one was added and another drained. That evicted 26 of 1,196 objects, and left the new node a third
full. A tester of the operator's tools found it.

**Cause.** A repair looked for room only among the few nodes of the object's group.

**Fix.** If those are all full, it goes to any node with room, and to the same one for all of a prompt.

**Test.** `tests/bugs/drain_ignores_room.py` lost no object, in two runs.

**Cost.** A prompt may come to lie on one more node. While a single node has room, every repair waits for its link, so a large
pool is short of replicas for longer. Not measured.
