"""A worker's half: says which share of the state it holds, and hands the scheduler's plans to the mover."""

import collections
import dataclasses
import platform
import struct
import time
import zlib
from typing import Any

import torch
from vllm.config import VllmConfig
from vllm.distributed import get_pp_group, get_tp_group
from vllm.platforms import current_platform
from vllm.v1.worker.worker_base import WorkerBase

from kvtarn import MAX_OBJECT_BYTES, Layout
from kvtarn._keys import GROUP_HEAD_BYTES
from kvtarn.engines import _identity, _weights
from kvtarn.engines._accounts import account_of
from kvtarn.engines._cache import Cache
from kvtarn.engines._callers import held_by_callers
from kvtarn.engines._cuda import Cuda
from kvtarn.engines._metrics import Tally
from kvtarn.engines._mover import Load, Loader, Save, Saver
from kvtarn.engines._paged import BlockGroup, Chunk, Mark, Ring
from kvtarn.engines._parts import Group, Keeps, chunk_tokens
from kvtarn.engines._placer import Placer
from kvtarn.engines._race import Race
from kvtarn.engines._steps import Steps
from kvtarn.engines.vllm._adapters import LoadedAdapters, confine_adapters
from kvtarn.engines.vllm._checksums import copied_weights
from kvtarn.engines.vllm._layout import refuse
from kvtarn.engines.vllm._plan import Plan, PlannedSave, Prefill, Report, Share
from kvtarn.engines.vllm._reuse import check_layers, watch_weights
from kvtarn.engines.vllm._settings import VllmSettings, built_facts
from kvtarn.engines.vllm._shards import Shards, heads_of_layers, own_shard, shards_of


