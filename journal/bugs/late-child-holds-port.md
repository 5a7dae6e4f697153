# A restart left a node stopped

Found by CI, and explained by an audit of the tests: 4 of 1,748 restarts said that the port was in use.

**Cause.** The child that runs `release-memory` still held the HTTP listener.

**Fix.** `Spawn` returns only once the child has closed its files.

**Test.** `tests/bugs/late_child_holds_port.py`, which forces the race.
