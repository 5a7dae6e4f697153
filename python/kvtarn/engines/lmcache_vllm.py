"""LMCache's connector for vLLM, made safe for a pool that a whole fleet reads. See docs/lmcache.md.

LMCache's keys name a model and its tokens, and the adapter in LMCache's server sees nothing else. This runs
inside the engine, and sees the rest. It adds a *seal* to the model's name in every key, which is a hash of
the engine's settings, and the adapter shares no key without one. It keeps out of LMCache whatever a sealed
key would still not name: some requests, a step that has failed, and everything after a change of weights.
"""

# Before the imports that another version would fail, with a less helpful message.
import kvtarn.engines._lmcache_version  # noqa: F401

# isort: split

import kvtarn.engines._vllm_behind_lmcache  # noqa: F401

# isort: split

import functools
import itertools
import secrets
import time
from collections.abc import Callable
from typing import Any

import torch

# Not the class itself: --kv-offloading-size makes vLLM look here for that name, and it must not find it.
from lmcache.integration.vllm import lmcache_mp_connector
from lmcache.integration.vllm.lmcache_mp_metadata import LMCacheMPRequestState, LMCacheMPRequestTracker
from lmcache.integration.vllm.utils import vllm_layout_hints
from lmcache.v1.multiprocess.transfer_context.worker_transfer import EngineDrivenTransferContext
from vllm import envs
from vllm.config import KVTransferConfig, get_current_vllm_config
from vllm.distributed import get_tp_group
from vllm.distributed.kv_transfer import get_kv_transfer_group
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.v1.core.kv_cache_utils import resolve_kv_cache_block_sizes
from vllm.v1.engine.core import EngineCore
from vllm.v1.kv_cache_interface import MambaSpec
from vllm.v1.request import Request

from kvtarn.engines import _identity, _weights
from kvtarn.engines._cache import log
from kvtarn.engines._callers import held_by_callers
from kvtarn.engines._ledger import Ledger
from kvtarn.engines._lmcache_media import can_name_media, name_media
from kvtarn.engines.vllm import _combined
from kvtarn.engines.vllm._adapters import confine_adapters
from kvtarn.engines.vllm._checksums import copied_weights
from kvtarn.engines.vllm._first_steps import watch_first_steps
from kvtarn.engines.vllm._reuse import (
    check_block_size,
    check_layers,
    check_model,
    check_recurrent_blocks,
    evict_false_states,
    keep_apart,
    may_share,
    watch_weights,
)
from kvtarn.engines.vllm._settings import check_running, configured_at, settings_of
from kvtarn.engines.vllm._worker import hardware, watched_steps

# The settings of LMCache's connector that cannot change the bytes. Every other one separates servers.
_HARMLESS = (
    *(f"connector.lmcache.mp.{name}" for name in ("host", "port", "server_urls", "autostart*", "*timeout")),
    *(f"connector.lmcache.mp.{name}" for name in ("heartbeat_*", "eager_prefetch", "*lookup*", "*_ipc")),
    "connector.lmcache.mp.mp_transfer_mode",  # Only one mode gets a seal.
    "connector.kvtarn.harmless",
)
# The scheduler's calls to its workers in each step. Any other may change the weights.
_CALLS_OF_A_STEP = ("execute_model", "sample_tokens", "take_draft_token_ids", "execute_dummy_batch")
_NULL_BLOCK = 0  # What vLLM puts in a block table where it has no state.
_UNSEALED = _identity.SEAL_MARK + _identity.NO_SEAL

_combined.register(__name__, "GuardedLMCacheConnector")


