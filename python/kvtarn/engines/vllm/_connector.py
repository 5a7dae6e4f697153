"""vLLM makes one connector in its scheduler, which looks prompts up and plans transfers (_planner), and one
in each worker, which carries them out (_worker). This class only routes vLLM's calls to those halves."""

import functools
import logging
from typing import Any

import torch
from prometheus_client import Counter, Histogram
from vllm.config import VllmConfig, get_current_vllm_config
from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorBase_V1,
    KVConnectorRole,
    KVConnectorTransferResults,
    SupportsHMA,
)
from vllm.distributed.kv_transfer.kv_connector.v1.metrics import KVConnectorPromMetrics, KVConnectorStats
from vllm.v1.core.kv_cache_manager import KVCacheBlocks
from vllm.v1.core.sched.output import SchedulerOutput
from vllm.v1.engine.core import EngineCore
from vllm.v1.kv_cache_interface import KVCacheConfig
from vllm.v1.outputs import KVConnectorOutput
from vllm.v1.request import Request

from kvtarn.engines._cache import Cache, log
from kvtarn.engines._callers import held_by_callers
from kvtarn.engines._metrics import Observations, Series, Tally
from kvtarn.engines._parts import Keeps
from kvtarn.engines.vllm import _combined
from kvtarn.engines.vllm._adapters import Adapter
from kvtarn.engines.vllm._first_steps import watch_first_steps
from kvtarn.engines.vllm._layout import groups_of, layout_of
from kvtarn.engines.vllm._names import Namer
from kvtarn.engines.vllm._plan import Plan, Report, Share
from kvtarn.engines.vllm._planner import Planner
from kvtarn.engines.vllm._remote import RemoteWorkers
from kvtarn.engines.vllm._resets import watch_resets
from kvtarn.engines.vllm._reuse import check_model, check_recurrent_blocks, watch_preemptions
from kvtarn.engines.vllm._saves import Saves
from kvtarn.engines.vllm._settings import VllmSettings, check_supported, namespace
from kvtarn.engines.vllm._witness import Witness
from kvtarn.engines.vllm._worker import Worker

_combined.register(__name__)


