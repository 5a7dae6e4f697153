"""kvtarn as a `dynamic` storage backend for SGLang's HiCache. See docs/sglang.md."""

import importlib.metadata
from typing import Any, NoReturn

import torch
from sglang.srt.mem_cache.hicache_storage import HiCacheStorage, HiCacheStorageConfig, PoolName
from sglang.srt.mem_cache.pool_host.mha import MHATokenToKVPoolHost
from sglang.srt.mem_cache.pool_host.mla import MLATokenToKVPoolHost
from sglang.srt.runtime_context import get_context

from kvtarn import MAX_OBJECT_BYTES
from kvtarn.engines import _identity
from kvtarn.engines._cache import Cache, Settings, leading

# Not their subclasses, which keep part of the state in other buffers.
_WHOLE_STATE_POOLS = (MHATokenToKVPoolHost, MLATokenToKVPoolHost)


class KvtarnStorage(HiCacheStorage):
    """Stores each page as one object, moved straight between the pool and SGLang's host memory."""

    def __init__(self, storage_config: HiCacheStorageConfig, _factory_arguments: Any = None) -> None:
        extra = storage_config.extra_config or {}
        if not extra.get("interface_v1"):
            raise ValueError('kvtarn: add "interface_v1": 1 to --hicache-storage-backend-extra-config')
        if storage_config.unified_suffixes or storage_config.unified_pool_plans:
            raise ValueError("kvtarn: the unified key scheme is not supported")
        self._config = storage_config
        self._settings = Settings.parse(extra.get("kvtarn", {}))
        self._cache: Cache | None = None

    def register_mem_pool_host(self, mem_pool_host: Any) -> None:
        pool = mem_pool_host
        if type(pool) not in _WHOLE_STATE_POOLS or not isinstance(pool.kv_buffer, torch.Tensor):
            _refuse(f"a host pool of type {type(pool).__name__}")
        super().register_mem_pool_host(pool)
        self._base = pool.kv_buffer.data_ptr()
        self._memory = memoryview(pool.kv_buffer.view(torch.uint8).numpy()).cast("B")

        addresses, sizes = pool.get_page_buffer_meta(torch.arange(pool.page_size))
        if not all(0 <= address - self._base < len(self._memory) for address in addresses):
            _refuse(f"the layout {pool.layout}, which spreads a page over several buffers")
        if sum(sizes) > MAX_OBJECT_BYTES:
            _refuse(f"pages of {sum(sizes)} bytes")
        self._cache = Cache(self._settings, self._namespace(sizes))

    def register_mem_host_pool_v2(self, host_pool: Any, host_pool_name: str) -> None:
        if host_pool_name != PoolName.KV:
            _refuse(f"a side pool, {host_pool_name}")

    def batch_exists(self, keys: list[str], extra_info: Any = None) -> int:
        return leading(self._cache.lookup(keys).result())

    def exists(self, key: str) -> bool:
        return self.batch_exists([key]) == 1

    def batch_get_v1(self, keys: list[str], host_indices: torch.Tensor, extra_info: Any = None) -> list[bool]:
        return self._cache.load(keys, self._pages(host_indices)).result()

    def batch_set_v1(self, keys: list[str], host_indices: torch.Tensor, extra_info: Any = None) -> list[bool]:
        return self._cache.save(keys, self._pages(host_indices)).result()

    def clear(self) -> None:
        self._cache.decline_to_clear()

    def close(self) -> None:
        if self._cache is not None:
            self._cache.close()

    def _copying_interface(self, *arguments: Any, **options: Any) -> NoReturn:
        raise NotImplementedError("SGLang does not use these calls when interface_v1 is set")

    get = set = batch_get = batch_set = _copying_interface

    def _pages(self, host_indices: torch.Tensor) -> list[list[memoryview]]:
        """The pieces of each page."""
        pages = len(host_indices) // self.mem_pool_host.page_size
        if pages == 0:
            return []
        addresses, sizes = self.mem_pool_host.get_page_buffer_meta(host_indices)
        starts = (address - self._base for address in addresses)
        pieces = [self._memory[start : start + size] for start, size in zip(starts, sizes, strict=True)]
        step = len(pieces) // pages
        return [pieces[first : first + step] for first in range(0, len(pieces), step)]

    def _namespace(self, piece_sizes: list[int]) -> str:
        """SGLang's keys hash the tokens and little else."""
        config, pool = self._config, self.mem_pool_host
        # Where every rank holds the same state, one rank writes it and all read it.
        rank, ranks = (0, 1) if config.is_rank_replicated else (config.tp_rank, config.tp_size)
        server = get_context().resolved_server_args_dict()
        settings = {
            "version": importlib.metadata.version("sglang"),
            "args": {name: value for name, value in server.items() if value is not None},
            "env": _identity.environment("SGLANG_", "SGL_"),
            "rank": [rank, config.pp_rank, config.attn_cp_rank, config.dcp_rank],
            "ranks": [ranks, config.pp_size, config.attn_cp_size, config.dcp_size],
            "layers": [pool.start_layer, pool.end_layer],
            "page": [type(pool), pool.dtype, pool.layout, pool.page_size, piece_sizes],
            "page_unified_layout": repr(pool.page_unified_layout),
        }
        if server["load_format"] == "dummy":
            settings["weights_seed"] = server["random_seed"]
        facts = _identity.facts_of(settings, _identity.harmless(__package__, self._settings))
        return _identity.namespace(self._settings, "sglang", config.model_name or "", facts)


def _refuse(what: str) -> NoReturn:
    raise ValueError(f"kvtarn cannot store this model's state in full: it has {what}")
