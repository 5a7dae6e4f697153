# A seed did not always replay exactly

**How it showed.** Seed 92 went three ways in 16 runs. They parted as a node was killed.

**Found by** the simulator's check of replays.

**Cause.** The simulator destroys a dead process's transfers in the order of a hash table, and that drew random numbers.

**Fix.** The dice are put back afterwards, and a process that is being destroyed posts no event. The product is unchanged.

**Test.** The replay of 100 seeds in `tests/sim/run`.

**Cost.** Nothing that is known.