class KvtarnConnector(KVConnectorBase_V1, SupportsHMA):
    def __init__(
        self, vllm_config: VllmConfig, role: KVConnectorRole, kv_cache_config: KVCacheConfig
    ) -> None:
        super().__init__(vllm_config, role, kv_cache_config)
        _debug_with_vllm()
        self._settings = VllmSettings.parse(self._kv_transfer_config.kv_connector_extra_config)
        check_model(vllm_config, self._settings.harmless)
        self._groups = groups_of(kv_cache_config, vllm_config.parallel_config.decode_context_parallel_size)
        check_supported(vllm_config, self._groups)
        if role is KVConnectorRole.WORKER:  # Only there can the server's own configuration be had.
            _combined.check_connectors(
                get_current_vllm_config().kv_transfer_config,
                is_recurrent=any(group.keeps is Keeps.STATE for group in self._groups),
            )
        self._tally = Tally()
        self._cache: Cache | None = None
        self._planner: Planner | None = None
        self._witness: Witness | None = None
        self._worker: Worker | None = None

    @property
    def requires_kv_delivery(self) -> bool:
        return False  # A save that is lost is only a later miss.

    def shutdown(self) -> None:
        for half in (self._witness, self._cache, self._worker):
            if half is not None:
                half.close()

    # In the scheduler.

    def set_xfer_handshake_metadata_pp_aware(self, metadata: dict[tuple[int, int], Share]) -> None:
        # vLLM 0.36 repeats this at every wake-up, with the same shares, and perhaps with requests running.
        if self._planner is not None:
            return
        watch_resets()
        # vLLM gives a connector no way to call the workers. It is the engine's core that makes this call.
        core = held_by_callers(EngineCore)[0]
        stages = self._vllm_config.parallel_config.pipeline_parallel_size
        self._remote = RemoteWorkers(core.model_executor, stages)
        watch_preemptions(core.scheduler)
        self._outermost = core.scheduler.connector
        _combined.prefer_longest_hit(self._outermost)
        shares = [share for _, share in sorted(metadata.items())]
        layout = layout_of(self._groups, self._kv_cache_manager, self._settings.chunk_tokens)
        recurrent = (group.block_tokens for group in self._groups if group.keeps is Keeps.STATE)
        check_recurrent_blocks(recurrent, layout.hash_tokens)
        self._cache = Cache(self._settings, namespace(self._settings, self._vllm_config, layout, shares))
        self._remote.connect(self._cache.namespace)
        lora = self._vllm_config.lora_config
        in_tower = lora is not None and lora.enable_tower_connector_lora
        self._namer = Namer(
            layout, shares, self._settings.harmless, self._remote, adapters_see_media=in_tower
        )
        self._namer.watch(core)
        watch_first_steps(core.scheduler, self._namer.ledger, self._hear_of_weights)
        # Once, at the first request. Until its start has ended, vLLM cannot hash a prompt.
        self._log_keys = functools.cache(functools.partial(self._namer.log_keys, core, self._cache.namespace))
        self._witness = Witness(self._settings, core.scheduler, self._cache, layout, shares)
        self._saves = Saves(layout, self._kv_cache_manager, len(shares))
        self._planner = Planner(
            self._settings,
            self._kv_transfer_config,
            self._cache,
            self._tally,
            layout,
            shares,
            self._namer,
            self._saves,
        )

    def on_new_request(self, request: Request) -> None:
        self._log_keys()
        self._witness.arrive(request, self._planner.visit(request))

    def may_load_async(self, request: Request) -> bool:
        """With --max-num-inflight-kv-loads, vLLM then begins the load while its batch is full."""
        return self._planner.may_load(request)

    def get_num_new_matched_tokens(
        self, request: Request, num_computed_tokens: int
    ) -> tuple[int | None, bool]:
        tokens = self._planner.tokens_to_load(request, num_computed_tokens)
        return tokens, bool(tokens)

    def update_state_after_alloc(
        self, request: Request, blocks: KVCacheBlocks, num_external_tokens: int
    ) -> None:
        if num_external_tokens > 0:
            _combined.note_overwritten(self._outermost, blocks.get_block_ids())
        self._planner.admit(request, blocks.get_block_ids(), num_external_tokens)
        self._witness.admit(self._planner.visit(request))

    def build_connector_meta(self, scheduler_output: SchedulerOutput) -> Plan:
        return self._planner.plan_step(scheduler_output)

    def _hear_of_weights(self, output: KVConnectorOutput | None) -> None:
        reports = output and output.kv_connector_worker_meta
        for report in getattr(reports, "metadata", [reports]):  # A MultiConnector has one of each connector.
            if isinstance(report, Report):
                self._namer.hear(report)

    def update_connector_output(self, connector_output: KVConnectorOutput) -> None:
        report = connector_output.kv_connector_worker_meta or Report()
        self._saves.hear(report)
        self._witness.hear(report)
        stages = self._vllm_config.parallel_config.pipeline_parallel_size
        self._planner.hear(report, connector_output.finished_recving or set(), stages)
        finished = self._saves.take_finished_step()
        awaited: set[str] = set()
        if self._saves.are_awaited():
            # They are asked outright, since with speculation a step's report is made before the step ends.
            finished = self._remote.finished_step()
            awaited = self._saves.take_awaited(finished)
        is_last = finished >= self._saves.last_step
        for observations in self._remote.publish(finished, awaited, is_last=is_last):
            self._tally.add_all(observations)

    def has_pending_push_work(self) -> bool:
        """Keeps an idle engine stepping, and a pause waiting, until the workers have let go of every
        block."""
        return self._saves.hold_blocks() or bool(self._planner.loading())

    def has_pending_block_frees(self) -> bool:
        """A running request has found no room. If this says so, it waits, and vLLM preempts nobody."""
        return self._planner.hurry_saves()

    def free_blocks_of_saves(self) -> None:
        self._saves.free_blocks(before=self._remote.let_go_of_blocks())

    def end_loads(self) -> list[str]:
        """Gives the requests that hold blocks for a load, which the caller must discard."""
        if loading := self._planner.loading():
            self._remote.wait_for_loads()
        return loading + self._planner.loaded_and_waiting()

    def wait_for_steps(self) -> None:
        self._remote.wait_for_steps()

    def request_finished(self, request: Request, block_ids: Any) -> tuple[bool, None]:
        self._planner.forget(request)
        self._witness.finish(request)
        return False, None

    request_finished_all_groups = request_finished

    def reset_cache(self) -> bool:
        self._cache.decline_to_clear()
        return True

    # In each worker.

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        self._worker = Worker(
            self._settings,
            self._vllm_config,
            self._tally,
            self._groups,
            kv_caches,
            blocks=self._kv_cache_config.num_blocks,
        )

    def get_handshake_metadata(self) -> Share:
        return self._worker.share

    def connect(self, namespace: str) -> None:
        self._worker.connect(namespace)

    def bind_connector_metadata(self, connector_metadata: Plan) -> None:
        super().bind_connector_metadata(connector_metadata)
        self._worker.begin_step(connector_metadata)

    def start_load_kv(self, forward_context: Any, **kwargs: Any) -> None:
        """vLLM calls this after the step's forward pass. Loads began before it, to run alongside."""

    def wait_for_layer_load(self, layer_name: str) -> None:
        """A request runs only once its whole load has ended."""

    def save_kv_layer(
        self, layer_name: str, kv_layer: torch.Tensor, attn_metadata: Any, **kwargs: Any
    ) -> None:
        """An object holds all of a group's layers, so saves wait for the end of the step."""

    def wait_for_save(self) -> None:
        self._worker.end_step(self._get_connector_metadata())

    def get_transfer_results(self, finished_req_ids: set[str]) -> KVConnectorTransferResults:
        ended, failed = self._worker.take_loads()
        return KVConnectorTransferResults(finished_recving=ended, failed_recving=failed)

    def get_block_ids_with_load_errors(self) -> set[int]:
        return self._worker.take_failed_blocks()

    def build_connector_worker_meta(self) -> Report | None:
        return self._worker.take_report()

    def finished_step(self) -> int:
        return self._worker.finished_step()

    def publish(self, finished: int, awaited: set[str]) -> Observations:
        self._worker.publish(finished, awaited)
        return self._tally.take() if awaited else {}

    def let_go_of_blocks(self, finished: int) -> int:
        return self._worker.let_go_of_blocks(finished)

    def take_adapters(self) -> tuple[dict[int, Adapter], bool]:
        return self._worker.adapters.take()

    def drop_unconfirmed(self) -> None:
        self._worker.drop_unconfirmed()

    def accept_weights(self, number: int) -> None:
        self._worker.accept_weights(number)

    def wait_for_loads(self) -> None:
        self._worker.wait_for_loads()

    def wait_for_device(self) -> None:
        self._worker.wait_for_device()

    # Metrics, from both halves.

    def get_kv_connector_stats(self) -> KVConnectorStats | None:
        observations = self._tally.take()
        return _Stats(observations) if observations else None

    @classmethod
    def build_kv_connector_stats(cls, data: Observations | None = None) -> KVConnectorStats:
        # A copy, because vLLM's log adds to it what the Prometheus series must count only once.
        return _Stats().aggregate(_Stats(data or {}))

    @classmethod
    def build_prom_metrics(cls, *arguments: Any) -> KVConnectorPromMetrics:
        return _PromMetrics(*arguments)


