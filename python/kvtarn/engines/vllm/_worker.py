"""A worker's half: says which share of the state it holds, and hands the scheduler's plans to the mover."""

import collections
import math
import platform
import struct
from typing import Any, NamedTuple

import torch
from vllm.config import VllmConfig
from vllm.distributed import get_pp_group, get_tp_group
from vllm.platforms import current_platform

from kvtarn import MAX_OBJECT_BYTES
from kvtarn.engines import _identity, _weights
from kvtarn.engines._cache import Cache
from kvtarn.engines._metrics import Tally
from kvtarn.engines._mover import Load, Loader, Save, Saver
from kvtarn.engines._paged import BlockGroup, Chunk, Mark, Ring
from kvtarn.engines.vllm._layout import Group, Keeps, chunk_tokens, refuse
from kvtarn.engines.vllm._plan import Plan, Prefill, Report, Share
from kvtarn.engines.vllm._reuse import check_layers, watch_weights
from kvtarn.engines.vllm._settings import VllmSettings


class Shards(NamedTuple):
    """Which of a group's shards a worker holds."""

    held: range
    total: int
    by_head: bool = False
    # Which of the workers that hold these very shards it is, and how many they are. They take turns to save.
    copy: int = 0
    copies: int = 1


def shards_of(specs: list[Any], heads: int | None, wanted: int, rank: int, ranks: int) -> Shards:
    """Cuts a group in a way that does not depend on the number of tensor-parallel ranks, if there is one.

    `heads` is how many KV heads each of the model's layers has, if that is certain.
    """
    # A spec that lacks these words is not taken to be the same on every rank, which costs only space.
    if all(getattr(s, "max_tp_shards", None) == 1 or getattr(s, "tp_replicated", False) for s in specs):
        return Shards(range(1), 1, copy=rank, copies=ranks)
    if heads is not None and all(_is_plain_heads(spec, max(1, heads // ranks)) for spec in specs):
        distinct = min(heads, ranks)
        total = math.gcd(heads, wanted) if math.gcd(heads, wanted) % distinct == 0 else distinct
        copies, each = ranks // distinct, total // distinct
        first = rank // copies * each
        return Shards(range(first, first + each), total, True, rank % copies, copies)
    return Shards(range(rank, rank + 1), ranks)


def _is_plain_heads(spec: Any, heads: int) -> bool:
    """Whether each head has a part of the page to itself. Some kernels and quantizations pack them
    otherwise."""
    return (
        type(spec).__name__ not in ("MambaSpec", "MLAAttentionSpec", "SlidingWindowMLASpec")
        and spec.num_kv_heads == heads
        and spec.num_head_slots is None
        and spec.state_content_bytes is None
        and spec.kv_quant_mode.name in ("NONE", "FP8_PER_TENSOR")
    )


def _heads_of_every_layer(config: VllmConfig, groups: list[Group]) -> int | None:
    """A rank's layer with one head does not show how many the whole layer has. If there are fewer heads than
    ranks, we go by the model's configuration, and so only for a model whose layers are plainly all alike."""
    model = config.model_config
    heads = model.get_total_num_kv_heads()
    if heads >= config.parallel_config.tensor_parallel_size:
        return heads
    sizes = {spec.head_size for g in groups if g.keeps is not Keeps.STATE for spec in g.specs.values()}
    varied = len(sizes) > 1 or model.model_arch_config.per_layer_overrides
    return None if varied or config.speculative_config is not None else heads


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

        heads, ranks = _heads_of_every_layer(config, groups), config.parallel_config.tensor_parallel_size
        modules = config.compilation_config.static_forward_context
        check_layers(modules[name] for group in groups for name in group.specs)
        watch_weights(config)
        facts = {"hardware": _hardware(), "env": _identity.environment("VLLM_")}
        self._shards: list[Shards] = []
        self._groups: list[BlockGroup | None] = []
        slot_bytes = 0
        for index, group in enumerate(groups):
            shards = shards_of(list(group.specs.values()), heads, settings.head_shards, rank, ranks)
            self._shards.append(shards)
            # A layer may share another's cache. Some kernels split each of vLLM's blocks into several.
            distinct = {(caches[n].data_ptr(), caches[n].shape): n for n in group.specs}.values()
            layers = {name: caches[name].unflatten(0, (blocks, -1)) for name in distinct}
            if any(
                layer.dim() != 5 or (shards.by_head and layer.shape[2] != group.specs[name].num_kv_heads)
                for name, layer in layers.items()
            ):
                refuse("a cache that is not laid out by block, head and token")
            tags = [struct.pack("<HH", stage, shard) for shard in shards.held]
            self._groups.append(BlockGroup(list(layers.values()), tags) if layers else None)
            if not layers:
                continue
            chunk_blocks = chunk_tokens(groups, settings.chunk_tokens) // group.block_tokens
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
            _identity.facts_of(facts, _identity.harmless(__package__, settings)),
        )
        transfer, size = config.kv_transfer_config, settings.staging_mib << 20
        self._rings = [
            Ring(self._groups, self._device, max(1, slot_bytes), size if used else 0)
            for used in (transfer.is_kv_consumer, transfer.is_kv_producer)
        ]
        self._cache: Cache | None = None
        self._report = Report()
        self._failed_blocks: set[int] = set()
        self._nothing_to_load: set[str] = set()
        self._saving: list[tuple[str, Save]] = []
        self._step_began: Mark | None = None
        self._timed_steps: collections.deque[tuple[Prefill, Mark, Mark]] = collections.deque()

    def begin_step(self, plan: Plan) -> None:
        if self._cache is None:  # The first plan brings the namespace, which depends on all the workers.
            self._cache = Cache(self._settings, plan.namespace)
            self._loader = Loader(self._cache, self._rings[0], self._tally, self._settings.timeout)
            self._saver = Saver(self._cache, self._rings[1], self._tally, self._settings.timeout)
        for load in plan.loads:
            if chunks := [chunk for chunk in load.chunks if self._groups[chunk.group]]:
                self._loader.start(Load(load.request, chunks, Mark(self._device), load.recompute_s))
            elif load.request is not None:
                self._nothing_to_load.add(load.request)
        self._step_began = Mark(self._device) if plan.prefill else None

    def end_step(self, plan: Plan) -> None:
        """The step's work has been queued on the device, and may not have run yet."""
        if plan.saves or plan.prefill:
            computed = Mark(self._device)
        if plan.prefill:
            self._timed_steps.append((plan.prefill, self._step_began, computed))
        for planned in plan.saves:
            save = Save(planned.number, list(filter(self._is_ours, planned.chunks)), planned.prefix, computed)
            self._saver.start(save)
            self._saving.append((planned.request, save))
        if plan.short_of_blocks:
            self._saver.drop_what_finds_no_room()
        for request, save in self._saving:
            if request in plan.awaited:
                self._saver.wait_for(save)
        self._saving = [(request, save) for request, save in self._saving if not save.ended.is_set()]

    def _is_ours(self, chunk: Chunk) -> bool:
        shards = self._shards[chunk.group]
        return self._groups[chunk.group] is not None and chunk.name[0] % shards.copies == shards.copy

    def take_loads(self) -> tuple[set[str], set[str]]:
        """The requests whose loads have ended, and those of them that must be computed from the start."""
        ended, self._nothing_to_load, failed = self._nothing_to_load, set(), set()
        for result in self._loader.take_results() if self._cache else ():
            load = result.load
            if result.seconds_per_byte is not None:
                self._report.load_speeds.append((result.seconds_per_byte, load.outcome != "whole"))
            if load.request is None:
                continue
            ended.add(load.request)
            # A head without the rest is of use only if every layer keeps every token.
            if self._keeps_all:
                self._failed_blocks.update(b for chunk in load.chunks[load.placed :] for b in chunk.blocks)
            elif load.outcome != "whole":
                failed.add(load.request)
        return ended, failed

    def take_failed_blocks(self) -> set[int]:
        failed, self._failed_blocks = self._failed_blocks, set()
        return failed

    def take_report(self) -> Report | None:
        report, self._report = self._report, Report()
        report.weights_changed = _weights.have_changed()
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


def _hardware() -> list[Any]:
    """Kernels arrange the inside of a page to suit the hardware, at equal size."""
    hardware = [current_platform.device_type, current_platform.get_device_capability()]
    if current_platform.is_cpu():
        hardware += [platform.machine(), torch.backends.cpu.get_cpu_capability()]
        hardware.append(torch.cpu._is_amx_tile_supported())
    return hardware
