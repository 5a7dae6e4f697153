"""A backend that loses pages of its next save, if there is a file `refuse` or `evict` beside the model.

Only the first rank does, and it then removes the file. Loads wait for as long as there is a file `stall`, and
make a file `stalled`.
"""

import time
from pathlib import Path
from typing import Any

from kvtarn.engines import sglang
from sglang.srt.mem_cache.hicache_storage import PoolName
from sglang.srt.runtime_context import get_model


class KvtarnStorage(sglang.KvtarnStorage):
    def batch_set_v1(self, keys: list[str], host_indices: Any, extra_info: Any = None) -> list[bool]:
        refuse, evict = (Path(get_model().model_path).with_name(name) for name in ("refuse", "evict"))
        if self._config.tp_rank == 0 and refuse.exists():
            refuse.unlink()
            return [False] * len(keys)
        saved = super().batch_set_v1(keys, host_indices, extra_info)
        if self._config.tp_rank == 0 and evict.exists():
            (second_page,) = self._pages[PoolName.KV].keys(self._names.of(keys)[1:2])
            assert self._cache and self._cache._client.remove(second_page)
            evict.unlink()
        return saved

    def batch_get_v1(self, keys: list[str], host_indices: Any, extra_info: Any = None) -> list[bool]:
        while (stall := Path(get_model().model_path).with_name("stall")).exists():
            stall.with_name("stalled").touch()
            time.sleep(0.01)
        return super().batch_get_v1(keys, host_indices, extra_info)
