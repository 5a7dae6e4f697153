# A restored shorter age freed held objects

**Found by** a tester of [the fix for a repeated raise](repeated-raise-frees-objects.md), as a lead, and then shown in the simulator.

**How it showed.** etcd lost the raise of an age from 10 s to an hour. The one node that knew of it started last, and by then the tenant's objects had been freed.

**Cause.** Half of the nodes were enough for the backup's age to free objects, though a hold hid them anyway.

**Fix.** Under a hold, no held object is freed for its age, and no age is raised, until every listed node has been checked.

**Cost.** Under a hold, a silent node delays both until it is retired or has been silent for an hour. A release ends that too.

**What remains.** If no node knows of the raise, the backup's age frees the objects.

**Test.** `Restore.NorDoesTheRestoredAgeWhileTheOnlyWitnessOfItsRaiseIsLate`, which catches the mutant `restored_age_frees`.

The simulator's seed 366 of `--restored` then failed for a reason of its own. An age was set after the backup, every node lost its notebook in a power cut, and the run released the hold
without repeating that call. It now forgets such an age, as it does lost Removes, but only if no node has shown a notebook that has it.
