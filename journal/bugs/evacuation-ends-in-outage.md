# A drive that was being emptied was given up during an outage of the metadata service

**How it showed.** The only metadata server was away for 11 s while a drive with failing writes was being emptied. 136 of 150 single copies were lost.

**Found by** a tester who tried to break the latest fixes.

**Cause.** The drive is given up after 22 s in which no replica moves. That time also ran while no leader could move anything.

**Fix.** The time starts again whenever the node lacks a session, does not hear some leader, or has been paused. It is then 12 s longer, for the rebuild that may follow.

**Test.** `tests/bugs/evacuation_ends_in_outage.py`.

**Cost.** Such a drive stays in doubt for the whole outage, and up to 34 s more. The node is not told of a rebuild, so one that lasts longer than that still ends the move.
