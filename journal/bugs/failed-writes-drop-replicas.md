# A drive whose writes failed took its readable replicas with it

**How it showed.** A node's writes began to fail, beside a node with room. When its drive was given up, 66 of 80 single copies were lost.

**Found by** a reader of [an earlier fix](gate-failed-ssd.md).

**Cause.** Eight errors of any kind gave the drive up at once.

**Fix.** After eight failed writes or erasures the drive is still read, and its replicas leave as in a drain. It is given up when it is empty, when none has left for 22 s, or when reads fail too.
To keep it for good would have the gate say no to every other node until an operator came.

**Test.** `tests/bugs/failed_writes_drop_replicas.py`.

**Cost.** Such a drive counts as ailing for longer, and as failed later. Replicas that have no other place for 22 s are still lost with it.
