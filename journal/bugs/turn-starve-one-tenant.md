# One tenant with two tokens could stop another's restores

**How it showed.** With its reading token and its writing token, one tenant took another's restores from 10 ms to their timeout.

**Found by** a tester of the fixes for tenants.

**Cause.** [The fix before this one](turn-starve-owner.md) counted half of a link's turns for each token in place of each tenant, so
both halves could go to one tenant.

**Fix.** Both limits hold: for the tenant against other tenants, and for the token within its tenant. Two tenants together can still hold
every turn, and so can two tokens against a third of their own tenant.

**Test.** `tests/bugs/turn_starve.py two`. With `tenants` it shows what is left.

**Cost.** It left [two smaller holes](turn-starve-owner-busy.md), since closed.
