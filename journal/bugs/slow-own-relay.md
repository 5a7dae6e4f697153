# Readers time out on their own node's copy of a hot chunk, if that node is slow (open)

**How it showed.** With a reader's own node held to 1 MB/s, and the holders idle, 3 of 21 restores of 8 MiB timed out. Readers on other servers leave such a node in time.

**Found by** the tester who checked the promises under faults (D14).

**Cause.** By the code, and not proven: a reader leaves its own relay only if that is dead or one request is hopeless, and each request is judged by itself against the whole deadline.

**Why it is open.** No fix was tried. It costs a miss, and only where the node is slower than the link that it shares with the reader. To take waiting relays for bad ones is what [failed 900 readers](hot-prompt.md).

**Test.** `tests/bugs/slow_own_relay.py`, which is expected to fail at times.
