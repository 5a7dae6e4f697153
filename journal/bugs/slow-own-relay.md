# Readers time out on their own node's copy of a hot chunk, if that node is slow

**How it showed.** With a reader's own node held to 1 MB/s, and the holders idle, 3 of 21 restores of 8 MiB timed out. Readers on other servers leave such a node in time.

**Found by** the tester who checked the promises under faults (D14).

**Cause.** The leader sent readers through their own node whatever its cap, although its heartbeats state that cap. A reader leaves its own relay only if one request is hopeless against the whole deadline, and most were not.

**Fix.** A node whose cap is under a third of the usual link's rate relays nothing. The reader's rule is unchanged: if the server's link is what is slow, leaving gains nothing, and to take waiting relays for bad ones is what [failed 900 readers](hot-prompt.md).

**Test.** `tests/bugs/slow_own_relay.py`, in which all 123 restores are now whole, and `FanOutTest.ANodeWithALowCapRelaysNothingEvenToItsOwnServer`.