def _debug_with_vllm() -> None:
    """VLLM_LOGGING_LEVEL sets only the level of vLLM's own logger."""
    if (of_vllm := logging.getLogger("vllm")).isEnabledFor(logging.DEBUG):
        log.setLevel(logging.DEBUG)
        if not log.hasHandlers():
            log.handlers = list(of_vllm.handlers)


class _Stats(KVConnectorStats):
    def reset(self) -> None:
        self.data = {}

    def is_empty(self) -> bool:
        return not self.data

    def aggregate(self, other: KVConnectorStats) -> KVConnectorStats:
        for key, amounts in other.data.items():
            self.data.setdefault(key, []).extend(amounts)
        return self

    def reduce(self) -> dict[str, float]:
        """For vLLM's log: the totals, and the longest waits."""
        return {
            key: round(max(amounts), 4) if key.startswith("wait") else sum(amounts)
            for key, amounts in sorted(self.data.items())
        }


class _PromMetrics(KVConnectorPromMetrics):
    def __init__(self, config: VllmConfig, types: dict[type, type], labels: list[str], values: Any) -> None:
        super().__init__(config, types, labels, values)
        self._series = Series("vllm:kvtarn_", types[Counter], types[Histogram], labels)

    def observe(self, transfer_stats_data: Observations, engine_idx: int = 0) -> None:
        self._series.record(transfer_stats_data, *self.per_engine_labelvalues[engine_idx])
