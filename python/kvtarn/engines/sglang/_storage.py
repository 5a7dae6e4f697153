"""SGLang's calls. They come from its prefetch and backup threads, and may wait."""

import dataclasses
import logging
import os
import threading
import time
from collections.abc import Callable, Iterable
from typing import Any, NoReturn

import psutil
import sglang
import torch
from sglang.kernels.ops.quantization import fp8_kernel
from sglang.srt.mem_cache.hicache_storage import (
    HiCacheStorage,
    HiCacheStorageConfig,
    PoolHitPolicy,
    PoolName,
    PoolTransfer,
    PoolTransferResult,
)
from sglang.srt.mem_cache.hybrid_cache.hybrid_cache_controller import HybridCacheController
from sglang.srt.observability.metrics_collector import StorageMetrics
from sglang.srt.runtime_context import get_context, get_model, get_serving, process_model_config

from kvtarn import MAX_KEYS_PER_CALL, Buffer
from kvtarn.engines import _files, _identity, _weights
from kvtarn.engines._accounts import account_of
from kvtarn.engines._cache import Cache, Settings, Transfer, leading
from kvtarn.engines._metrics import Exported
from kvtarn.engines.sglang._batches import size_batches
from kvtarn.engines.sglang._holes import watch_saves
from kvtarn.engines.sglang._names import PageNames, Prefixes
from kvtarn.engines.sglang._pages import Pages, refuse
from kvtarn.engines.sglang._prefetches import watch_prefetches
from kvtarn.engines.sglang._reuse import check_server
from kvtarn.engines.sglang._turns import watch_queue

_requests_log = logging.getLogger("kvtarn.requests")


@dataclasses.dataclass(frozen=True, kw_only=True)
class SGLangSettings(Settings):
    """docs/sglang.md describes it."""

    # Cuts each page by KV head into this many objects, so that servers whose tensor-parallel sizes divide it
    # share state; the gain was not measured. Off, since it needs --hicache-mem-layout page_head and can make
    # more, smaller objects. Set it when servers of one model differ in that size. No journal entry covers it;
    # journal/engines-first-token.md weighs the same cut for vLLM.
    head_shards: int | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.head_shards is not None and (type(self.head_shards) is not int or self.head_shards < 1):
            raise ValueError("kvtarn: head_shards must be a whole number, at least 1")


