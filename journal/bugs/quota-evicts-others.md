# A tenant with a quota could evict another's objects

**How it showed.** By one large publish (50 of 60), by tiny objects (30 of 30), by write headers with no payload, and by a ticket that had
lapsed. A reader could make a quota evict the owner's objects, for fan-out copies that nodes had declined.

**Found by** the outside review of 3cd7f4d.

**Cause.** The quota counted the bytes of published objects, and not the space that nodes gave up.

**Fix.** It is charged from the claim until the space is free, with a least size for each replica, and a ticket expires and works once
([tenants.md](../tenants.md#what-a-quota-is-charged-for)).

**Test.** `test_quota_attacks.py`, and `quota_reserve.py`, `quota_stock.py` and `quota_reader.py` in `tests/bugs`.

**Cost.** A tenant at its limit has its Puts wait in line. Tickets and heartbeats have a stamp.