class Worker:
    def __init__(
        self,
        settings: VllmSettings,
        config: VllmConfig,
        tally: Tally,
        groups: list[Group],
        caches: dict[str, torch.Tensor],
        *,
        blocks: int,
    ) -> None:
        stage, rank = get_pp_group().rank_in_group, get_tp_group().rank_in_group
        self._settings, self._tally = settings, tally
        self._device = next(iter(caches.values())).device
        if self._device.type not in ("cpu", "cuda"):
            refuse(f"its cache on a device of type {self._device.type}")
        self._keeps_all = all(group.keeps is Keeps.ALL for group in groups) and len(groups) == 1
        self._block_tokens = [group.block_tokens for group in groups]
        self._chunk_tokens = chunk_tokens(groups, settings.chunk_tokens)

        modules = config.compilation_config.static_forward_context
        ranks = config.parallel_config.tensor_parallel_size
        heads = heads_of_layers(modules, ranks)
        check_layers(modules[name] for group in groups for name in group.specs)
        watch_weights(config)
        facts = {"hardware": hardware(), "env": _identity.environment("VLLM_")} | confine_adapters(config)
        facts |= copied_weights(config)
        self._shards: list[Shards] = []
        self._groups: list[BlockGroup | None] = []
        slot_bytes = 0
        for index, group in enumerate(groups):
            if config.parallel_config.decode_context_parallel_size > 1:
                shards = own_shard(rank, ranks)  # Ranks that have the same heads hold different tokens.
            else:
                shards = shards_of(group.specs, heads, settings.head_shards, rank, ranks)
            self._shards.append(shards)
            stored = {} if group.keeps is Keeps.NOTHING else group.specs
            # A layer may share another's cache. Some kernels split each of vLLM's blocks into several.
            distinct = {(caches[n].data_ptr(), caches[n].shape): n for n in stored}.values()
            layers = {name: caches[name].unflatten(0, (blocks, -1)) for name in distinct}
            if any(
                layer.dim() != 5 or (shards.by_head and layer.shape[2] != group.specs[name].num_kv_heads)
                for name, layer in layers.items()
            ):
                refuse("a cache that is not laid out by block, head and token")
            tags = [struct.pack("<HH", stage, shard) for shard in shards.held]
            self._groups.append(
                BlockGroup(list(layers.values()), tags, is_shared=shards.copies > 1) if layers else None
            )
            if not layers:
                continue
            made = self._groups[-1]
            if made.layout and all(modules[n].get_attn_backend().get_name() == "CPU_ATTN" for n in layers):
                made.layout, made.layout_of_one_block = as_cpu_kernels_keep_it(made.layout)
            chunk_blocks = self._chunk_tokens // group.block_tokens
            size = self._groups[-1].block_bytes * (1 if group.keeps is Keeps.STATE else chunk_blocks)
            if size // len(tags) > MAX_OBJECT_BYTES:
                raise ValueError(f"kvtarn: an object would be {size // len(tags)} bytes; lower chunk_tokens")
            slot_bytes = max(slot_bytes, size)
            pages = [
                [
                    name,
                    t.shape[1],
                    t.shape[2] // len(tags),
                    t.shape[3:],
                    t.dtype,
                    modules[name].get_attn_backend(),
                ]
                for name, t in layers.items()
            ]
            cut = f"{shards.total} by {'head' if shards.by_head else 'rank'}"
            facts[f"stage{stage}.group{index}"] = {"shards": cut, "pages": pages}

        self.share = Share(
            [list(group.tags) if group else [] for group in self._groups],
            [group.block_bytes if group else 0 for group in self._groups],
            _identity.facts_of(facts, _identity.harmless(__package__, settings.harmless)),
            built_facts(settings, config),
        )
        transfer, size = config.kv_transfer_config, settings.staging_mib << 20
        self._rings = [
            Ring(self._groups, self._device, max(1, slot_bytes), size if used else 0)
            for used in (transfer.is_kv_consumer, transfer.is_kv_producer)
        ]
        self._placer = None
        if settings.verify_on_gpu and transfer.is_kv_consumer and current_platform.is_cuda():
            self._placer = Placer(self._groups, self._rings[0], Cuda(self._device))
        self._sharing: dict[str, Any] = {}
        if transfer.is_kv_consumer and (copies := max(shards.copies for shards in self._shards)) > 1:
            # A call pins a quarter of the shared buffers at most, and that must hold a chunk.
            name = f"{transfer.engine_id} stage {stage} ranks {rank // copies}"
            self._sharing = {"share_with": name, "shared_bytes": max(size, 8 * slot_bytes)}
        self._cache: Cache | None = None
        self._report = Report()
        self._failed_blocks: set[int] = set()
        self._loading: set[str] = set()
        # The requests whose loads have ended, and those of them that must be computed from the start.
        self._ended: set[str] = set()
        self._failed: set[str] = set()
        self._saving: list[tuple[str, Save]] = []
        self._next_save = 0  # They come in the order of their numbers.
        self.steps = watched_steps(config)
        self.adapters = LoadedAdapters()
        if config.lora_config is not None:
            self.adapters.watch(held_by_callers(WorkerBase)[0].model_runner.lora_manager)
        self._weights_number = 0
        # Saves that wait in their blocks until every worker has finished their step, whose number is first.
        self._unconfirmed: collections.deque[tuple[int, PlannedSave, Mark]] = collections.deque()
        self._step_is_dropped = False
        self._step_began: Mark | None = None
        self._timed_steps: collections.deque[tuple[Prefill, Mark, Mark]] = collections.deque()

    def connect(self, namespace: str) -> None:
        """While vLLM starts, since this raises if the credentials cannot be read."""
        self._cache = Cache(self._settings, namespace, **self._sharing)
        self._loader = Loader(self._cache, self._rings[0], self._tally, self._settings.timeout, self._placer)
        self._saver = Saver(self._cache, self._rings[1], self._tally, self._settings.timeout)

    def begin_step(self, plan: Plan) -> None:
        self.steps.begin()
        self._step_is_dropped = False
        if plan.has_failed:
            self.steps.note_failure()
            self.drop_unconfirmed()
        for load in plan.loads:
            if chunks := [chunk for chunk in load.chunks if self._groups[chunk.group]]:
                race = None if load.recompute_s is None else Race(load.recompute_s, self._keeps_all)
                self._loader.start(Load(load.request, chunks, Mark(self._device), race))
                self._loading |= {load.request} - {None}
            elif load.request is not None:
                self._ended.add(load.request)
        self._step_began = Mark(self._device) if plan.prefill else None

    def end_step(self, plan: Plan) -> None:
        """The step's work has been queued on the device, and may not have run yet."""
        self.steps.end(plan.step)
        if plan.saves or plan.prefill:
            computed = Mark(self._device)
        if plan.prefill:
            self._timed_steps.append((plan.prefill, self._step_began, computed))
        self._unconfirmed += [(plan.step, planned, computed) for planned in plan.saves]
        if self.steps.has_failed or self._step_is_dropped or self._has_misnamed_weights():
            self.drop_unconfirmed()
        elif plan.saves and not plan.is_alone:
            self._report.finished[plan.step] += 1
        if plan.short_of_blocks:
            self._saver.drop_what_finds_no_room()
        if plan.is_alone:
            self.publish(self.steps.finished, plan.awaited)

    def finished_step(self) -> int:
        """The last whose saves may be published, as far as this worker knows."""
        return 0 if self._has_misnamed_weights() else self.steps.finished

    def _has_misnamed_weights(self) -> bool:
        """Whether the scheduler may still plan saves under the name of weights that have been replaced."""
        return _weights.have_changed() or self.adapters.were_replaced

    def accept_weights(self, number: int) -> None:
        """The scheduler has named the present weights, and plans no more saves under an earlier name."""
        self.drop_unconfirmed()
        self._weights_number = number
        _weights.note_name()

    def publish(self, finished: int, awaited: set[str]) -> None:
        """Starts the saves of the steps that every worker has finished, and waits for some requests' saves.

        That one worker has finished a step proves nothing, since another's part of it may have failed.
        """
        while self._unconfirmed and self._unconfirmed[0][0] <= finished:
            self._start_next_save(is_sound=True)
        for request, save in self._saving:
            if request in awaited:
                self._saver.wait_for(save)
        self._saving = [(request, save) for request, save in self._saving if not save.ended.is_set()]

    def drop_unconfirmed(self) -> None:
        """Also those of a step that has begun. The scheduler may call while one waits for a grammar."""
        self._step_is_dropped = True
        while self._unconfirmed:
            self._start_next_save(is_sound=False)

    def _start_next_save(self, *, is_sound: bool) -> None:
        """One with no chunks only lets go of its blocks."""
        _, planned, computed = self._unconfirmed.popleft()
        chunks = list(filter(self._is_ours, planned.chunks)) if is_sound else []
        save = Save(planned.number, chunks, planned.prefix, computed)
        self._saver.start(save)
        self._saving.append((planned.request, save))
        self._next_save = planned.number + 1

    def let_go_of_blocks(self, finished: int) -> int:
        """Copies or drops the rest of each save, with no wait for the pool. Gives the next one's number."""
        self.publish(finished, set())
        self.drop_unconfirmed()
        for _, save in self._saving:
            self._saver.drop_what_finds_no_room()
            self._saver.wait_until_copied(save)
        return self._next_save

    def _is_ours(self, chunk: Chunk) -> bool:
        """Workers with the same state take turns by groups of keys, so that neighbours stay together."""
        shards, turn = self._shards[chunk.group], zlib.crc32(chunk.name[:GROUP_HEAD_BYTES])
        return self._groups[chunk.group] is not None and turn % shards.copies == shards.copy

    def take_loads(self) -> tuple[set[str], set[str]]:
        """The requests whose loads have ended, and those of them that must be computed from the start."""
        self._collect_loads()
        taken, self._ended, self._failed = (self._ended, self._failed), set(), set()
        return taken

    def wait_for_loads(self) -> None:
        """The scheduler is about to discard them and free their blocks, so none is reported as failed."""
        while self._loading:
            time.sleep(0.001)
            self._collect_loads()
        self._failed, self._failed_blocks = set(), set()

    def wait_for_device(self) -> None:
        Mark(self._device).wait()

    def _collect_loads(self) -> None:
        for result in self._loader.take_results() if self._cache else ():
            load = result.load
            # A tail alone takes a round trip, however fast the link is.
            tokens = sum(chunk.stored_blocks * self._block_tokens[chunk.group] for chunk in load.chunks)
            if result.seconds_per_byte is not None and (tokens >= self._chunk_tokens or load.request is None):
                self._report.load_speeds.append((result.seconds_per_byte, load.outcome != "whole"))
            if load.request is None:
                continue
            account = account_of(load.transfers, load.outcome, load.began, result.ended)
            self._report.accounts.append((load.request, account))
            self._loading.discard(load.request)
            self._ended.add(load.request)
            # A head without the rest is of use only if every layer keeps every token.
            if self._keeps_all:
                self._failed_blocks.update(b for chunk in load.chunks[load.placed :] for b in chunk.blocks)
            elif load.outcome != "whole":
                self._failed.add(load.request)

    def take_failed_blocks(self) -> set[int]:
        failed, self._failed_blocks = self._failed_blocks, set()
        return failed

    def take_report(self) -> Report | None:
        report, self._report = self._report, Report()
        report.has_failed, report.has_new_adapters = self.steps.has_failed, self.adapters.have_news
        if _weights.have_changed():
            report.changed_weights = frozenset([(self._weights_number, _weights.changes())])
        report.released.update(save.number for save in (self._saver.take_results() if self._cache else ()))
        while self._timed_steps and self._timed_steps[0][2].reached():
            prefill, began, ended = self._timed_steps.popleft()
            report.step_times.append((prefill, ended.seconds_since(began)))
        return report if report != Report() else None

    def close(self) -> None:
        if self._cache is not None:
            self._loader.close()
            self._saver.close()
            self._cache.close()


