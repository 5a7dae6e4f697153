"""kvtarn as an L2 store for LMCache's multi-process mode, as a `native_plugin`. See docs/lmcache.md."""

# Before the imports that another version would fail, with a less helpful message.
import kvtarn.engines._lmcache_version  # noqa: F401

# isort: split

import dataclasses
import functools
import hashlib
import importlib.metadata
import itertools
import json
import platform
import re
import threading
import time
from collections.abc import Callable, Sequence
from fnmatch import fnmatchcase
from typing import Any

import torch
from lmcache.v1.distributed.l2_adapters.config import L2AdapterConfigBase
from lmcache.v1.distributed.l2_adapters.native_connector_l2_adapter import NativeConnectorL2Adapter
from lmcache.v1.distributed.storage_manager import StorageManager
from lmcache.v1.memory_management import MemoryObj
from lmcache.v1.multiprocess.config import MPServerConfig

from kvtarn import Call, Completions, Layout, group_keys
from kvtarn.engines import _files, _identity, _rope
from kvtarn.engines._cache import Cache, Settings, Transfer
from kvtarn.engines._callers import held_by_callers
from kvtarn.engines._lmcache_hashes import hash_every_call
from kvtarn.engines._lmcache_trust import ENTRY, Trust
from kvtarn.engines._metrics import Exported
from kvtarn.engines._packing import commonest, layout_of

# The engines' flags under which LMCache's keys do not name the state, each with what would go wrong.
_ADAPTERS = "LMCache's keys do not cover a LoRA adapter's weights"
_POOLING = "pooling may need the outputs of tokens that a hit would skip"
_NEW_WEIGHTS = "the weights may change in place"
_CHOICES = "the pool does not hold what each token chose"
_UNTESTED = "its answers after a hit have not been tested"
_UNSAFE_FLAGS = {
    "enable-lora": _ADAPTERS,
    "lora-modules": _ADAPTERS,
    "lora-paths": _ADAPTERS,
    "enable-prompt-embeds": "LMCache's keys do not cover a prompt's embeddings",
    "mm-processor-cache-gb": "vLLM may then name images by a counter",
    "kv-offloading-size": "vLLM then puts another connector in place of the guarded one",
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
    "distributed-executor-backend": "only uni and mp are known to keep the ranks in step",
    "worker-cls": _UNTESTED,
    "scheduler-cls": _UNTESTED,
    "enable-elastic-ep": _UNTESTED,
    "enable-fault-tolerance": _UNTESTED,
    "scheduling-policy": "with priorities, vLLM takes some blocks for computed when they are not",
    "config": "the flags in that file cannot be seen. Give them instead",
}
# The values with which some of those flags are safe after all.
_SAFE_VALUES = {
    "mm-processor-cache-gb": r"[\d.]*[1-9][\d.]*",
    "runner": "generate",
    "convert": "none",
    "distributed-executor-backend": "uni|mp",
    "scheduling-policy": "fcfs",
}
# The settings of LMCache itself that cannot change an object's bytes. Every other one separates servers.
_HARMLESS = (
    *(f"server.{name}" for name in ("transport", "host", "port", "instance_id", "api_key_files", "shm_name")),
    *(f"server.{name}" for name in ("max_*workers", "grpc_*", "isolated_ipc", "*_seconds", "p2p_config")),
    *(f"server.{name}" for name in ("kv_event_log_size", "kv_load_policy")),
    *(
        f"env.LMCACHE_{name}"
        for name in ("LOG_*", "*USAGE*", "COORDINATOR_*", "*API_KEY*", "*HOST", "*PORT", "*PORT_*")
    ),
    "serde.*.kwargs.max_workers",
)
# Of a model's architecture, and of its configuration as JSON. Attention both ways within an image is safe.
_GENERATIVE = r"(ForCausalLM|ForConditionalGeneration|LMHeadModel)$"
_NOT_CAUSAL = (
    r'"is_causal": false|"(prefix_lm|is_encoder_decoder)": true'
    r'|bidirectional\w*": (true|"all")|"model_type": "\w*(hrm|diffusion|paligemma|mllama)'
)
# Fewer bytes of hash than this can be made to collide, as can the eight of `--hash-algorithm builtin`.
_SHORTEST_HASH_BYTES = 16


