"""kvtarn as a KV connector for vLLM. See docs/vllm.md.

vLLM makes one connector in its scheduler, which looks prompts up and plans transfers (_planner), and one in
each worker, which carries them out (_mover). This class only routes vLLM's calls to those halves.
"""

from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorBase_V1, KVConnectorRole
from vllm.v1.core.kv_cache_manager import KVCacheBlocks
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.request import Request

from kvtarn.engines._cache import Cache
from kvtarn.engines.vllm import _setup
from kvtarn.engines.vllm._mover import Mover
from kvtarn.engines.vllm._plan import Plan, WorkerTag
from kvtarn.engines.vllm._planner import Planner


class KvtarnConnector(KVConnectorBase_V1):
    def __init__(
        self, vllm_config: VllmConfig, role: KVConnectorRole, kv_cache_config: KVCacheConfig
    ) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        self._settings = _setup.VllmSettings.parse(self._kv_transfer_config.kv_connector_extra_config)
        _setup.check_supported(vllm_config, kv_cache_config)
        self._geometry = _setup.geometry(self._settings, kv_cache_config)
        self._cache: Cache | None = None  # The namespace is known once the workers have reported.

    @property
    def requires_kv_delivery(self) -> bool:
        return False  # A save that is lost is only a later miss.

    def shutdown(self) -> None:
        if self._cache is not None:
            self._cache.close()

    # In the scheduler.

    def set_xfer_handshake_metadata_pp_aware(self, metadata: dict[tuple[int, int], WorkerTag]) -> None:
        workers = list(metadata.values())
        tags = [worker.tag for worker in workers]
        namespace = _setup.namespace(self._settings, self._vllm_config, self._geometry, workers)
        self._cache = Cache(self._settings, namespace)
        config = self._kv_transfer_config
        self._planner = Planner(
            self._cache, self._geometry, tags, loads=config.is_kv_consumer, saves=config.is_kv_producer
        )

    def get_num_new_matched_tokens(
        self, request: Request, num_computed_tokens: int
    ) -> tuple[int | None, bool]:
        tokens = self._planner.tokens_to_load(request, num_computed_tokens)
        return tokens, bool(tokens)

    def update_state_after_alloc(
        self, request: Request, blocks: KVCacheBlocks, num_external_tokens: int
    ) -> None:
        self._planner.admit(request, blocks.get_block_ids()[0], num_external_tokens)

    def build_connector_meta(self, scheduler_output: SchedulerOutput) -> Plan:
        return self._planner.plan_step(scheduler_output)

    def request_finished(self, request: Request, block_ids: list[int]) -> tuple[bool, None]:
        self._planner.forget(request)
        return False, None

    def reset_cache(self) -> bool:
        self._cache.decline_to_clear()
        return True

    # In each worker.

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        layers = {
            name: kv_caches[name] for name in sorted(self._kv_cache_config.kv_cache_groups[0].layer_names)
        }
        self._tag = _setup.worker_tag(self._settings, self._vllm_config, layers)
        # Some kernels split each of vLLM's blocks into several of their own.
        blocks = [layer.unflatten(0, (self._kv_cache_config.num_blocks, -1)) for layer in layers.values()]
        self._mover = Mover(self._tag.tag, blocks, self._geometry, self._settings.staging_mib << 20)

    def get_handshake_metadata(self) -> WorkerTag:
        return self._tag

    def bind_connector_metadata(self, connector_metadata: Plan) -> None:
        super().bind_connector_metadata(connector_metadata)
        if self._cache is None:
            self._cache = self._mover.cache = Cache(self._settings, connector_metadata.namespace)

    def start_load_kv(self, forward_context: Any, **kwargs: Any) -> None:
        self._mover.start_loads(self._get_connector_metadata().loads)

    def wait_for_layer_load(self, layer_name: str) -> None:
        """A request runs only once its whole load has ended."""

    def save_kv_layer(
        self, layer_name: str, kv_layer: torch.Tensor, attn_metadata: Any, **kwargs: Any
    ) -> None:
        """An object holds all layers, so saves wait for the end of the step."""

    def wait_for_save(self) -> None:
        self._mover.start_saves(self._get_connector_metadata().saves)

    def get_finished(self, finished_req_ids: set[str]) -> tuple[None, set[str]]:
        return None, self._mover.advance_loads()

    def get_block_ids_with_load_errors(self) -> set[int]:
        return self._mover.take_failed_blocks()
