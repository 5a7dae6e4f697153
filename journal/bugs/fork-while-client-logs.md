# A child that was forked while its parent's client logged hung for ever

**How it showed.** A client with an outdated token was made, and the program forked at once. About one child in sixteen never ended its first call.

**Found by** a tester of the fix that has a client connect when it is made. Before that fix it needed a client that was in use.

**Cause.** The child inherited the log's mutex closed, and its client's thread stopped at its own first line.

**Fix.** A child makes a log of its own.

**Test.** `tests/bugs/fork_while_client_logs.py`.

**Cost.** None.
