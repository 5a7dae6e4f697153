# New rack labels evicted objects from an idle pool

**How it showed.** Ten full nodes were restarted with labels for five racks. Up to 35 of 220 objects went, with no Put.

**Found by** a tester of the operator's tools.

**Cause.** A move to another rack counted as a repair, which may evict in a full pool.

**Fix.** It evicts on a node only as much as Puts have since the labels last changed.
A first fix let it evict nothing. The simulator showed that a busy, full pool then keeps exposed objects for ever.

**Cost.** In a full, idle pool, an object stays exposed until Puts come or room is added. `status` says so.

**Test.** `tests/bugs/new_labels_evict.py`.
