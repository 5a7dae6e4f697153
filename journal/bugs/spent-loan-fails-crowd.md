# Crowds were slow once fan-out copies had spent their loan

**How it showed.** Crowds took turns with Puts. The fourth took 3.2 to 5.0 s, in place of 1.1 to 1.7 s.

**Found by** a tester of the nodes' fixes. [An earlier fix](fan-out-evicts-beside-room.md) caused it.

**Cause.** Puts filled the memory that the loan had emptied, so each crowd borrowed it again. With the loan spent, copies had only the headroom, for hours.

**Fix.** The node keeps free what copies owe beyond half of its memory. That and the rest of the loan always make up their room.
A node that has no room at all makes way for a copy whatever is owed.

**Cost.** Until the loan is paid back, up to half of the memory holds only copies. Puts then meet the budget as if no crowd had come.

**Test.** `tests/bugs/spent_loan_fails_crowd.py`, which counts bytes, not time. Without the fix, a node fetched 36 MiB for a late crowd, and 9 for an early one.
`BesideRoom.PutsThatTakeTurnsWithCrowdsStillMeetTheBudget` expected the loan to grow to its limit, which was this bug. It now expects it to stop growing.
