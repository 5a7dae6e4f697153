# A node that started with a dead drive had most of the pool evicted

**How it showed.** In a pool of two nodes, or of five racks, 337 of 400 objects were lost within 15 s, with no Put.

**Found by** a tester of the clients and the data path.

**Cause.** A drive that fails in use makes its node decline repairs for which its memory has no room. One that could not even be opened was simply
left out. The node then took every repair, and evicted whole objects to make room for the next.

**Fix.** Such a drive counts as failed in this too.

**Test.** `tests/bugs/dead_drive_empties_pool.py`.

**Cost.** Nothing that is known.
