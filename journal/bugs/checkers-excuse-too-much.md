# The fault suite's checker excused too much

**How it showed.** Bugs that lost saved objects had passed the suite for a long time.

**Found by** the outside review of 3cd7f4d.

| What was excused | Now |
|---|---|
| Any eviction from a pool with SSDs | The pool `shelved` has SSDs and room, and may evict nothing, unless a node has just said that its SSD cannot keep up. |
| No run had the default write budget | The pool `budget` has. Its evictions are excused, since the budget allows them. `repair_outruns_budget` judges those of repairs. |
| A restarted node could lose anything | A leader logs the tier of each replica that it drops. A loss from SSD needs a changed disk, or 12 s of absence. Kept memory was judged already. |
| One `rot` excused every later loss on its node | It excuses damage, and only to objects that had been put by then. |
| Refused Puts were not judged | In a pool with room, [each needs a reason](../../tests/faults/README.md#what-explains-a-refused-put). |

The rule for refusals was at first too strict, and failed one run. A Put waited out its 5 s while a node was split off, one rival writer was killed and another paused. No promise
forbids that, so a Put may now run out of time under two or more faults. A reviewer found that unrelated ones excused it too, so only those count that can hold it up.

**Not changed.** No supervisor restarts a server: one that exits by itself fails the run. `recover` is not among the faults, and has cases of its own in `tests/bugs`. The simulator's checker is as it was.

**Tests.** `test_checker.py` has histories on both sides of each new rule.
