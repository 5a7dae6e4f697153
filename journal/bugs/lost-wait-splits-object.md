# A node that 0.6.0 had run for a moment made the next rebuild free whole objects

**Found by** a tester of the operator's tools. One node was started with the program of 0.6.0, was turned away, and came back. When the metadata servers next restarted together, 20 to 70 of 200 objects were lost. No release had this bug.

**Cause.** [A Put's wait](age-counts-from-claim.md) is a field that 0.6.0 drops when it saves its memory again. A rebuild compared whole objects, so a stripped piece that was offered first made the sound ones look foreign.

**Fix.** The wait is no part of what makes two objects the same (`Object::IsSameAs`). The record keeps the greater.

**Test.** `RecoveryTest.AReplicaThatHasLostItsWaitIsNoOtherObjectInARebuild`.
