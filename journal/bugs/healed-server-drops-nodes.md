# A server that had been cut off dropped nodes that only it had given up

**How it showed.** After a cut of 130 s, nodes that had been silent for 1 to 2 s lost their replicas, and 13 to 50 of 300 keys got a second winner.

**Found by** the tester who checked clients' records against the promises.

**Cause.** A new leader dropped the session of every node that its own server called gone, though the last leader had kept it.

**Fix.** A node whose session a new leader inherits is absent from then, and gets its whole grace period. That was already so for one known to be gone only by hearsay.

**Test.** `tests/bugs/healed_server_drops_nodes.py`.

**Cost.** If a shard moves just as a dead node is given up, its repair begins one grace period later.
