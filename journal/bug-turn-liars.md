# Two tenants that lie about due times stop a third tenant's restores (open)

**How it shows.** Two read-only tokens read at full speed from a node with a capped link, and say that their reads were due an hour ago. 15 of 15 restores of a third tenant end as `overloaded`.
With true due times, or one such tenant, all are whole.

**Found by** a tester of [the fix for tokens that sit on their turns](bug-turn-starve-many.md). It is older than that fix.

**Cause.** Each liar may have half of the turns, and among tenants that hold less than half, the earliest due time wins.

**What is left to try.** No fix has been built. A tenant that holds no turn could go before any that holds one, and of those the one that was served longest ago. Or a narrow token's due time
could be believed only a second back, which would cost honest tenants their order under overload.

**Test.** `tests/bugs/turn_liars.py`, which is expected to fail.
