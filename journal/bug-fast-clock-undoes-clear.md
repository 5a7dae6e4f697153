# A fast clock spoils etcd's recovery, and can undo a Clear (open)

**How it shows.** The metadata servers' clocks were five minutes fast, a Clear was made, and etcd was restored from before it. After the documented recovery, objects could not be read and Puts failed,
until a second recovery, which lost nothing. With the nodes paused as well, a Clear that was confirmed between the two was undone: 100 of 100 objects came back.

With clocks an hour fast, the second recovery left the pool asking for another in 2 runs of 6. Why is not known. The likeliest cause is that no server had yet written
the nodes' version to etcd. That part may well be curable, and nothing has been tried.

**Found by** a tester of [the fix that has versions leap to the clock](bug-clear-while-etcd-behind.md), which caused it.

**Cause.** The recovery goes by the right time, and so lands below the generations of the lost history.

**Why there is no full cure.** A Clear must pass every generation that was ever used. With etcd's memory of them lost, and every node that saw them away, only a clock can bound them, and here it is wrong.
A margin in the recovery would put the version ahead of the clock for as long, and for that time would bring the earlier bug back.

**Why that fix stays.** The earlier bug needed the same rollback and the same absent nodes, and no wrong clock.

**Test.** `tests/bugs/fast_clock_undoes_clear.py`, which is expected to fail.