def watched_steps(config: VllmConfig) -> Steps:
    """Call it in a worker, as vLLM registers the caches."""
    steps = Steps()
    if config.parallel_config.world_size_across_dp > 1:
        steps.stop_at_a_failure(held_by_callers(WorkerBase)[0])
    return steps


def as_cpu_kernels_keep_it(layout: Layout) -> tuple[Layout, Layout]:
    """A head's page has its keys and then its values. With AMX the keys of 16 tokens are interleaved, and
    without it those of the whole block.

    The second layout is for a block by itself. If that has only two such rows, their bases would take all
    that packing saves. So it goes by the tiles of its values, which suits the keys less well.
    """
    if not torch.cpu._is_amx_tile_supported() or layout.block_tokens % 32 != 0:
        by_channels = dataclasses.replace(layout, planes=layout.planes * layout.row, row=1)
        return by_channels, by_channels
    by_keys = dataclasses.replace(
        layout, planes=2 * layout.planes, block_tokens=layout.block_tokens // 16, row=8 * layout.row
    )
    by_values = dataclasses.replace(layout, planes=layout.planes * layout.row // 16, block_tokens=16, row=32)
    return by_keys, by_values if layout.block_tokens == 32 else by_keys


def hardware() -> list[Any]:
    """Kernels arrange the inside of a page to suit the hardware, at equal size."""
    kinds = [current_platform.device_type, current_platform.get_device_capability()]
    if current_platform.is_cpu():
        kinds += [platform.machine(), torch.backends.cpu.get_cpu_capability()]
        kinds.append(torch.cpu._is_amx_tile_supported())
    return kinds
