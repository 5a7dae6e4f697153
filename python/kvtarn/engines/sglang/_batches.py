"""SGLang moves 128 pages a call, one call after another. Small pages then spend their time in round trips."""

from sglang.srt.managers import cache_controller
from sglang.srt.mem_cache.hicache_storage import STORAGE_BATCH_SIZE, HiCacheStorageConfig
from sglang.srt.mem_cache.hybrid_cache import hybrid_cache_controller

from kvtarn import MAX_KEYS_PER_CALL
from kvtarn.engines.sglang._pages import Pages

# A call this large ends within the default timeout even at 100 Mbit/s.
_BATCH_BYTES = 32 << 20


def size_batches(config: HiCacheStorageConfig, pages: Pages) -> None:
    """Ranks pair their batches, so they must agree. Those that share out the layers may differ in size."""
    count = STORAGE_BATCH_SIZE
    if config.pp_size == config.attn_cp_size == 1:
        count = max(count, min(_BATCH_BYTES // pages.object_bytes, MAX_KEYS_PER_CALL) // pages.shards)
    cache_controller.STORAGE_BATCH_SIZE = hybrid_cache_controller.STORAGE_BATCH_SIZE = count