class KvtarnStorage(HiCacheStorage):
    """Moves pages straight between the pool and SGLang's host memory."""

    rank_keyed_mha_drafts = True

    def __init__(self, storage_config: HiCacheStorageConfig, _factory_arguments: Any = None) -> None:
        extra = storage_config.extra_config or {}
        if not extra.get("interface_v1"):
            raise ValueError('kvtarn: add "interface_v1": 1 to --hicache-storage-backend-extra-config')
        if storage_config.unified_suffixes or storage_config.unified_pool_plans:
            raise ValueError("kvtarn: the unified key scheme is not supported")
        self._config = storage_config
        self._settings = SGLangSettings.parse(extra.get("kvtarn", {}))
        check_server(self._settings.harmless)
        watch_prefetches()
        watch_saves()
        watch_queue()
        self._names = PageNames(has_prefixes=_passes_prefixes())
        self._pages: dict[str, Pages] = {}
        self._cache: Cache | None = None
        self._weights = _current_weights()
        self._tally = Exported("sglang:kvtarn_")
        self._stats_lock = threading.Lock()
        self._stats = StorageMetrics()

    def register_mem_pool_host(self, mem_pool_host: Any) -> None:
        super().register_mem_pool_host(mem_pool_host)
        self.register_mem_host_pool_v2(mem_pool_host, PoolName.KV)
        size_batches(self._config, self._pages[PoolName.KV])
        self._prefixes = Prefixes(self._names, self._pages[PoolName.KV].keys)
        # A server's ranks on one host are children of one process.
        ranks = f"{os.getppid()} {self._config.dp_rank}" if self._pages[PoolName.KV].is_shared else None
        self._cache = Cache(self._settings, self._namespace(), share_with=ranks)

    def register_mem_host_pool_v2(self, host_pool: Any, host_pool_name: str) -> None:
        if host_pool_name == PoolName.KV and host_pool is not self.mem_pool_host:
            refuse("two different pools of the name kv")
        name = str(host_pool_name)
        self._pages[name] = Pages(name, host_pool, self._config, self._settings.head_shards)

    # Lookups.

    def exists(self, key: str) -> bool:
        return self.batch_exists([key]) == 1

    def batch_exists(self, keys: list[str], extra_info: Any = None) -> int:
        return self.batch_exists_v2(keys, None, extra_info).kv_hit_pages

    def batch_exists_v2(
        self, keys: list[str], pool_transfers: list[PoolTransfer] | None = None, extra_info: Any = None
    ) -> PoolTransferResult:
        """The lengths of prefix, in pages, after which every pool has what it needs."""
        transfers, began = pool_transfers or [], time.monotonic()
        self._check_weights()
        lookups = self._look_up(self._names.to_look_up(keys, _prefix_in(extra_info)), transfers)
        found = {
            name: self._pages[name].by_page([key for lookup in some for key in lookup.result()])
            for name, some in lookups.items()
        }

        hits = {PoolName.KV: leading(found[PoolName.KV])}
        restorable = range(1, hits[PoolName.KV] + 1)
        for transfer in transfers:
            own = _restorable(transfer, found[transfer.name][: hits[PoolName.KV]])
            hits[transfer.name] = max(own, default=0)
            restorable = [pages for pages in restorable if pages in own]
        hit = max(restorable, default=0)

        outcomes = {outcome for some in lookups.values() for lookup in some for outcome in lookup.outcomes()}
        reason = min(
            outcomes - {"found", "miss"}, default="no_checkpoint" if hit < hits[PoolName.KV] else "miss"
        )
        self._tally.add("lookups", "whole" if hit == len(keys) else reason)
        self._tally.add("wait_seconds", "lookup", seconds := time.monotonic() - began)
        ending = "" if hit == len(keys) else f", stopped by {reason}"
        _explain(extra_info, f"{hit} of {len(keys)} pages in the pool{ending}; lookup {1e3 * seconds:.1f} ms")
        return PoolTransferResult(hit, hits, list(restorable))

    def pages_before_a_hole(self, hashes: list[str], transfers: Iterable[PoolTransfer]) -> int:
        """How many of a prompt's pages come before the first that is known to be missing."""
        whole = [transfer for transfer in transfers if transfer.hit_policy == PoolHitPolicy.ALL_PAGES]
        counts = []
        for name, some in self._look_up(self._names.of(hashes), whole).items():
            may_be_there = [outcome != "miss" for lookup in some for outcome in lookup.outcomes()]
            counts.append(leading(self._pages[name].by_page(may_be_there)))
        return min(counts)

    def _look_up(self, names: list[bytes], transfers: list[PoolTransfer]) -> dict[str, list[Transfer]]:
        lookups = {}
        for name in dict.fromkeys([PoolName.KV, *(transfer.name for transfer in transfers)]):
            keys = self._pages[name].keys(names)
            batches = range(0, len(keys), MAX_KEYS_PER_CALL)
            lookups[name] = [self._cache.lookup(keys[n : n + MAX_KEYS_PER_CALL]) for n in batches]
        return lookups

    # Loads and saves. The first version of the interface is for the main pool, and the second for the others.

    def batch_get_v1(self, keys: list[str], host_indices: torch.Tensor, extra_info: Any = None) -> list[bool]:
        transfer = PoolTransfer(PoolName.KV, host_indices, keys=keys)
        return self.batch_get_v2([transfer], extra_info)[PoolName.KV]

    def batch_set_v1(self, keys: list[str], host_indices: torch.Tensor, extra_info: Any = None) -> list[bool]:
        return self.batch_set_v2([PoolTransfer(PoolName.KV, host_indices, keys=keys)], extra_info)[
            PoolName.KV
        ]

    def batch_get_v2(self, transfers: list[PoolTransfer], extra_info: Any = None) -> dict[str, list[bool]]:
        def load(pages: Pages, hashes: list[str], objects: list[Buffer]) -> Transfer:
            keys = pages.keys(self._names.to_load(hashes, _prefix_in(extra_info)))
            return self._cache.load(keys, objects, shared=pages.is_shared)

        return self._move(transfers, load, "load", extra_info)

    def batch_set_v2(self, transfers: list[PoolTransfer], extra_info: Any = None) -> dict[str, list[bool]]:
        prefix = _prefix_in(extra_info)
        before = self._prefixes.keys(prefix)

        def save(pages: Pages, hashes: list[str], objects: list[Buffer]) -> Transfer:
            return self._cache.save(pages.keys(self._names.of(hashes, prefix)), objects, before, pages.layout)

        results = self._move(transfers, save, "save")
        self._cache.count_packing(self._tally)
        return results

    def _move(
        self, transfers: list[PoolTransfer], start: Callable[..., Transfer], call: str, extra_info: Any = None
    ) -> dict[str, list[bool]]:
        results: dict[str, list[bool]] = {transfer.name: [] for transfer in transfers}
        began, started = time.monotonic(), []
        self._check_weights()
        for transfer in filter(lambda transfer: transfer.keys, transfers):
            pages = self._pages[transfer.name]
            objects = pages.objects(transfer.host_indices)
            if len(transfer.keys) * pages.shards != len(objects):
                results[transfer.name] += [False] * len(transfer.keys)
            else:
                started.append((transfer.name, pages, start(pages, transfer.keys, objects)))

        moved_pages = moved_bytes = 0
        for name, pages, moving in started:
            results[name] += (succeeded := pages.by_page(moving.result()))
            count = moving.count_load if call == "load" else moving.count_saves
            count(self._tally, [pages.object_bytes] * moving.size)
            moved_pages += sum(succeeded)
            moved_bytes += sum(moving.result()) * pages.object_bytes
        seconds = time.monotonic() - began
        self._tally.add("wait_seconds", call, seconds)
        if call == "load":
            loads = [moving for _, _, moving in started]
            outcome = next(filter(None, map(Transfer.stopped_by, loads)), "whole")
            _explain(extra_info, f"{moved_pages} pages; {account_of(loads, outcome, began, began + seconds)}")
        if self._config.enable_storage_metrics and moved_pages:
            kind = "prefetch" if call == "load" else "backup"
            with self._stats_lock:
                getattr(self._stats, f"{kind}_pgs").append(moved_pages)
                getattr(self._stats, f"{kind}_bandwidth").append(moved_bytes / (1 << 30) / seconds)
        return results

    def get_stats(self) -> StorageMetrics:
        with self._stats_lock:
            stats, self._stats = self._stats, StorageMetrics()
        return stats

    def clear(self) -> None:
        self._cache.decline_to_clear()

    def close(self) -> None:
        if self._cache is not None:
            self._cache.close()

    def _copying_interface(self, *arguments: Any, **options: Any) -> NoReturn:
        raise NotImplementedError("SGLang does not use these calls when interface_v1 is set")

    get = set = batch_get = batch_set = _copying_interface

    def _check_weights(self) -> None:
        """An operator may announce new weights that were written by a way that SGLang does not see."""
        if self._weights != _current_weights():
            _weights.note_change()

    def _namespace(self) -> str:
        """SGLang's keys hash the tokens and little else."""
        config, pool = self._config, self.mem_pool_host
        server = get_context().resolved_server_args_dict()
        settings = {
            "version": sglang.__version__,
            "args": {name: value for name, value in server.items() if value is not None},
            # As SGLang has read it, which may be from within the weights' file, or before an edit.
            "hf_config": process_model_config().hf_config,
            "files": _model_files(server),
            "env": _identity.environment("SGLANG_", "SGL_"),
            "rank": [config.pp_rank, config.attn_cp_rank, config.dcp_rank],
            "ranks": [config.pp_size, config.attn_cp_size, config.dcp_size],
            "layers": [pool.start_layer, pool.end_layer],
            "pages": self._pages[PoolName.KV].description,
            "hicache_storage_pass_prefix_keys": self._names.has_prefixes,
        }
        if torch.version.hip:  # AMD's GPUs have two formats of FP8 under one flag. The host sees only bytes.
            settings["hardware"] = ["ROCm", fp8_kernel.fp8_dtype]
        if server["load_format"] == "dummy":
            settings["weights_seed"] = [server["random_seed"], config.tp_size]
        path = server["model_path"]
        served_name = server["served_model_name"] or path
        # SGLang's name for the model is its served name, and then the format and type of its pages.
        settings["format"] = (config.model_name or "").removeprefix(served_name)
        model = _identity.model_name(self._settings, path, served_name)
        aliases = {path: model}
        facts = _identity.facts_of(
            settings, _identity.harmless(__package__, self._settings.harmless), aliases, _launched_at()
        )
        return _identity.namespace(self._settings, "sglang", model, facts)


