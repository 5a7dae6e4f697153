# In a surge, links carried restores that did not end

**How it showed.** At three times the links' capacity, with sixteen clients, whole restores got 44 to 74% of them, and under 15% on busy cores. The tests ask for 80%.

**Found by** the outside review of 3cd7f4d, when the shares were 4 to 42%.

**Cause.** A trace of every turn at the nodes showed three, and mending any one alone did little.

1. A restore's first requests run out of patience together, and turns go to those who are about to. So some were served and others refused, and the restore read
   its leading chunks and could not end.
2. Requests that waited in a node's line kept their client's turns and bookings. A restore that was under way in the same client then got a range now and then,
   and the node filled the gaps with ever more restores.
3. A node let a restore begin at 55% of its timeout, though it would have only a share of the link.

**Fix.** If one first request is served, the refused ones ask again. A restore that waits to be let in gives its turns back after 100 ms. And once a line has stood
for a timeout, a restore must have time to end on one turn, or have waited under a quarter of its timeout (`node/shell/patience.h`).

| Sixteen clients, two nodes; one run each, four pools on four cores | Whole restores' share |
|---|--:|
| Only 2 mended | 34% |
| 1 and 3 | 76% |
| 1 and 2 | 87% |
| All three | 97% |

With cores to spare, the old and the new code side by side got 44 and 99% on two nodes, and 53 and 100% on one. With the cores saturated they got 6 to 8% and 52 to 71%,
so a shortage of processor time still wastes some of the link. Serving restores that have begun before all others did not help, and was dropped.

**Tried earlier, and undone.** Each was run once or twice in each shape, with sixteen clients, on a busy machine.

| Change to the client | One node | Two nodes |
|---|---|---|
| A range that is turned away asks again, if another has been let in | 51, 68% | 65, 81% |
| That, and a restore leaves its wait out of its own pace | 59, 62% | 82, 85% |
| Both, and it asks a late node for four ranges at once | 60, 80% | 72, 77% |

**Tests.** `tests/bugs/surge_wasted.py`, also with `16 1`, and the goodput check of `test_three_times_the_capacity_wastes_little_of_it[restores]`. Each cause has a test
that does not depend on timing, in `tests/unit/client/restore_call_test.cc` and `tests/unit/node/patience_test.cc`.

**Cost.** While a node's line never empties, a long restore is turned away sooner. Waiting restores whose turns were given back can have their first bytes arrive
together, and those bytes do not count towards the client's measure of its link.
