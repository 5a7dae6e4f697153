# No repair ended over a long round trip

With round trips of 0.8 s, no repair ended in 45 s and over 200 failed. The next death lost half of the objects. A tester of repair and recovery found it in 9484a8c.

**Cause.** A ticket lapsed a second after its order, just before its first renewal came. The copy was then freed, and made again.

**Fix.** Such a ticket is overdue: it holds nothing, but a report revives it, and its copy is published. See [the design](../recovery-on-slow-links.md).

**Test.** `tests/bugs/round_trip_stops_repair.py`, and `SlowRepairTest.ALateCopyIsPublishedAndItsTwinIsNot`.

**Cost.** A silent ticket is remembered for 13.5 s more, and counts as failed only then. An object may be copied twice meanwhile.
