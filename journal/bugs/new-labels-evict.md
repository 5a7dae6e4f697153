# New rack labels evicted objects from an idle pool

**How it showed.** Ten full nodes were restarted with labels for five racks. Up to 35 of 220 objects went, with no Put.

**Found by** a tester of the operator's tools.

**Cause.** A move to another rack counted as a repair, which may evict in a full pool.

**Fix.** It goes only to a node with room, as the guide says, unless its piece is on a node that drains.

**Cost.** In a pool that stays full, an exposed object stays exposed until it is evicted or room is added. `status` says so.

**Test.** `tests/bugs/new_labels_evict.py`.
