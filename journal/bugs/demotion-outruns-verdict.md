# A new session in the middle of a demotion freed both replicas

**How it showed.** A link failed for 7 s while a node gave up an empty drive, and 16 to 49 single copies were lost.

**Found by** the tester who checked clients' records against the promises.

**Cause.** The leader lists the copy and condemns the source in one step. A node that has missed that offers only the source in its next inventory, which was refused as condemned.

**Fix.** The tombstone of a replica that made way for another on its own node lets an inventory offer it again. Bars, Clears and younger objects still refuse it. Confirming each demotion first would have cost a round trip for each.

**Test.** `tests/bugs/demotion_outruns_verdict.py`.

**Cost.** An object that was evicted meanwhile can return, as with any node that was away.
