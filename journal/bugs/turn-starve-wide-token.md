# One token for two tenants could hold every turn of a link

**How it showed.** A third tenant's restores went from about 11 ms to between 71 and 99.

**Found by** a tester of the fixes for tenants.

**Cause.** After [the fix for one tenant's two tokens](turn-starve-one-tenant.md), another tenant's turns were counted only by tenant.

**Fix.** Turns beyond half keep nobody waiting, whether it is a tenant's half or a token's.

**Test.** `GivesATokenThatSpansTwoTenantsOnlyHalf` in `tests/unit/peer/link_queue_test.cc`.

**Cost.** Nothing that is known.
