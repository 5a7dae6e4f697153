# One failing node made every miss "unavailable"

The first fix of [rebuilds that ended early](rebuild-cut-short.md) went on calling absent keys `unavailable`, for up to ten minutes, while a node had yet to report. The engines'
adapters take that for a dead pool, and stop asking. A tester of that fix found it.

**Fix.** That part is undone. A key is `unavailable` only during the rebuild, which waits 13.5 s for such a node. Slowing a rebuild while no node was heard is undone too, since Puts
could then wait longer than promised.

**Test.** `tests/bugs/straggler_hides_misses.py`. **Cost.** What a later node holds is a miss until it reports, as in release 0.2.0.
