# A test's attack began only by chance

`test_a_reader_that_names_every_node_as_its_own_evicts_little` failed with "the attack never began" in 8 of 20 runs on a busy machine. Found while
testing other fixes.

**Cause.** The test, and not the pool. Its lookups named the nodes in turn, so no two in a row named the same one. Copies were then planned only for objects
whose holder stood out from the others, and it saw from 6 to 44 of them, where it demands more than 8.

**Fix.** It sends the same lookups in another order, with each node twice in a row, which always counts as a crowd. Its assertions are unchanged. In 20 runs
of 20 all 168 possible copies were planned, and the victim lost nothing.

**Cost.** None.
