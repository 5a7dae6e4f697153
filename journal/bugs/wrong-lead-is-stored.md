# A wrong lead was stored, and freed every aged object

**Found by** a tester of the greatest age. One clock of five was an hour slow, on the server that stopped last. Or all were slow at a restart, and were set right while the servers were stopped. The next start freed 20 of 20 young objects.
A pool that had once started 40 days ahead instead held all its aged objects at each restart.

**Cause.** The calendar's lead over the clocks was stored whoever had voted, and even while objects were held because the clocks were wrong. The next start added it to right clocks. A lead of over 30 days was never stored.

**Fix.** The lead is measured only while over half of the machines that the server has seen still vote, and against the furthest clock unless all do. It is not changed while objects may be held for clocks behind the floor.
Any lead is stored, unless the clocks are nearer to 1970 than to the calendar.

**Cost.** While those objects may live, each restart with the same slow clocks holds all aged objects anew. In a pool that has shrunk by half, the lead stays as it is until the servers restart.

**Open.** If most clocks go back while the servers run, and are set right while they are stopped, that looks like a longer outage. The reverse looks like a shorter one.
For the first, the lead could count only as a doubt. That would hold where it now frees, and was not built.

**Tests.** `MaxAge.ASlowClockThatIsLeftAloneStoresNoLead`, `MaxAge.TheyMayBeSetWhileTheServersAreStopped`, and `tests/bugs/wrong_clocks_at_restarts.py`.
