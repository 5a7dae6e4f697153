# The upgrade from 0.6.0 freed young objects

**Found by** a tester who attacked [the fix for a lone wrong clock](first-machine-sets-calendar.md), before the release.

**How it showed.** With right clocks, one Put before half of the nodes had returned freed 169 of 200 objects under an age.

**Cause.** Release 0.6.0 stored no floor, so older objects were aged from 1970, with a doubt that was meant to be boundless. `FromMicros` caps it at ten years. Their dates then seemed yet to come, and such objects count as expired.

**Fix.** That doubt is not capped.

**Test.** `AgeLimit.WithNoFloorAnObjectIsInDoubtAndHasNotExpired`.
