# A lost era that is forgotten ranks lowest, and looks newly lost

**How it showed.** In a unit test, 2,045 eras after a loss had been given back, its version ranked below the backup's, and the record no longer accounted for it.
That lasted for two eras. In a pool, a Remove or a Clear that had been given back would meanwhile cover no older object, and an inventory would begin a hold though etcd was intact.

**Found by** reading the code, in a check by somebody who did not write it.

**Cause.** Only the record's own eras raised the floor when they were forgotten. A lost one has greater numbers than those that follow it, so it was neither listed nor under the floor.

**Fix.** Every era that is forgotten raises the floor.

**Test.** `GiveBackTest.ALostEraThatIsForgottenKeepsItsOrderAndRaisesNoAlarm`.
