# Crowds were slow once fan-out copies had spent their loan

**How it showed.** Crowds took turns with Puts. The fourth took 3.2 to 5.0 s, in place of 1.1 to 1.7 s.

**Found by** a tester of the nodes' fixes. [An earlier fix](fan-out-evicts-beside-room.md) caused it.

**Cause.** Puts filled the memory that the loan had emptied, so each crowd borrowed it again. With the loan spent, copies had only the headroom, for hours.

**Fix.** The node keeps free what copies owe beyond half of the memory, as far as its drives have room. That part grows only by memory which copies have just left, so nothing has to go for it.

**The first attempt** kept free what copies owe beyond half of the memory, as far as the drives had room. That cured it. But a tester of the fix found that
when a Clear gave full drives room, 2 MiB of Puts evicted about 70 of 240 objects (`tests/bugs/kept_room_evicts.py`). A loss is worse than a slow crowd, so it was undone.
It also let a full node make way for a copy whatever was owed. Readers then evicted after a Clear (`tests/bugs/crowd_after_clear_evicts.py`), so that was undone too.

**The second** let it grow by any free memory. But eviction runs a little ahead, so that fed itself: 2 MiB of Puts evicted 16 objects. They now evict one.

**Cost.** While copies owe that much, Puts have up to half of the memory less. The loan has moved at least as much to SSD.

**Test.** `tests/bugs/spent_loan_fails_crowd.py`, which counts bytes, not time. A node fetched 36 MiB for a late crowd, and 9 for an early one.
