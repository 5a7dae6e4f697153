"""A backend that saves only the main host pool, while there is a file `refuse` beside the model."""

from pathlib import Path
from typing import Any

from kvtarn.engines import sglang
from sglang.srt.mem_cache.hicache_storage import PoolName
from sglang.srt.runtime_context import get_model


class KvtarnStorage(sglang.KvtarnStorage):
    def batch_set_v2(self, transfers: list[Any], extra_info: Any = None) -> dict[str, list[bool]]:
        if transfers[0].name != PoolName.KV and Path(get_model().model_path).with_name("refuse").exists():
            return {transfer.name: [False] * len(transfer.keys) for transfer in transfers}
        return super().batch_set_v2(transfers, extra_info)
