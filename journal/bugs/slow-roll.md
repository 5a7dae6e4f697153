# A slow rolling restart cost a full pool nearly half of its objects

**How it showed.** With each rack away for 23 s, 43 to 48% were lost.

**Found by** the outside review of 3cd7f4d.

**Cause.** Each rack was repaired while it was away, which evicted others, and the duplicates stayed when it returned.

**Fix.** A node that stops gracefully says when it will be back, and is waited for. A surplus piece is freed once the other has been read
back. [operators.md](../operators.md) has the design.

**Test.** `tests/bugs/slow_roll.py`, and the scenarios of `restart_test.cc`.

**Cost.** Objects have no redundancy to spare for as long as the wait lasts, which is ten minutes at most. Heartbeats have a new field.
