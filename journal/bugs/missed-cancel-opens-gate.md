# A server that missed `close --cancel` let every node go

**Still open. Found by** a check of clients' records, by reading, and shown by a review of the records.

**How it showed.** One of three metadata servers was paused during the cancel. The pool then became healthy. When the other two died, the gate said that both of the pool's nodes might restart at once.

**Cause.** Each server keeps its own mark, and a pool is closed if all that answer have it. The command says to repeat it, but exits with 0, and `status` does not name the server.

No fix has been tried. **Test.** `tests/bugs/missed_cancel_opens_gate.py` is expected to fail.
