"""One of SGLang's host pools, seen as objects: their keys, and the memory of each."""

import bisect
import hashlib
from typing import Any, NoReturn

import torch
from sglang.srt.mem_cache.hicache_storage import HiCacheStorageConfig, PoolName, l3_page_span

from kvtarn import MAX_OBJECT_BYTES, Layout
from kvtarn.engines._packing import layout_of

# By exact name, since their subclasses keep part of the state in other buffers.
_ATTENTION_POOLS = ("MHATokenToKVPoolHost", "AsymmetricMHATokenToKVPoolHost")
_KNOWN_POOLS = (*_ATTENTION_POOLS, "MLATokenToKVPoolHost", "MambaPoolHost", "DSAIndexerPoolHost")
_KNOWN_LAYOUTS = ("layer_first", "page_first", "page_first_direct", "page_head")


class Pages:
    """Each page is one object, or one for each shard of its heads. A key is the page's name and then a
    tag."""

    def __init__(self, name: str, pool: Any, config: HiCacheStorageConfig, head_shards: int | None) -> None:
        kind = type(pool).__name__
        if kind not in _KNOWN_POOLS:
            refuse(
                f"a host pool of type {kind}. See the table of models in docs/engines.md. If yours is "
                "accepted there, leave out the flags that change its cache. If not, serve it with vLLM's "
                "connector where that accepts it, or without --hicache-storage-backend"
            )
        if pool.layout not in _KNOWN_LAYOUTS:
            refuse(f"the untested host layout {pool.layout}. Use --hicache-mem-layout page_first")
        self._pool, self._span = pool, l3_page_span(pool)

        # SGLang has only the first rank save what all ranks hold. Beside latent attention, each rank still
        # has its own part of a recurrent state, and of a draft model's heads.
        own_part = kind == "MambaPoolHost" or (
            kind in _ATTENTION_POOLS and name in (PoolName.DRAFT, PoolName.DRAFT_SWA)
        )
        rank, ranks = (
            (0, 1) if config.is_rank_replicated and not own_part else (config.tp_rank, config.tp_size)
        )
        self.is_shared = ranks < config.tp_size  # Other ranks hold these very pages.
        self.shards = 1
        if (
            head_shards
            and kind == "MHATokenToKVPoolHost"
            and pool.layout == "page_head"
            and not (config.is_rank_replicated)
        ):
            self.shards = head_shards // ranks
            if head_shards % ranks != 0 or pool.head_num % self.shards != 0:
                raise ValueError(
                    f"kvtarn: {ranks} ranks of {pool.head_num} heads make no {head_shards} shards"
                )

        storages = {buffer.untyped_storage().data_ptr(): buffer for buffer in pool.get_hybrid_pool_buffer()}
        self._starts = sorted(storages)
        as_bytes = (
            torch.empty(0, dtype=torch.uint8).set_(storages[at].untyped_storage()) for at in self._starts
        )
        self._memory = [memoryview(tensor.numpy()) for tensor in as_bytes]
        try:
            sizes = [len(piece) for piece in self.objects(torch.arange(self._span))[0]]
        except (ValueError, NotImplementedError) as error:
            refuse(f"a {kind} whose pages cannot be addressed ({error})")
        self.object_bytes = sum(sizes)
        if self.object_bytes > MAX_OBJECT_BYTES:
            refuse(f"pages of {self.object_bytes} bytes")
        self.layout = _layout_of(pool, self.shards, self.object_bytes)

        total = ranks * self.shards
        self.description = f"{total} x {kind} {pool.layout} {pool.dtype} {self._span} {sizes}"
        held = range(rank * self.shards, (rank + 1) * self.shards)
        self._tags = [hashlib.sha256(f"{name} {self.description} {n}".encode()).digest()[:16] for n in held]

    def keys(self, names: list[bytes]) -> list[bytes]:
        return [page + tag for page in names for tag in self._tags]

    def objects(self, host_indices: torch.Tensor) -> list[list[memoryview]]:
        """The pieces of each object, in the order of keys()."""
        count = len(host_indices) // self._span * self.shards
        if count == 0:
            return []
        if self.shards == 1:
            addresses, sizes = self._pool.get_page_buffer_meta(host_indices)
        else:
            addresses, sizes = self._pool.get_split_heads_page_buffer_meta(host_indices, self.shards)
        pieces = [self._piece(address, size) for address, size in zip(addresses, sizes, strict=True)]
        step = len(pieces) // count
        return [pieces[first : first + step] for first in range(0, len(pieces), step)]

    def by_page(self, succeeded: list[bool]) -> list[bool]:
        return [all(succeeded[n : n + self.shards]) for n in range(0, len(succeeded), self.shards)]

    def _piece(self, address: int, size: int) -> memoryview:
        index = bisect.bisect_right(self._starts, address) - 1
        start = address - self._starts[index]
        if index < 0 or start + size > len(self._memory[index]):
            raise ValueError("a page lies outside the pool's buffers")
        return self._memory[index][start : start + size]


def _layout_of(pool: Any, shards: int, object_bytes: int) -> Layout | None:
    """A page has one half for keys and one for values, or is all latent. Other pools have no one row."""
    halves = {"MHATokenToKVPoolHost": 2, "MLATokenToKVPoolHost": 1}.get(type(pool).__name__)
    if halves is None:
        return None
    if pool.layout == "page_head":
        planes = halves * pool.head_num // shards
    else:
        planes = halves * (1 if pool.layout == "page_first" else pool.layer_num)
    row = object_bytes // pool.dtype.itemsize // planes // pool.page_size
    return layout_of([(pool.dtype, (planes, pool.page_size, row))])


def refuse(what: str) -> NoReturn:
    raise ValueError(f"kvtarn cannot store this model's state in full: it has {what}")
