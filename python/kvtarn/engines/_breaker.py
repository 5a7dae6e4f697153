"""Spares requests the wait for a pool that is not answering. The rules:

    An answer clears only the silences that it disproves. A lookup reaches no node, so it clears no load's.
    After three silences no request makes a call of a kind that is in doubt. A thread retries in its place.

Saves have no say, since a pool that refuses them may still serve every read, and no request waits for one.
"""

import collections
import logging
import threading
from collections.abc import Callable
from typing import Literal, get_args

from kvtarn import Key

Read = Literal["lookup", "load"]

_log = logging.getLogger("kvtarn")


class Breaker:
    """Thread-safe."""

    SILENCES = 3
    RETRY_INTERVAL_S = 1.0

    def __init__(self, is_answered: Callable[[Read, Key], bool]) -> None:
        """`is_answered` reads one key, and may wait."""
        self._is_answered = is_answered
        self._lock = threading.Lock()
        self._silences: collections.Counter[Read] = collections.Counter()
        # Retries take the newest key, so that one node that stays out of reach does not keep the rest unused.
        self._newest: dict[Read, Key] = {}
        self._is_retrying = False
        self._closed = threading.Event()

    def admits(self, read: Read, key: Key) -> bool:
        with self._lock:
            self._newest[read] = key
            return not self._is_tripped() or (read == "lookup" and not self._silences["lookup"])

    def record(self, read: Read, *, answered: bool) -> None:
        """Of a call that was admitted."""
        with self._lock:
            was_tripped = self._is_tripped()
            if answered:
                self._silences[read] = self._silences["lookup"] = 0
            else:
                self._silences[read] += 1
            if was_tripped and not self._is_tripped():
                _log.warning("kvtarn: the pool is answering again")
            if self._is_tripped() and not was_tripped:
                _log.warning("kvtarn: the pool is not answering; recomputing until it does")
            if self._is_tripped() and not self._is_retrying:
                self._is_retrying = True
                threading.Thread(target=self._retry, name="kvtarn retries", daemon=True).start()

    def close(self) -> None:
        self._closed.set()

    def _is_tripped(self) -> bool:
        return self._silences.total() >= self.SILENCES

    def _retry(self) -> None:
        while not self._closed.wait(self.RETRY_INTERVAL_S):
            with self._lock:
                self._is_retrying = self._is_tripped()
                if not self._is_retrying:
                    return
                reads = [(read, self._newest[read]) for read in get_args(Read) if self._silences[read]]
            for read, key in reads:
                if not self._is_answered(read, key) or self._closed.is_set():
                    break
                self.record(read, answered=True)