class GuardedLMCacheConnector(lmcache_mp_connector.LMCacheMPConnector):
    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any = None) -> None:
        # A worker sees only its own failures, and stores without waiting for its peers.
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
        # The guard's own `harmless`. Settings in _cache.py says why it is empty, and when to add to it.
        self._harmless = vllm_config.kv_transfer_config.get_from_extra_config("kvtarn.harmless", [])
        if not isinstance(self._harmless, list) or not all(isinstance(name, str) for name in self._harmless):
            raise ValueError("kvtarn: kvtarn.harmless must be a list of the names of vLLM's settings")
        super().__init__(vllm_config, role, kv_cache_config)
        # A failed load is reported by its request, and not by its blocks. Those before a window are the null
        # block, and vLLM would have every request that has that block compute its head again, into it.
        self._report_request_errors = True
        self._recurrent_groups = _recurrent_groups(kv_cache_config)
        if role is KVConnectorRole.WORKER:
            self._is_alone = _count_connectors(get_current_vllm_config().kv_transfer_config) == 1
        else:
            engine = held_by_callers(EngineCore)[0]
            recurrent = [self._group_tokens_per_block[group] for group in self._recurrent_groups]
            check_block_size(engine.vllm_config, recurrent)
            check_recurrent_blocks(
                recurrent, resolve_kv_cache_block_sizes(kv_cache_config, engine.vllm_config)[1]
            )
            # Not in `vllm_config`, which under MultiConnector is a copy that the scheduler does not read.
            engine.vllm_config.kv_transfer_config.kv_load_failure_policy = "recompute"
            # A lookup that dies with LMCache's server is never answered, even if the next heartbeat is.
            self.scheduler_adapter._mq_timeout = _patience_s(self.scheduler_adapter)
            self._step_numbers = itertools.count(1)
            self._loading: set[str] = set()
            self._aborted_in_load: set[str] = set()
            # vLLM makes its scheduler once the workers have registered their caches.
            self._workers = _Workers(engine.model_executor)
            self.scheduler_adapter.model_name = self._workers.sealed_name()
            self._goes_without_lmcache = self._would_store_missing_states() or _may_repeat_ids()
            self._ledger = Ledger()
            # Once, at the first request. The engine has yet to make its scheduler.
            self._watch_first_steps = functools.cache(
                lambda: watch_first_steps(engine.scheduler, self._ledger, self._hear_of_weights)
            )

    def _would_store_missing_states(self) -> bool:
        """LMCache leaves out a chunk's missing recurrent state only if the model has other groups of layers.
        Nor is that known of an engine with no seal, which may store in other ways."""
        cached = {group for group, tokens in enumerate(self._group_tokens_per_block) if tokens}
        if cached <= self._recurrent_groups:
            log.error("kvtarn: this model has only recurrent layers, so it goes without LMCache")
        elif self._recurrent_groups and _UNSEALED in self.scheduler_adapter.model_name:
            log.error("kvtarn: this model has recurrent layers and no seal, so it goes without LMCache")
        else:
            return False
        return True

    # In the scheduler.

    def on_new_request(self, request: Request) -> None:
        keep_apart(request, self._harmless)
        self._watch_first_steps()
        if self._may_share(request):
            self._ledger.enter(request.request_id)
            super().on_new_request(request)

    def _hear_of_weights(self, _output: Any) -> None:
        if self._ledger.model.name is not None and self._workers.have_new_weights():
            self._ledger.replace_model()

    def _get_or_create_request_tracker(self, request: Request) -> LMCacheMPRequestTracker:
        earlier = self.request_trackers.get(request.request_id)
        tracker = super()._get_or_create_request_tracker(request)
        if not self._may_share(request):
            tracker.max_offload_tokens = 0
            if tracker.state == LMCacheMPRequestState.PREFETCHING:
                # Its lookup may have been answered before the weights changed.
                tracker.num_stored_tokens = tracker.num_lmcache_hit_tokens = 0
                tracker.state = LMCacheMPRequestState.BYPASS_LMCACHE
        elif tracker is not earlier:
            chunk_tokens = self.scheduler_adapter.lmcache_tokens_per_chunk
            name_media(request.mm_features, tracker.mm_adjusted_prompt_ids, chunk_tokens)
        return tracker

    def _may_share(self, request: Request) -> bool:
        # LMCache's keys do not cover an adapter's weights.
        if self._goes_without_lmcache or request.lora_request is not None:
            return False
        chunk_tokens = self.scheduler_adapter.lmcache_tokens_per_chunk
        if not can_name_media(request.mm_features, request.num_prompt_tokens, chunk_tokens):
            return False
        return not self._workers.have_new_weights() and may_share(request, self._harmless)

    def build_connector_meta(self, scheduler_output: Any) -> Any:
        # LMCache takes a hit for computed even if vLLM made no use of it, and would store that much too soon.
        cached = scheduler_output.scheduled_cached_reqs
        computed = dict(zip(cached.req_ids, cached.num_computed_tokens, strict=True))
        computed |= {new.req_id: new.num_computed_tokens for new in scheduler_output.scheduled_new_reqs}
        for request_id, tokens in computed.items():
            tracker = self._get_request_tracker(request_id)
            hit = max(tracker.num_vllm_hit_tokens, tracker.num_lmcache_hit_tokens)
            tracker.num_scheduled_tokens = tokens - hit
            evict_false_states(
                scheduler_output, request_id, tokens, self._group_tokens_per_block, self._gpu_block_pool
            )
        metadata = super().build_connector_meta(scheduler_output)
        metadata.requests = [one for one in metadata.requests if not self._stores_null_block(one)]
        for request in metadata.requests:
            if request.direction == "STORE" and self._recurrent_groups:
                scheduled = scheduler_output.num_scheduled_tokens[request.request_id]
                self._leave_out_missing_states(request, computed[request.request_id] + scheduled)
        metadata.kvtarn_step = next(self._step_numbers) if scheduler_output.num_scheduled_tokens else 0
        return metadata

    def _stores_null_block(self, request: Any) -> bool:
        """A hit in vLLM's own cache has no state from before a layer's window. LMCache expects null blocks
        only of a recurrent layer, and leaves those out."""
        return request.direction == "STORE" and any(
            _NULL_BLOCK in blocks and group not in self._recurrent_groups
            for group, blocks in enumerate(request.op.block_ids)
        )

    def _leave_out_missing_states(self, store: Any, step_end: int) -> None:
        """A chunk's recurrent state is in its last block, but only if this step ends where the chunk does.

        Any other block is null, or has the state at which some step ended inside it. Past the prompt,
        speculation decides where a state lies. LMCache leaves out a chunk all of whose blocks are null.
        """
        prompt_tokens = self._get_request_tracker(store.request_id).num_prompt_tokens
        ends_with_step = store.op.end == step_end <= prompt_tokens
        for group in self._recurrent_groups:
            blocks = store.op.block_ids[group]
            missing = len(blocks)
            if ends_with_step and blocks and blocks[-1] != _NULL_BLOCK:
                chunk_tokens = self.scheduler_adapter.lmcache_tokens_per_chunk
                missing -= chunk_tokens // self._group_tokens_per_block[group]
            blocks[:missing] = [_NULL_BLOCK] * missing

    def update_state_after_alloc(self, request: Request, blocks: Any, num_external_tokens: int) -> None:
        super().update_state_after_alloc(request, blocks, num_external_tokens)
        if self._get_request_tracker(request.request_id).state == LMCacheMPRequestState.WAITING_FOR_LOAD:
            self._loading.add(request.request_id)

    def request_finished(self, request: Request, block_ids: Any) -> Any:
        self._ledger.leave(request.request_id)
        if request.request_id in self._loading and self._can_store:
            self._aborted_in_load.add(request.request_id)
        return super().request_finished(request, block_ids)

    def update_connector_output(self, connector_output: Any) -> None:
        """The end of its load frees an aborted request. A report that it has no saves would kill vLLM."""
        self._loading -= connector_output.finished_recving or set()
        if needless := self._aborted_in_load & (connector_output.finished_sending or set()):
            connector_output.finished_sending -= needless
            self._aborted_in_load -= needless
        super().update_connector_output(connector_output)

    # In each worker.

    def register_kv_caches(self, kv_caches: dict[str, torch.Tensor]) -> None:
        self._steps = watched_steps(self._vllm_config)
        watch_weights(self._vllm_config)
        self._adapter_facts = confine_adapters(self._vllm_config)
        self._copies_in_step = _copy_in_step(self.worker_adapter, kv_caches)
        self.worker_adapter.model_name += _identity.SEAL_MARK + self._seal(kv_caches)
        super().register_kv_caches(kv_caches)

    def _seal(self, caches: dict[str, torch.Tensor]) -> str:
        """The same on every rank. Without one, the engine still has LMCache's own memory."""
        config, group = self._vllm_config, get_tp_group()
        try:
            own: _identity.Facts | str = self._facts(caches)
        except ValueError as refusal:
            own = str(refusal)
        gathered = [(own, secrets.token_hex(8))] * group.world_size
        if group.world_size > 1:
            torch.distributed.all_gather_object(gathered, gathered[0], group.cpu_group)
        ranks = [facts for facts, _ in gathered]
        if refusals := [one for one in ranks if isinstance(one, str)]:
            log.error("%s. So LMCache shares none of this server's state through the pool", refusals[0])
            return _identity.NO_SEAL + gathered[0][1]  # Nor with another engine of the same LMCache server.
        return _identity.seal("vllm", config.model_config.model, _identity.merged(ranks))

    def _facts(self, caches: dict[str, torch.Tensor]) -> _identity.Facts:
        """Raises if kvtarn's own connector would refuse the server for fear of a wrong answer."""
        config = self._vllm_config
        layers = {name: config.compilation_config.static_forward_context[name] for name in caches}
        check_model(config, self._harmless)
        check_running(config)
        _check_behind_lmcache(config)
        check_layers(layers.values(), behind_lmcache=True)
        if self.lazy_offload:
            raise ValueError("kvtarn has not been run with lmcache.mp.lazy_offload")
        if not self._is_alone:
            raise ValueError(
                "kvtarn has not been run with LMCache beside another connector, and it is not known that "
                "what that loads is fit to store"
            )
        if not self._copies_in_step:
            raise ValueError(
                "kvtarn needs lmcache.mp.mp_transfer_mode to be engine_driven, or else a late copy may meet "
                "blocks that another request has taken over"
            )
        settings = settings_of(config) | {
            "ranks": config.parallel_config.world_size,
            "hardware": hardware(),
            "backends": {layer.get_attn_backend() for layer in layers.values()},
            "layout": vllm_layout_hints(config),
            "connector": config.kv_transfer_config.kv_connector_extra_config,
        }
        if self._recurrent_groups:  # The pool may still hold wrong states under the seal that lacked this.
            settings["recurrent_states"] = "only at the ends of steps"
        if config.model_config.is_multimodal_model:  # Likewise: some keys there have 31 bits of a medium.
            settings["media"] = "named in full"
        harmless = _identity.harmless("kvtarn.engines.vllm", [*_HARMLESS, *self._harmless])
        settings |= self._adapter_facts | copied_weights(config)
        return _identity.facts_of(settings, harmless, since=configured_at(config))

    def bind_connector_metadata(self, connector_metadata: Any) -> None:
        super().bind_connector_metadata(connector_metadata)
        self._steps.begin()
        # LMCache keeps every id that has ended, and would never free the blocks of a later request with that
        # id. vLLM tells of a request's end in only one step.
        self.worker_adapter._returned_finished.clear()

    def wait_for_save(self) -> None:
        """LMCache's own stores a failed step's blocks too, and its server outlives the engine."""
        self._steps.end(self._get_connector_metadata().kvtarn_step)
        if not self._steps.has_failed and not _weights.have_changed():
            super().wait_for_save()


