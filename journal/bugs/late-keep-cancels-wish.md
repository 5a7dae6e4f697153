# A late copy of `keep(keys, 0)` took back a later wish

**How it showed.** After 0.9 s of lost packets, 8 to 13 of 30 kept keys were evicted.

**Found by** a tester of the clients.

**Cause.** The request is resent, and every copy acted on whatever wish it found.

**Fix.** A wish has a random id, in the shard's log. The first request learns it, and the second ends only that wish, much as a Remove has its cutoff.

**Test.** `tests/bugs/late_keep_cancels_wish.py`.

**Cost.** Taking a wish back takes two round trips. A wish takes 8 bytes more.
