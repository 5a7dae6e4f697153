"""LMCache's connector for vLLM, which here stores nothing once a step has failed. See docs/lmcache.md.

LMCache's own stores a failed step's blocks too, and its server outlives the engine and publishes them.
"""

import itertools
from typing import Any

# Not the class itself: --kv-offloading-size makes vLLM look here for that name, and it must not find it.
from lmcache.integration.vllm import lmcache_mp_connector

from kvtarn.engines._steps import Steps


class GuardedLMCacheConnector(lmcache_mp_connector.LMCacheMPConnector):
    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any = None) -> None:
        # A worker sees only its own failures, and its peers may take its next step for the failed one.
        parallel = vllm_config.parallel_config
        if parallel.pipeline_parallel_size > 1:
            raise ValueError(
                "kvtarn cannot run a pipeline behind LMCache: if one stage failed a step, the next would "
                "store nonsense. Use kvtarn's own connector for vLLM"
            )
        if parallel.world_size > 1 and vllm_config.scheduler_config.async_scheduling:
            raise ValueError(
                "kvtarn: add --no-async-scheduling, or if one rank failed a step, the others might "
                "store nonsense"
            )
        super().__init__(vllm_config, role, kv_cache_config)
        self._step_numbers, self._steps = itertools.count(1), Steps()

    def build_connector_meta(self, scheduler_output: Any) -> Any:
        metadata = super().build_connector_meta(scheduler_output)
        metadata.kvtarn_step = next(self._step_numbers) if scheduler_output.num_scheduled_tokens else 0
        return metadata

    def bind_connector_metadata(self, connector_metadata: Any) -> None:
        super().bind_connector_metadata(connector_metadata)
        self._steps.begin()

    def wait_for_save(self) -> None:
        self._steps.end(self._get_connector_metadata().kvtarn_step)
        if not self._steps.has_failed:
            super().wait_for_save()
