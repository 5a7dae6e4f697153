# An outage raised `Rejected`

**Found by** a tester of the clients.

**How it showed.** One of a running client's addresses led to a pool with another token. When its own pool's metadata servers died, calls raised `Rejected`, and did not say "unavailable".

**Cause.** The last refusal of any address counted as the pool's, whenever no server was connected.

**Fix.** A refusal counts only if most of the pool's servers give it, or most of the addresses while the client has no pool.

A tester of that fix found the same with a name, one of whose four addresses was the neighbour's. A refusal now also has the name's other addresses asked, and counts as one of them.

**Cost.** To a new client, a wrong token is "unavailable" while half of its addresses are dead or retired. That looks just like a neighbour beside a dead pool. The log has the refusal.

**Test.** `test_a_neighbours_refusal_does_not_make_an_outage_a_rejection` in `tests/cluster/test_meant_pool.py`, and `tests/bugs/name_with_neighbour_rejects.py`.
