# A node with thousands of reads waiting delivered next to nothing

**How it showed.** With 4,000 waiting it delivered a fifth of its link, and with 8,000 nothing.

**Found by** the outside review of 3cd7f4d.

**Cause.** Every waiter woke each 48 ms and walked the line to learn how long it was. Posting a notice walked it too.

**Fix.** A node's waiters sleep until they are first, the line keeps its total, and a client's walks are shared between its restores.

**Test.** `LinkQueue.ANodesWorkForEachReadDoesNotGrowWithItsLine`, and `tests/bugs/line_quadratic.py`.

**Cost.** Nothing that is known.
