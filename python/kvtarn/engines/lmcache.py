"""kvtarn as an L2 store for LMCache's multi-process mode, as a `native_plugin`. See docs/lmcache.md."""

import dataclasses
import hashlib
import importlib.metadata
import itertools
import threading
from collections.abc import Callable
from typing import Any

from kvtarn import Call, Completions
from kvtarn.engines import _identity
from kvtarn.engines._cache import Cache, Settings, Transfer


@dataclasses.dataclass(frozen=True, kw_only=True)
class LMCacheSettings(Settings):
    # LMCache's keys name the model and the rank, and it tells a plug-in nothing else about the engine. So the
    # operator gives the engine's version and its whole command line, and any difference separates servers.
    engine: str


class KvtarnConnector:
    """LMCache submits batches under its own lock, so nothing here waits. It polls event_fd() for results."""

    def __init__(self, **adapter_params: Any) -> None:
        settings = LMCacheSettings.parse(adapter_params)
        facts = {"engine_settings": settings.engine, "version": importlib.metadata.version("lmcache")}
        namespace = _identity.namespace(settings, "lmcache", "any", _identity.facts_of(facts, ()))
        self._completions = Completions()
        self._cache = Cache(settings, namespace, self._completions)
        self._lock = threading.Lock()
        self._ids = itertools.count()
        self._batches: dict[Call[Any], tuple[int, Transfer, bool]] = {}

    def event_fd(self) -> int:
        return self._completions.fileno()

    def submit_batch_exists(self, keys: list[str]) -> int:
        # LMCache throws away the answers of a lookup that is not "ok", so a miss must not make it so.
        return self._submit(lambda: self._cache.lookup(_short(keys)), always_ok=True)

    def submit_batch_get(self, keys: list[str], buffers: list[memoryview]) -> int:
        # A batch interleaves ranks and groups, so it is not a prefix.
        return self._submit(lambda: self._cache.load(_short(keys), buffers, past_gaps=True))

    def submit_batch_set(self, keys: list[str], buffers: list[memoryview]) -> int:
        return self._submit(lambda: self._cache.save(_short(keys), buffers))

    def drain_completions(self) -> list[tuple[int, bool, str, list[bool]]]:
        """For each batch that has ended: its id, whether it is ok, why not, and the result for each key."""
        with self._lock:
            ended = [self._batches.pop(call) for call in self._completions.drain()]
        completions = []
        for batch_id, transfer, always_ok in ended:
            results = transfer.result()
            ok = always_ok or all(results)
            completions.append((batch_id, ok, "" if ok else f"{results.count(False)} keys failed", results))
        return completions

    def close(self) -> None:
        self._cache.close()

    def _submit(self, start: Callable[[], Transfer], *, always_ok: bool = False) -> int:
        with self._lock:
            transfer = start()
            batch_id = next(self._ids)
            self._batches[transfer.call] = (batch_id, transfer, always_ok)
        return batch_id


def _short(keys: list[str]) -> list[bytes]:
    """LMCache's keys hold the model's path and a salt, so they can outgrow ours."""
    return [hashlib.sha256(key.encode()).digest() for key in keys]
