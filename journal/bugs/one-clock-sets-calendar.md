# One wrong clock set the pool's time

**Found by** a tester of the clients' records. A metadata server restarted with a wrong wall clock, while the other two were paused for 8 s.
An hour fast, it expired 20 of 20 objects at an age of 16 s. 20 s slow, it served 20 of 20 beyond their age. The other two then took its time.

**Cause.** A server that had led for a second without a peer trusted its own clock. Nothing of the calendar was stored. For the same reason, a restart of all servers took whatever their clocks said,
and a suspended server was behind until it heard a peer. The manual and the simulator's check excused those two.

**Fix and cost.** [A vote, a stored floor, and a doubt](../calendar-by-vote.md).

**Tests.** The scenarios `MaxAge.*`, and `tests/faults/test_wall_clocks.py`. Seeds with an age now set one clock wrong, and the check `age` excuses no frozen server.
