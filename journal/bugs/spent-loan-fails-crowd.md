# Crowds were slow once fan-out copies had spent their loan

**How it showed.** Crowds took turns with Puts. The fourth took 3.2 to 5.0 s, in place of 1.1 to 1.7 s.

**Found by** a tester of the nodes' fixes. [An earlier fix](fan-out-evicts-beside-room.md) caused it.

**Cause.** Puts filled the memory that the loan had emptied, so each crowd borrowed it again. With the loan spent, copies had only the headroom, for hours.

**Still open. The attempt that failed** kept free what copies owe beyond half of the memory, as far as the drives had room. That cured it. But a tester of the fix found that
when a Clear gave full drives room, 2 MiB of Puts evicted about 70 of 240 objects (`tests/bugs/kept_room_evicts.py`). A loss is worse than a slow crowd, so it was undone.
The next try should never let the kept room grow beyond what is free. It also let a full node make way for a copy whatever was owed. Readers then evicted after a Clear (`tests/bugs/crowd_after_clear_evicts.py`), so that was undone too.

**Test.** `tests/bugs/spent_loan_fails_crowd.py`, which counts bytes, not time. A node fetched 36 MiB for a late crowd, and 9 for an early one.
