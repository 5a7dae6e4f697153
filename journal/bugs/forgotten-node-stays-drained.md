# The drain of a forgotten node could not be ended

**How it showed.** After an hour, `drain --cancel` and `retire --dead` said that there was no such node.

**Found by** the review of 0.4.0, as a lead.

**Cause.** They looked among the nodes, and the order outlives that list.

**Fix.** They look among the map's drains too.

**Cost.** None.

**Test.** `tests/bugs/forgotten_node_stays_drained.py`. It makes that state by an order, and does not wait the hour.
