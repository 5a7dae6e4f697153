# A wrong lead was stored, and freed every aged object

**Found by** a tester of the greatest age. One clock of five was an hour slow, on the server that stopped last. Or all were slow at a restart, and were set right while the servers were stopped. The next start freed 20 of 20 young objects.
A pool that had once started 40 days ahead instead held all its aged objects at each restart.

**Cause.** The calendar's lead over the clocks was stored whoever had voted, and even while objects were held because the clocks were wrong. The next start added it to right clocks. A lead of over 30 days was never stored.

**Fix.** The lead is measured only while over half of the machines that the server has seen still vote, and against the furthest clock unless all do. It is not changed while objects may be held for clocks behind the floor.
Any lead is stored, unless the clocks are nearer to 1970 than to the calendar.

**Cost.** While those objects may live, each restart with the same slow clocks holds all aged objects anew. In a pool that has shrunk by half, the lead stays as it is until the servers restart.

**Open.** If most clocks go back while the servers run, and are set right while they are stopped, that looks like a longer outage. The reverse looks like a shorter one.
No rule can mend either. Let the machines reboot in the outage, so that no monotonic clock spans it. Clocks that are put forward by an hour in an outage of a second then leave
every disk and clock just as an outage of an hour and a second does. An object must be read after the one, and must miss after the other. Holding it is wrong in both, and would be needed after every restart.

**Tests.** `MaxAge.ASlowClockThatIsLeftAloneStoresNoLead`, `MaxAge.TheyMayBeSetWhileTheServersAreStopped`, and `tests/bugs/wrong_clocks_at_restarts.py`.
