# A server that missed `close --cancel` let every node go

**Found by** a check of clients' records, by reading, and shown by a review of the records.

**How it showed.** One of three metadata servers was paused during the cancel. The pool then became healthy. When the other two died, the gate said that both of the pool's nodes might restart at once.

**Cause.** Each server keeps its own mark, and a pool is closed if all that answer have it. `status` does not name the server.

**Fix.** A server that hears a cancel passes it on with each heartbeat, until the other has echoed one of them. That could undo a `close` that follows at once, so `close` tells every server twice.
The cancel also exits with 3 unless every server has answered it.

**What is left.** A server that hears from no other before they all die stays closed. It cannot tell that from a pool that is being taken down, and the cancel was not confirmed.

**Tests.** `tests/bugs/missed_cancel_opens_gate.py` and `test_a_cancel_that_a_server_misses_is_not_confirmed`.
