# A removed member of a run stayed on the nodes

**Found by** the first tests of erasure, and left open since.

**How it showed.** A key that was removed from a run stayed in memory and on the drives for as long as any other member was live. The engines' adapters store runs.

**Cause.** Nodes were not told of such a Remove, and could free only whole replicas.

**Fix.** The leader tells the run's nodes, and each [zeroes the member in its place](../erasure.md#in-its-place) once the run's leases have ended.

**Cost.** A replica on SSD is read once, and its row and the member's sectors are written again. A replica's record grows by 8 bytes. A new leader reads one bit of each record.

**Tests.** Four scenarios of `Runs` with `Erased` in their names, `test_a_removed_member_of_a_run_is_erased_and_its_neighbours_outlive_a_kill` and `removed_member_not_erased.py`.
