# A read-only token stopped another tenant's restores

Its reads said that they were due an hour ago, and it sat on its turns. The victim's restores went from 14 ms to their timeout.
The outside review of 3cd7f4d found it.

**Cause.** A node served reads in the order that their readers claimed, and nothing bounded how many of a link's turns one token
held.

**Fix.** While anybody else waits, a tenant gets half of the turns at most. Alone it still gets them all, but those beyond its
half then keep nobody waiting. Without that second rule the victim's restores took 60 to 101 ms, since each waited for a turn to
lapse. A tenant's word for when it is due now decides only who has its half.

Two tenants together can still hold every turn. Bounding that takes fair shares, which would be a feature.

**Test.** In `tests/bugs/turn_starve.py`, also with `0`, the victim's median went from 9 to 13 ms to 12 to 17 ms, in four runs.
`LinkQueue.GivesATenantEveryTurnButOnlyHalfWhileOthersWait` counts the turns.

**Cost.** Two tenants' restores that meet on a link now share it, where the earlier would have ended first. For a moment, twelve
turns may be open in place of eight. Not measured.
