# `kvtarn add` changed a local pool of another protocol

**How it showed.** It waited a minute, exited with 3, and left the server in pool.json.

**Found by** a tester of the operator's tools.

**Cause.** It lacked the check that `restart` has.

**Fix.** It greets the running metadata servers first.

**Cost.** One handshake with each.

**Test.** `tests/bugs/add_across_protocols.py`.