def _model_files(server: dict[str, Any]) -> dict[str, dict[str, str]]:
    model, draft = process_model_config(), "speculative_draft_model"
    sources = {
        "model": _files.Source(model.model_path, model.revision),
        "tokenizer": _files.Source(server["tokenizer_path"], server["revision"]),
        "draft": _files.Source(server[f"{draft}_path"], server[f"{draft}_revision"]),
        "draft_adapter": _files.Source(server["uno_lora_path"]),
        "cpu_experts": _files.Source(server["kt_weight_path"]),
    }
    return _files.of_models(sources, server["download_dir"], _launched_at())


def _launched_at() -> float:
    """When SGLang began to start its processes. What it had read by then counts among its arguments."""
    run = os.environ.get("SGLANG_RUN_ID")  # As in sglang-run-1799547921.5-42. Ray's actors may lack it.
    return float(run.split("-")[2]) if run else psutil.Process().create_time()


def _prefix_in(extra_info: Any) -> list[str]:
    return getattr(extra_info, "prefix_keys", None) or []


def _explain(extra_info: Any, what: str) -> None:
    if request := (getattr(extra_info, "extra_info", None) or {}).get("request_id"):
        _requests_log.info("kvtarn: request %s: %s", request, what)


def _passes_prefixes() -> bool:
    """SGLang takes `hicache_storage_pass_prefix_keys` out of the configuration that it gives a backend."""
    given = get_context().resolved_server_args_dict()["hicache_storage_backend_extra_config"]
    return bool(HybridCacheController.parse_storage_backend_extra_config(given)[-1])


def _current_weights() -> tuple[Any, ...]:
    return get_model().model_path, get_serving().weight_version


def _restorable(transfer: PoolTransfer, found: list[bool]) -> set[int]:
    """The lengths of prefix after which one pool has what it needs."""
    if transfer.hit_policy == PoolHitPolicy.ALL_PAGES:
        return set(range(1, leading(found) + 1))
    if transfer.hit_policy != PoolHitPolicy.TRAILING_PAGES:
        return set()
    window, run, lengths = max(1, len(transfer.keys or ())), 0, set()
    for length, page in enumerate(found, 1):
        run = run + 1 if page else 0
        if run >= min(window, length):
            lengths.add(length)
    return lengths