def _may_repeat_ids() -> bool:
    """LMCache keeps a request's lookup, loads and stores under its id, in the engine and in its server."""
    if envs.VLLM_DISABLE_REQUEST_ID_RANDOMIZATION:
        log.error("kvtarn: this server goes without LMCache. Unset VLLM_DISABLE_REQUEST_ID_RANDOMIZATION")
    return bool(envs.VLLM_DISABLE_REQUEST_ID_RANDOMIZATION)


def _check_behind_lmcache(config: Any) -> None:
    """Refuses what only kvtarn's own connector is known to get right."""
    if config.scheduler_config.policy != "fcfs" and config.kv_transfer_config.is_kv_producer:
        raise ValueError(
            "kvtarn cannot save the state of a server that schedules by priority. vLLM then takes some of a "
            'preempted request\'s blocks for computed when they are not. Use "kv_role": "kv_consumer"'
        )
    if config.parallel_config.distributed_executor_backend == "ray":
        raise ValueError("kvtarn has not been run behind LMCache with the executor ray")
    if config.parallel_config.decode_context_parallel_size > 1:
        raise ValueError("kvtarn has not been run behind LMCache with context parallelism")
    if config.scheduler_config.scheduler_cls is not None:
        raise ValueError("kvtarn has not been run behind LMCache with a scheduler other than vLLM's own")
    if config.weight_transfer_config is not None:
        raise ValueError("kvtarn has not been run behind LMCache with weight transfer")


