# A near probe denied the copy of a key that was put again

A tester of near copies found it. 20 s after a Remove and a Put, the probe found none of eight keys, and a restore read all from near copies.

**Cause.** Two objects of one key shared a mark on the board, which went with the first.

**Fix.** Each slot has a mark of its own.

**Test.** `KeeperTest.AKeyKeepsItsMarkUntilItsLastObjectGoes`.
