# The first machine to start set the calendar alone

**Found by** a tester of the greatest age. One machine of five, with a server and a node, started 8 s before the rest. An hour fast, it freed 20 of 20 young objects. An hour slow, it served old ones.

**Cause.** A leader set the calendar a second after it had heard any node, even one on its own machine.

**Fix.** It goes on counting until [half of the nodes](../unwitnessed-rebuilds.md) have reported. Older objects are unavailable until then anyway, and now are not freed for their age either.

The simulator (seed 777462) found the same after a pause, in which the other clocks' readings lapse. So a vote of half of the machines seen, or fewer, does not replace a fuller one.

Two ways were left. A Put that is granted before then, which takes 12 s, needs a date and so still set the calendar. And a tester found that a machine which is alone in its rack
needed no Put, since after 12 s the nodes outside one rack were enough. With a slow clock it served objects of 52 s under an age of 40 s.

**Second fix.** The record notes the epoch in which the calendar began anew. Until half of the nodes have voted, with no exception for a rack, older objects under an age are
held, and freed only by the stored floor. If a Put has set the calendar ahead of that vote, it stays there, and the record keeps the difference as a *skip* for older objects.

| For that Put | Why it lost |
|---|---|
| Date it by the floor | With every clock right, it would expire early by the whole outage. |
| Refuse it | That stops a pool that has lost half of its nodes. |
| Set the calendar back afterwards | Ids hold dates, and order Puts and Removes within an epoch. |

**Cost.** If a rack with over half of the nodes is dead when all servers restart, older objects under an age are unavailable until it returns, is retired, or has been silent for an hour.
Each such restart makes one more swap. The record has two more fields.

**What remains.** An object that was put under the lone wrong clock can expire early: if that clock was slow, or if all servers restart again before the vote. So can one that has outlived 16 skips.

**Tests.** `MaxAge.TheFirstMachineToStartDoesNotSetTheCalendar` and the five after it, and `wrong_clocks_at_restarts first` and `rack`.
