# `kvtarn put -` stored bytes that it was not given, or hung

Found by a tester of the clients.

**Cause.** It opened `/dev/stdin` anew, which rewinds a file and waits for a named pipe.

**Fix.** It reads descriptor 0.

**Tests.** `tests/bugs/put_rereads_stdin.py` and `put_hangs_on_fifo.py`.
