# Two tenants that lie about due times stop a third tenant's restores

**How it shows.** Two read-only tokens read at full speed from a node with a capped link, and say that their reads were due an hour ago. 15 of 15 restores of a third tenant end as `overloaded`.
With true due times, or one such tenant, all are whole.

**Found by** a tester of [the fix for tokens that sit on their turns](bug-turn-starve-many.md). It is older than that fix.

**Cause.** Each liar may have half of the turns, and among tenants that hold less than half, the earliest due time wins.

**Fix.** A node cannot tell a lie from the truth, so it lets due times decide between tokens for only half of a lane's bytes. Spells of one second of the link's time alternate: in one the
earliest due time wins, and in the next the token whose last turn is longest ago, as it already did in slow lanes. Spells are counted in bytes moved, which liars cannot reset by pausing.
Spells of 0.2 to 0.75 s worked too, but broke up the order of a short burst of honest tenants, which a unit test holds the queue to.

**Cost.** None with one token. Twelve honest tenants that offer 1.5 times what two capped links carry had 230 of 266 restores whole before, and have 226 now. At 0.6 times all are whole.

**Still open.** A tester of this fix found that the rotation shares out turns, and that a reader chooses how large its turn is. Two liars that ask for 2 MiB at a time still stop a restore of 16 MiB:
`tests/bugs/turn_long_steps.py`, which is expected to fail. What is left to try is to rotate by bytes. And on six nodes, whose spells are out of step, a restore waited up to seven times as long, so `turn_liars pool` may fail too.

**What remains otherwise.** With turns of the usual size, N liars can hold a token to 1/(2N+2) of the link, and a restore that needs more than that within its timeout fails. The notices between the
nodes of one server know no tokens, so a liar on one node can make its neighbour's restores give way for the two seconds that any notice can.

**Tests.** `LinkQueue.NoNumberOfTokensThatLieAboutDueTimesStopsAnother`, and `tests/bugs/turn_liars.py` alone and with `pool`, `crowd`, `crowd own` and `crowd owner`.
