# A server that missed `close --cancel` let every node go

**Still open. Found by** a check of clients' records, by reading, and shown by a review of the records.

**How it showed.** One of three metadata servers was paused during the cancel. The pool then became healthy. When the other two died, the gate said that both of the pool's nodes might restart at once.

**Cause.** Each server keeps its own mark, and a pool is closed if all that answer have it. `status` does not name the server.

**A partial fix.** The cancel exited with 0, and now exits with 3 unless every server has heard it (`test_a_cancel_that_a_server_misses_is_not_confirmed`). The servers still do not tell each other.

**Test.** `tests/bugs/missed_cancel_opens_gate.py` is expected to fail.
