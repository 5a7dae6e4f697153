# A node that could reach no other drew every repair

With one such node in a full pool, 116 of 116 objects were still short of a piece 47 s into the repair. The outside review of
3cd7f4d found it.

**Cause.** A repair prefers a node with room, and nothing remembered that a target had failed. So that node stayed empty, and was
chosen again.

**Fix.** After four repairs in a row into a node have failed or lapsed, a metadata server passes it over for 12 s, if any other
can take the piece. One more failure renews that, and one success ends it.

It came back when [repairs began to prefer room in a full pool too](../eviction-causes.md): as the only node with room, the failing one was never passed over, and 119 of 123
objects stayed short. A repair that may evict now keeps its first target in that case.

**Test.** In `tests/bugs/repair_cut_off.py` the repair ended after 7 s.

**Cost.** If a source is at fault, sound targets may be passed over too, and a piece may share a rack until it is moved again. Not
measured.
