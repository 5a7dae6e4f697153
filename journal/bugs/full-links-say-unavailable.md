# Behind full links to all metadata servers, some restores say "unavailable"

**Found by** the tester who checked the record of clients' calls. **It is mostly fixed.**

**How it shows.** Other traffic fills the links into all three servers to 1.1 times their rate, with queues of 250 ms. In five runs of six, 2 to 50 of about 1,000 restores said "unavailable" before their timeout. Nothing is lost.

**Cause.** Lost packets hold a round up for over 1.2 s, and after 1.2 s more `Leadership::TurnAway` tells clients to give up. Neither limit grows with congestion.

**Fix.** A leader says that only while etcd does not take its writes. Three runs then had no "unavailable", and the two before had 11 and 14. One of the three had 8 timeouts instead.

**What is left.** Calls to etcd cross the same links, and fail after 1 s. So the script stays `open-at-times`.

**Tests.** `LeaderTest.AStuckLeaderSendsClientsToLookForAnHeirBeforeItShedsThem`, and `tests/bugs/full_links_say_unavailable.py`.
