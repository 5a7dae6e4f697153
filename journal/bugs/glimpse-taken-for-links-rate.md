# A glimpse of a link's rate made a sound network look congested

**Found by** the simulator, on two seeds. A client narrowed its window on a network with room.

**Cause.** The client had seen its link for only a moment, and took it to be faster than it is. Beside that figure, 77% of the true rate looked like congestion.

**Fix.** A network counts as congested only against a rate that the link surely has (3d943036).

**Test.** Both seeds are in `tests/sim/failed-seeds`.
