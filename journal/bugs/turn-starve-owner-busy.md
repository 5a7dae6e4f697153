# A reading token could stop its tenant's owner while another tenant kept the link busy

**How it showed.** The owner's restores went from 54 ms to 2.8 s, and ended as overloaded.

**Found by** a tester of the fixes for tenants.

**Cause.** [The fix before this one](turn-starve-one-tenant.md) gave a token the same limit as its tenant. At that limit the reader put
its whole tenant behind the others. Just under it, the reader beat the owner with a false due time.

**Fix.** Once a tenant is first, its turn goes to the token that holds the fewest.

**Test.** `tests/bugs/turn_starve_owner_busy.py`.

**Cost.** Under load, a tenant's tokens share its turns evenly, and no longer by due time alone. Finding the first in line looks at each
waiting token. Not measured.
