# Behind full links to all metadata servers, some restores say "unavailable"

**Found by** the tester who checked the record of clients' calls. **It is open.**

**How it shows.** Other traffic fills the links into all three servers to 1.1 times their rate, with queues of 250 ms. In five runs of six, 2 to 50 of about 1,000 restores said "unavailable" before their timeout. Nothing is lost.

**Cause,** from reading. Lost packets hold a round up for over 1.2 s, and after 1.2 s more `Leadership::TurnAway` tells clients to give up. Neither limit grows with congestion.

**No fix was built.** A leader could say that only while it waits for an etcd that does not answer.

**Test.** `tests/bugs/full_links_say_unavailable.py`.
