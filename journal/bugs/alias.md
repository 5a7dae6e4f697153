# One reader's overlapping buffers made the pool drop objects for everybody

**How it showed.** With one node dead, 27 of 40 objects were dropped.

**Found by** the outside review of 3cd7f4d.

**Cause.** A range that the reader rebuilt from parity came out wrong, each piece was sound by its own sum, and the leader took the reader's
word that the parity was bad.

**Fix.** A complaint only has nodes check their replicas, and only their findings drop one. A restore whose buffers overlap is refused.

**Test.** `tests/bugs/alias.py`, and `LeaderTest.AReadersWordAloneDropsNothing`.

**Cost.** A restore sorts its buffers' parts. Not measured.
