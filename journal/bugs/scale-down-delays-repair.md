# After a large scale-down, a death was repaired minutes late

**Still open. Found by** a tester of the core, by reading, and shown by a review of the records.

**How it showed.** Five of eight nodes were drained and stopped, and a sixth was killed. When another was killed 25 s later, 7 of 20 objects were lost. With the drained nodes left running, none was.

**Cause.** A leader that hears under half of the nodes doubts its own hearing, and lets the grace period run ten times as slowly. `Fleet` counts drained and stopped nodes among those that it should hear.

No fix has been tried. **Test.** `tests/bugs/scale_down_delays_repair.py` is expected to fail.
