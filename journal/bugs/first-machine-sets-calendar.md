# The first machine to start set the calendar alone

**Found by** a tester of the greatest age. One machine of five, with a server and a node, started 8 s before the rest. An hour fast, it freed 20 of 20 young objects. An hour slow, it served old ones.

**Cause.** A leader set the calendar a second after it had heard any node, even one on its own machine.

**Fix.** It goes on counting until [half of the nodes](../unwitnessed-rebuilds.md) have reported. Older objects are unavailable until then anyway, and now are not freed for their age either.

The simulator (seed 777462) found the same after a pause, in which the other clocks' readings lapse. So a vote of half of the machines seen, or fewer, does not replace a fuller one.

**Open.** A Put that is granted before then, which takes 12 s, needs a date and so still sets the calendar. Dating it by the floor would expire it early by the whole outage, and refusing it would stop a pool that has lost half of its nodes.

A tester of this fix found that a machine which is alone in its rack needs no Put, since after 12 s the nodes outside one rack are enough. With a slow clock it served objects of 52 s under an age of 40 s.
A fix would have to hold only the objects that have an age until most clocks have voted, and was not tried.

**Tests.** `MaxAge.TheFirstMachineToStartDoesNotSetTheCalendar`, `MaxAge.NorDoesAServerThatIsPausedWhileItListens`, and `wrong_clocks_at_restarts first` and `rack` for what is open.
