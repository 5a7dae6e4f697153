# Raising a greatest age brought back what had expired

**Found by** a tester from outside. A tenant was purged with an age of 1 s, which was then raised again. 55 of 60 objects were read. With a node away meanwhile, 20 came back even after the pool had counted none.

**Cause.** Expiry was worked out from the present limit alone. The sweep is lazy, and an absent node keeps what it has.

**Fix.** The swap that raises or removes an age notes the date before which all had expired. It never falls, and notebooks give it back after a restore.

**Cost.** A removed age keeps its room in the record until a Clear covers its pattern, and lookups go on taking the lock for ages until it is forgotten.
An age cannot be raised by a server that has just started and heard no other process.

**Test.** `MaxAge.RaisingItBringsBackNothingThatHadExpired`.
