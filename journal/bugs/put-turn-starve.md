# One tenant could hold every inbound turn of a link

**How it showed.** Another tenant's Puts went from 10 ms to 1.9 s, and 3 to 5 of 5 were refused.

**Found by** a tester of the fixes for tenants.

**Cause.** [The limit of half of the turns](turn-starve.md) was applied only to reads.

**Fix.** Writes say whose they are too.

**Test.** `tests/bugs/put_turn_starve.py`.

**Cost.** Nothing that is known.
