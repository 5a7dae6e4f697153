"""kvtarn as an L2 store for LMCache's multi-process mode, as a `native_plugin`. See docs/lmcache.md."""

import dataclasses
import hashlib
import importlib.metadata
import itertools
import threading
import time
from collections.abc import Callable
from typing import Any

from kvtarn import Call, Completions
from kvtarn.engines import _identity
from kvtarn.engines._cache import Cache, Settings, Transfer
from kvtarn.engines._metrics import Exported


@dataclasses.dataclass(frozen=True, kw_only=True)
class LMCacheSettings(Settings):
    # LMCache's keys name the model and the rank, and it tells a plug-in nothing else about the engine. So the
    # operator gives the engine's version and its whole command line, and any difference separates servers.
    engine: str


@dataclasses.dataclass
class _Batch:
    number: int
    call: str  # "lookup", "load" or "save".
    sizes: list[int]
    transfer: Transfer
    began: float = dataclasses.field(default_factory=time.monotonic)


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
        self._batches: dict[Call[Any], _Batch] = {}
        self._tally = Exported("lmcache_kvtarn_")

    def event_fd(self) -> int:
        return self._completions.fileno()

    def submit_batch_exists(self, keys: list[str]) -> int:
        return self._submit("lookup", [], lambda: self._cache.lookup(_short(keys)))

    def submit_batch_get(self, keys: list[str], buffers: list[memoryview]) -> int:
        # A batch interleaves ranks and groups, so it is not a prefix.
        return self._submit("load", buffers, lambda: self._cache.load(_short(keys), buffers, past_gaps=True))

    def submit_batch_set(self, keys: list[str], buffers: list[memoryview]) -> int:
        return self._submit("save", buffers, lambda: self._cache.save(_short(keys), buffers))

    def drain_completions(self) -> list[tuple[int, bool, str, list[bool]]]:
        """For each batch that has ended: its id, whether it is ok, why not, and the result for each key."""
        with self._lock:
            ended = [self._batches.pop(call) for call in self._completions.drain()]
        completions = []
        for batch in ended:
            self._count(batch)
            # LMCache throws away the answers of a lookup that is not "ok", so a miss must not make it so.
            failure = None if batch.call == "lookup" else batch.transfer.stopped_by()
            completions.append((batch.number, failure is None, failure or "", batch.transfer.result()))
        return completions

    def close(self) -> None:
        self._cache.close()

    def _submit(self, call: str, buffers: list[memoryview], start: Callable[[], Transfer]) -> int:
        with self._lock:
            batch = _Batch(next(self._ids), call, [buffer.nbytes for buffer in buffers], start())
            self._batches[batch.transfer.call] = batch
        return batch.number

    def _count(self, batch: _Batch) -> None:
        self._tally.add("wait_seconds", batch.call, time.monotonic() - batch.began)
        if batch.call == "lookup":
            self._tally.add("lookups", batch.transfer.stopped_by() or "whole")
        elif batch.call == "load":
            batch.transfer.count_load(self._tally, batch.sizes)
        else:
            batch.transfer.count_saves(self._tally, batch.sizes)


def _short(keys: list[str]) -> list[bytes]:
    """LMCache's keys hold the model's path and a salt, so they can outgrow ours."""
    return [hashlib.sha256(key.encode()).digest() for key in keys]
