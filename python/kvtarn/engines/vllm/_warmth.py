"""What the pool has lately said of each part, so that a prefix in the engine's own cache is seldom asked for.

A lookup counts as a use, and the pool evicts what was used longest ago. A prefix that only ever hits in the
engine would look cold there, and would be gone when another server needs it. But asking with every request
would cost the pool a lookup for each chunk of each system prompt.
"""

import collections

# A pool's memory holds minutes of traffic, so a use that is counted this late hardly changes what it evicts.
WARM_S = 10.0


class Warmth:
    def __init__(self) -> None:
        self._asked: collections.OrderedDict[bytes, tuple[float, bool]] = collections.OrderedDict()

    def note(self, name: bytes, in_pool: bool, now: float) -> None:
        """The pool was asked for the part, or was offered it."""
        self._asked[name] = now, in_pool
        self._asked.move_to_end(name)
        while next(iter(self._asked.values()))[0] < now - WARM_S:
            self._asked.popitem(last=False)

    def recall(self, name: bytes, now: float) -> bool | None:
        """Whether the part is in the pool, or None if it is time to ask again."""
        when, in_pool = self._asked.get(name, (now, None))
        return in_pool if when >= now - WARM_S else None
