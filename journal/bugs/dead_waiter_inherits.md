# A dead waiter inherited a whole term

**Found by** a tester of storms.

**How it showed.** A writer and its waiter were killed 0.3 s apart. The key could be put only 1.6 s after the second death, and not 1 s.

**Cause.** An heir's term ran from the grant, though it may have been last heard almost a term before that. So did that of a writer in a quota's line.

**Fix.** Every term runs from when the writer was last heard.

**Cost.** A live heir, which asks four times a term, has as little as 0.75 s for its first renewal.

**Test.** `tests/bugs/dead_waiter_inherits.py`.
