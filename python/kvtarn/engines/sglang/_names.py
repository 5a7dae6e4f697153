"""The names of SGLang's pages in the pool: their hashes, grouped so that neighbours are stored together."""

import collections
import threading
from collections.abc import Callable, Sequence

from kvtarn import MAX_KEYS_PER_CALL, group_keys

_MOST_REMEMBERED = 1 << 16
# From this page on, group_keys() begins a group at each multiple of it.
_GROUP_PAGES = 16


class PageNames:
    """Thread-safe. Each method takes some pages' hashes, and those of the pages before them in the prompt."""

    def __init__(self, *, has_prefixes: bool) -> None:
        """If SGLang does not give the pages before, each page is a group by itself."""
        self.has_prefixes = has_prefixes
        self._lock = threading.Lock()
        self._looked_up: collections.OrderedDict[str, bytes] = collections.OrderedDict()

    def of(self, hashes: Sequence[str], prefix: Sequence[str] = ()) -> list[bytes]:
        if self.has_prefixes:
            if len(prefix) >= 2 * _GROUP_PAGES:  # Whole groups before the last have no say in a name.
                prefix = prefix[-(_GROUP_PAGES + len(prefix) % _GROUP_PAGES) :]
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


class Prefixes:
    """The keys that come before a save's. SGLang saves a prompt in batches, and gives the whole prefix with
    each, so those of the last one are kept. For SGLang's one thread that saves."""

    def __init__(self, names: PageNames, keys_of: Callable[[list[bytes]], list[bytes]]) -> None:
        self._names, self._keys_of = names, keys_of
        self._hashes: list[str] = []
        self._keys: list[bytes] = []

    def keys(self, prefix: list[str]) -> list[bytes]:
        """The last ones, as many as a call takes."""
        known = len(self._hashes)
        if prefix[:known] != self._hashes:
            known, self._keys = max(0, len(prefix) - MAX_KEYS_PER_CALL), []
        new = self._keys_of(self._names.of(prefix[known:], prefix[:known]))
        self._hashes, self._keys = list(prefix), (self._keys + new)[-MAX_KEYS_PER_CALL:]
        return self._keys
