# Damage on one node's SSD evicted whole objects

**How it showed.** With one node's SSD overwritten, 24 to 56 of 1,500 objects were evicted with all their copies, from SSDs that were 1% full.

**Found by** a tester of the clients and the data path.

**Cause.** A promoted replica keeps a spare on SSD. Once that spare was found damaged, and until it was freed, the node proposed the sound
replica neither as a spare nor for demotion. The leader had unlisted the spare by then, and took that for an eviction of the object.

**Fix.** A replica whose counterpart in the other tier is damaged is not proposed until that has been freed.

**Test.** `tests/bugs/rot_evicts_object.py`, and `AReplicaWhoseSpareIsDamagedIsProposedOnlyOnceItCanBeDemotedAgain`.

**Cost.** Nothing that is known.
