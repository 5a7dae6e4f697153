# A restore stopped waiting at key 1,024 of a long publish

**Found by** a tester of the clients. While another client published 1,500 keys, a restore with `wait` ended at key 1,024 with "miss".

**Cause.** A publish claims 1,024 objects at a time. The restore asked for all its keys at once, and took the first unclaimed one for a final miss.

**Fix.** While a restore may wait, a miss stands only if it was asked for after the chunks before it were written. Otherwise it asks again.
That alone would leave a gap, since a publish may publish all its open Puts together. So a Put now makes way for the next as soon as its bytes are sent, and the next claim leaves before it is published.

**Cost.** A restore that has waited for a Put, and then misses, makes one more round trip.

**Test.** `tests/bugs/wait_stops_at_1024.py`.