def _recurrent_groups(kv_cache_config: Any) -> set[int]:
    found = set()
    for number, group in enumerate(kv_cache_config.kv_cache_groups if kv_cache_config else ()):
        specs = getattr(group.kv_cache_spec, "kv_cache_specs", None) or {"": group.kv_cache_spec}
        if any(isinstance(spec, MambaSpec) for spec in specs.values()):
            found.add(number)
    return found


def _count_connectors(outermost: KVTransferConfig) -> int:
    inner = outermost.kv_connector_extra_config.get("connectors")  # Of a MultiConnector.
    return sum(_count_connectors(KVTransferConfig(**one)) for one in inner) if inner else 1


def _patience_s(adapter: Any) -> float:
    """How long a call waits for a silent server, which is no longer than a heartbeat does."""
    return min(adapter._heartbeat_interval, adapter._mq_timeout)


def _copy_in_step(adapter: Any, caches: dict[str, torch.Tensor]) -> bool:
    """Has the worker finish each copy to or from its blocks before it goes on. False if the server copies.

    LMCache lets vLLM reuse the blocks of any copy that a silent server has left waiting, and does not call
    that copy off.
    """
    chosen = adapter._create_transfer_context(caches)
    chosen.close()
    if not isinstance(chosen, EngineDrivenTransferContext):
        return False
    adapter._create_transfer_context = lambda _: _CopiesInStep(adapter)
    return True


