"""kvtarn as an L2 store for LMCache's multi-process mode, as a `native_plugin`. See docs/lmcache.md."""

import dataclasses
import hashlib
import importlib.metadata
import itertools
import re
import threading
import time
from collections.abc import Callable
from typing import Any

from kvtarn import Call, Completions
from kvtarn.engines import _identity
from kvtarn.engines._cache import Cache, Settings, Transfer
from kvtarn.engines._metrics import Exported

# The engines' flags under which LMCache's keys do not name the state, each with what would go wrong.
_ADAPTERS = "LMCache's keys do not cover a LoRA adapter's weights"
_POOLING = "pooling may need the outputs of tokens that a hit would skip"
_NEW_WEIGHTS = "the weights may change in place"
_CHOICES = "the pool does not hold what each token chose"
_UNSAFE_FLAGS = {
    "enable-lora": _ADAPTERS,
    "lora-modules": _ADAPTERS,
    "lora-paths": _ADAPTERS,
    "enable-prompt-embeds": "LMCache's keys do not cover a prompt's embeddings",
    "mm-processor-cache-gb": "vLLM may then name images by a counter",
    "runner": _POOLING,
    "convert": _POOLING,
    "pooler-config": _POOLING,
    "is-embedding": _POOLING,
    "weight-transfer-config": _NEW_WEIGHTS,
    "worker-extension-cls": _NEW_WEIGHTS,
    "enable-sleep-mode": _NEW_WEIGHTS,
    "enable-memory-saver": _NEW_WEIGHTS,
    "enable-return-routed-experts": _CHOICES,
    "enable-return-indexer-topk": _CHOICES,
    "video-pruning-rate": "a hit past a video would leave the later tokens' positions wrong",
    "config": "the flags in that file cannot be seen. Give them instead",
}
# The values with which some of those flags are safe after all.
_SAFE_VALUES = {"mm-processor-cache-gb": r"[\d.]*[1-9][\d.]*", "runner": "generate", "convert": "none"}
# Fewer bytes of hash than this can be made to collide, as can the eight of `--hash-algorithm builtin`.
_SHORTEST_HASH_BYTES = 16
_WEAK_HASH = RuntimeError(
    "a collision of LMCache's hashes would be a wrong answer; use --hash-algorithm blake3"
)


@dataclasses.dataclass(frozen=True, kw_only=True)
class LMCacheSettings(Settings):
    # LMCache's keys name the model and the rank, and it tells a plug-in nothing else about the engine. So the
    # operator gives the engine's version and its whole command line, and any difference separates servers.
    engine: str

    def __post_init__(self) -> None:
        super().__post_init__()
        if not isinstance(self.engine, str) or not re.search(r"vllm|sglang", self.engine, re.IGNORECASE):
            raise ValueError(
                "kvtarn: engine must be the version and the whole command line of vLLM or SGLang"
            )
        if re.search(r"[$`]", self.engine):
            raise ValueError("kvtarn: the flags in a variable cannot be seen. Give them in engine instead")
        if re.search(r"is.causal|non.causal|bidirectional|\bdllm", self.engine):
            raise ValueError(
                "kvtarn cannot reuse the prefixes of an engine whose attention may not be causal"
            )
        # As a flag, an argument in Python, or a key in JSON or YAML. Both engines also take any beginning of
        # a flag's name.
        for flag, argument, value in re.findall(
            r"(?<![\w-])(?:--([\w-]+)|(\w[\w-]*)(?=['\"]?\s*[=:]))(?=[\s=:'\"]*([\w.]*))", self.engine
        ):
            given = (flag or argument).replace("_", "-")
            for name, reason in _UNSAFE_FLAGS.items():
                is_safe = name in _SAFE_VALUES and re.fullmatch(_SAFE_VALUES[name], value)
                if (name.startswith(given) if flag else name == given) and not is_safe:
                    raise ValueError(f"kvtarn cannot reuse the prefixes of an engine with --{name}: {reason}")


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
        return self._submit("lookup", keys, [], self._cache.lookup)

    def submit_batch_get(self, keys: list[str], buffers: list[memoryview]) -> int:
        # A batch interleaves ranks and groups, so it is not a prefix.
        return self._submit(
            "load", keys, buffers, lambda ours: self._cache.load(ours, buffers, past_gaps=True)
        )

    def submit_batch_set(self, keys: list[str], buffers: list[memoryview]) -> int:
        return self._submit("save", keys, buffers, lambda ours: self._cache.save(ours, buffers))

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

    def _submit(
        self, call: str, keys: list[str], buffers: list[memoryview], start: Callable[[list[bytes]], Transfer]
    ) -> int:
        with self._lock:
            if all(map(_has_a_strong_hash, keys)):
                transfer = start(_short(keys))
            else:
                transfer = self._cache.refuse(len(keys), _WEAK_HASH)
            batch = _Batch(next(self._ids), call, [buffer.nbytes for buffer in buffers], transfer)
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


def _has_a_strong_hash(key: str) -> bool:
    """A key reads MODEL@RANK@GROUP@HASH, and then perhaps @SALT."""
    parts = key.split("@")
    return len(parts) >= 4 and len(parts[3]) >= 2 * _SHORTEST_HASH_BYTES


def _short(keys: list[str]) -> list[bytes]:
    """LMCache's keys hold the model's path and a salt, so they can outgrow ours."""
    return [hashlib.sha256(key.encode()).digest() for key in keys]