@dataclasses.dataclass(frozen=True, kw_only=True)
class LMCacheSettings(Settings):
    # LMCache tells a plug-in nothing about the engine but its keys. The operator gives the engine's version
    # and its whole command line, and any difference separates servers. What the engine really runs is in the
    # seal that the guard inside it puts on each key: see lmcache_vllm.py.
    engine: str
    # Shares keys that have no seal, on the operator's word that `engine` is complete and stays true. That
    # lets an engine with no guard, such as SGLang, use the pool; the gain was not measured. Off, since other
    # servers answer wrongly if that word is untrue. Turn it on only for such an engine, whose weights never
    # change while it runs. See journal/bugs/lmcache-believes-engine.md.
    # Nothing here can tell which files such an engine has read. So that word is a list with an entry for each
    # model: see _lmcache_trust.py. True vouches for none, and has the entries logged.
    trust_engine: bool | Sequence[str] = False

    def __post_init__(self) -> None:
        super().__post_init__()
        if not isinstance(self.engine, str) or not re.search(r"vllm|sglang", self.engine, re.IGNORECASE):
            raise ValueError(
                "kvtarn: engine must be the version and the whole command line of vLLM or SGLang"
            )
        trusted = self.trust_engine
        is_list = isinstance(trusted, list | tuple) and all(ENTRY.fullmatch(str(one)) for one in trusted)
        if type(trusted) is not bool and not is_list:
            raise ValueError("kvtarn: trust_engine must be true, false or a list of DIGEST@TIME, as logged")
        if re.search(r"[$`]", self.engine):
            raise ValueError("kvtarn: the flags in a variable cannot be seen. Give them in engine instead")
        if re.search(r"is.causal|non.causal|bidirectional|\bdllm", self.engine):
            raise ValueError(
                "kvtarn cannot reuse the prefixes of an engine whose attention may not be causal"
            )
        if re.search(r"VLLM_SERVER_DEV_MODE\W+[1-9]", self.engine):
            raise ValueError(
                f"kvtarn cannot reuse the prefixes of an engine with VLLM_SERVER_DEV_MODE: {_NEW_WEIGHTS}"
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
        # As a command, a module or a version, and not as a part of a path.
        run = re.findall(r"\b(vllm|sglang)(?:\.[a-z]|\s+(?:serve\b|v?\d))", self.engine.lower())
        if set(run) != {"sglang"} and "GuardedLMCacheConnector" not in self.engine:
            raise ValueError(
                "kvtarn: LMCache's own connector for vLLM stores the state of a step that has failed. In "
                '--kv-transfer-config, and so in engine, give "kv_connector": "GuardedLMCacheConnector" and '
                '"kv_connector_module_path": "kvtarn.engines.lmcache_vllm"'
            )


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
        own = {"engine_settings": settings.engine, **_settings_of_lmcache()}
        facts = _identity.facts_of(own, [*_HARMLESS, *settings.harmless])
        namespace = _identity.namespace(settings, "lmcache", "any", facts)
        hash_every_call()
        self._settings, self._has_engine = settings, own["server"] is not None
        self._completions = Completions()
        self._cache = Cache(settings, namespace, self._completions)
        self._lock = threading.Lock()
        self._ids = itertools.count()
        entries = () if isinstance(settings.trust_engine, bool) else settings.trust_engine
        self._trust = Trust(entries, settings.engine, settings.harmless)
        self._batches: dict[Call[Any], _Batch] = {}
        self._tally = Exported("lmcache_kvtarn_")
        # LMCache wraps this in an adapter of its own, once it is made.
        self._wrappers = functools.cache(lambda: held_by_callers(NativeConnectorL2Adapter))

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
        layout = _layout_of_batch()
        return self._submit("save", keys, buffers, lambda ours: self._cache.save(ours, buffers, (), layout))

    def drain_completions(self) -> list[tuple[int, bool, str, list[bool]]]:
        """For each batch that has ended: its id, whether it is ok, why not, and the result for each key."""
        # LMCache keeps each stored key's size until it deletes that key, which here it never does. Only this
        # thread uses them.
        for wrapper in self._wrappers():
            wrapper._key_sizes.clear()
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
            try:
                transfer = start(self._pool_keys(keys))
            except LookupError as doubt:
                transfer = self._cache.refuse(len(keys), doubt)
            batch = _Batch(next(self._ids), call, [buffer.nbytes for buffer in buffers], transfer)
            self._batches[batch.transfer.call] = batch
        return batch.number

    def _pool_keys(self, keys: list[str]) -> list[bytes]:
        """Raises if these keys may not name their state. Only the keys say which model is served."""
        if not all(map(_has_a_strong_hash, keys)):
            raise LookupError(
                "a collision of LMCache's hashes would be a wrong answer; use --hash-algorithm blake3"
            )
        names = [key.split("@")[0] for key in keys]
        files = {name: self._files_of(name) if self._has_engine else "" for name in set(names)}
        return [pool_key(key, files[name]) for key, name in zip(keys, names, strict=True)]

    def _files_of(self, name: str) -> str:
        """What a key must say of its model's files, which is nothing if a seal names them."""
        model, _, seal = name.partition(_identity.SEAL_MARK)
        if seal.startswith(_identity.NO_SEAL):
            raise LookupError(f"the state of {model} is not shared. Its engine's log says why")
        if not seal and not self._settings.trust_engine:
            raise LookupError(
                f"the engine that runs {model} does not use GuardedLMCacheConnector, so its settings and "
                "weights cannot be seen, and its state is not shared. See docs/lmcache.md"
            )
        files = "" if seal else self._trust.digest_of(model)
        is_guarded = bool(seal) and "sglang" not in self._settings.engine.lower()
        is_vouched_for = any(fnmatchcase(f"model.{model}", one) for one in self._settings.harmless)
        if not is_vouched_for and (reason := _doubt_about(name, is_guarded=is_guarded)):
            raise LookupError(
                f"{model} {reason}, so its state is not shared. If its state depends only on the tokens "
                f'before it, add "model.{model}" to "harmless"'
            )
        return files

    def _count(self, batch: _Batch) -> None:
        self._tally.add("wait_seconds", batch.call, time.monotonic() - batch.began)
        if batch.call == "lookup":
            self._tally.add("lookups", batch.transfer.stopped_by() or "whole")
        elif batch.call == "load":
            batch.transfer.count_load(self._tally, batch.sizes)
        else:
            batch.transfer.count_saves(self._tally, batch.sizes)
            self._cache.count_packing(self._tally)


def _layout_of_batch() -> Layout | None:
    """LMCache passes bare memory, while its caller holds the objects. Each is [K or V, layer, token, row]."""
    lists = (held for held in held_by_callers(list) if held and issubclass(type(held[0]), MemoryObj))
    described = (one.metadata for one in next(lists, []))
    return commonest(
        layout_of(zip(it.dtypes or [it.dtype], it.shapes or [it.shape], strict=False)) for it in described
    )


def _settings_of_lmcache() -> dict[str, Any]:
    """It packs and groups the state as these say, and its keys do not show that."""
    adapters, servers = held_by_callers(L2AdapterConfigBase), held_by_callers(MPServerConfig)
    # Its benchmark has neither a server nor a manager.
    if not adapters or (held_by_callers(StorageManager) and not servers):
        raise ValueError(
            "kvtarn cannot see how LMCache packs the state. Start it with lmcache server --l2-adapter"
        )
    if any(server.engine_type != "default" or server.server_modules for server in servers):
        raise ValueError(
            "kvtarn cannot run with LMCache's --engine-type blend or --server-module: what they store is not "
            "known to be the state that the engine would compute"
        )
    if any(server.shm_name != "" for server in servers):
        raise ValueError(
            "kvtarn cannot run with LMCache's --shm-name: if an engine dies while it copies a chunk there, "
            "LMCache stores whatever that memory held"
        )
    if any(server.null_block_id != 0 for server in servers):
        raise ValueError(
            "kvtarn cannot run with LMCache's --null-block-id: vLLM's empty block is block 0, and LMCache "
            "would store that as a chunk's recurrent state"
        )
    return {
        "version": importlib.metadata.version("lmcache"),
        "server": servers[0] if servers else None,
        # One adapter may be inside another.
        "serde": [adapter.serde_config for adapter in adapters],
        "env": _identity.environment("LMCACHE_"),
        # The same command line picks other kernels and types on other hardware.
        "hardware": [
            platform.machine(),
            {torch.cuda.get_device_capability(n) for n in range(torch.cuda.device_count())},
        ],
    }


@functools.lru_cache
def _doubt_about(name: str, *, is_guarded: bool) -> str | None:
    """From the model's configuration. A key does not say which commit its engine runs, so all must pass."""
    try:
        files = _files.configurations(name.partition(_identity.SEAL_MARK)[0])
        configs = [json.loads(file.read_text()) for file in files]
        generates = all(re.search(_GENERATIVE, config["architectures"][0]) for config in configs)
    except (OSError, ValueError, TypeError, LookupError):
        configs = []
    if not configs:
        return "has no config.json that LMCache's server can read"
    if not generates or re.search(_NOT_CAUSAL, json.dumps(configs)):
        return "is not plainly a causal model that generates text"
    if not is_guarded and (kinds := [kind for config in configs for kind, _ in _rope.scalings(config)]):
        return f"has {min(kinds)}, which its engine may scale by the longest sequence in each batch"
    return None


def _has_a_strong_hash(key: str) -> bool:
    """A key reads MODEL@RANK@GROUP@HASH, and then perhaps @SALT."""
    parts = key.split("@")
    return len(parts) >= 4 and len(parts[3]) >= 2 * _SHORTEST_HASH_BYTES


def pool_key(key: str, files: str = "") -> bytes:
    """The pool's key for one of LMCache's, which holds the model's path and a salt, and so can be too long.
    `files` names the model's files, if the key has no seal that does.

    A chunk's objects for all ranks and groups of layers are grouped. Neighbouring chunks cannot be, since
    LMCache does not say where in a prompt a batch begins.
    """
    chunk_hash = key.split("@")[3]
    return group_keys([chunk_hash])[0] + hashlib.sha256((files + key).encode()).digest()
