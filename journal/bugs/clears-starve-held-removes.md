# During a hold, one tenant's Clears stop every Remove

**How it showed.** A pool with 10,000 bars was recovered, and one client cleared its own namespace again and again. All 20 of the operator's Removes failed.
With the hold released first, none did.

**Found by** a check of the design for restores, by somebody who did not write it.

**Cause.** Under a hold, other servers may put lost packs back. So each leader read all its bars again whenever the record's facts changed, and wrote none meanwhile.
Each half of a Clear changes the facts.

**Fix.** A server that has put packs back begins an era. A leader now reads again only for a new era, and when the hold ends. No tenant's call does either.

**Test.** `tests/bugs/clears_starve_held_removes.py`.