class _CopiesInStep(EngineDrivenTransferContext):
    """A step waits for its copies, so it gives a silent server no longer than a heartbeat does.

    A server that has restarted answers heartbeats, and never a copy, until the worker has registered again.
    The worker does that once it has taken the server for lost.
    """

    def __init__(self, adapter: Any) -> None:
        super().__init__(adapter.instance_id, adapter.req_client)
        self._patience_s = _patience_s(adapter)
        self._server_is_healthy = adapter._health_event

    def register(self, *arguments: Any, **options: Any) -> None:
        super().register(*arguments, **options)
        if self._engine_driven_context is not None:
            self._engine_driven_context.mq_timeout = self._patience_s

    def submit_store(self, *arguments: Any, **options: Any) -> Any:
        return self._copy(super().submit_store, *arguments, **options)

    def submit_retrieve(self, *arguments: Any, **options: Any) -> Any:
        return self._copy(super().submit_retrieve, *arguments, **options)

    def _copy(self, copy: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
        began = time.monotonic()
        ended = copy(*arguments, **options)
        if not ended.result() and time.monotonic() - began >= self._patience_s:
            self._server_is_healthy.clear()
        return ended


class _Workers:
    """What the scheduler asks them. A step's report would come too late for the first request after a change
    of weights."""

    def __init__(self, executor: Any) -> None:
        self._call, self._were_called = executor.collective_rpc, False

        def watched(method: Any, *arguments: Any, **options: Any) -> Any:
            self._were_called |= method not in _CALLS_OF_A_STEP
            return self._call(method, *arguments, **options)

        executor.collective_rpc = watched

    def sealed_name(self) -> str:
        (name,) = set(self._call(_sealed_name, envs.VLLM_EXECUTE_MODEL_TIMEOUT_SECONDS))
        return name

    def have_new_weights(self) -> bool:
        if self._were_called:
            self._were_called = False
            if any(self._call(_has_new_weights, envs.VLLM_EXECUTE_MODEL_TIMEOUT_SECONDS)):
                _weights.note_change()
        return _weights.have_changed()


def _sealed_name(_worker: Any) -> str:
    outermost = get_kv_transfer_group()
    connectors = getattr(outermost, "_connectors", [outermost])  # Of a MultiConnector.
    guard = next(one for one in connectors if isinstance(one, GuardedLMCacheConnector))
    return guard.worker_adapter.model_name


def _has_new_weights(_worker: Any) -> bool:
    return _weights.have_changed()
