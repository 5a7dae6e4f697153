"""The names of SGLang's pages in the pool: their hashes, grouped so that neighbours are stored together."""

import collections
import threading
from collections.abc import Sequence

from kvtarn import group_keys

_MOST_REMEMBERED = 1 << 16


class PageNames:
    """Thread-safe. Each method takes some pages' hashes, and those of the pages before them in the prompt."""

    def __init__(self, *, has_prefixes: bool) -> None:
        """If SGLang does not give the pages before, each page is a group by itself."""
        self.has_prefixes = has_prefixes
        self._lock = threading.Lock()
        self._looked_up: collections.OrderedDict[str, bytes] = collections.OrderedDict()

    def of(self, hashes: Sequence[str], prefix: Sequence[str] = ()) -> list[bytes]:
        if self.has_prefixes:
            return group_keys([*prefix, *hashes])[len(prefix) :]
        return [group_keys([page])[0] for page in hashes]

    def to_look_up(self, hashes: Sequence[str], prefix: Sequence[str]) -> list[bytes]:
        names = self.of(hashes, prefix)
        with self._lock:
            for page, name in zip(hashes, names, strict=True):
                self._looked_up[page] = name
                self._looked_up.move_to_end(page)
            while len(self._looked_up) > _MOST_REMEMBERED:
                self._looked_up.popitem(last=False)
        return names

    def to_load(self, hashes: Sequence[str], prefix: Sequence[str]) -> list[bytes]:
        """SGLang may drop the head of a hit after its lookup, and does not add those pages to the prefix."""
        names = self.of(hashes, prefix)
        with self._lock:
            return [self._looked_up.get(page, name) for page, name in zip(hashes, names, strict=True)]
