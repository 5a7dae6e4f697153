# A token that may only read could still stop its own tenant's restores

**How it showed.** The owner's restores went from under 20 ms to their timeout.

**Found by** a tester of the fixes for tenants.

**Cause.** [The limit of half of the turns](turn-starve.md) was for the namespace's tenant, and so the reader shared its half with the
owner.

**Fix.** The limit is for each token too. (At first it was for the token alone, which [was a mistake](turn-starve-one-tenant.md).)

**Test.** `tests/bugs/turn_starve_owner.py`.

**Cost.** Nothing that is known.
