"""What the scheduler and the workers tell each other."""

from collections import Counter
from dataclasses import dataclass, field

from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorHandshakeMetadata,
    KVConnectorMetadata,
    KVConnectorWorkerMetadata,
)

from kvtarn.engines._accounts import Account
from kvtarn.engines._paged import Chunk


@dataclass
class Share(KVConnectorHandshakeMetadata):
    """A worker's share of the state, which it reports at start-up. The lists have an entry for each group."""

    # A key is a chunk's name and then a tag. Workers that hold the same state give it the same tags.
    tags: list[list[bytes]]
    block_bytes: list[int]
    facts: dict[str, str]
    built: dict[str, str]  # These take the place of the scheduler's own facts about the model.


@dataclass
class PlannedLoad:
    request: str | None  # None for a probe.
    chunks: list[Chunk]
    recompute_s: float | None


@dataclass
class PlannedSave:
    number: int
    request: str
    chunks: list[Chunk]
    prefix: list[bytes]


@dataclass
class Prefill:
    """The prompts' tokens in one step, and how many tokens came before each of them, on average."""

    tokens: int
    context: float


@dataclass
class Plan(KVConnectorMetadata):
    """What the workers do in one step."""

    loads: list[PlannedLoad] = field(default_factory=list)
    saves: list[PlannedSave] = field(default_factory=list)
    # Its number among the steps that compute or save, from 1. Or 0 if it does neither.
    step: int = 0
    # There is one worker, which may publish as soon as it has finished the step. Several wait to be told.
    is_alone: bool = False
    has_failed: bool = False  # An earlier step, in some worker.
    # The requests whose saves must have ended before the step's output goes out.
    awaited: set[str] = field(default_factory=set)
    # The engine is short of blocks, so saves must not wait in theirs.
    short_of_blocks: bool = False
    prefill: Prefill | None = None  # If the step is to be timed.


@dataclass
class Report(KVConnectorWorkerMetadata):
    """What the workers have done and measured since their last report."""

    # For each save, how many workers have let go of its blocks.
    released: Counter[int] = field(default_factory=Counter)
    # For each step that has saves, how many workers have finished it, and every step before it.
    finished: Counter[int] = field(default_factory=Counter)
    # For each load: the seconds for each byte, and whether the load was too slow to finish.
    load_speeds: list[tuple[float, bool]] = field(default_factory=list)
    step_times: list[tuple[Prefill, float]] = field(default_factory=list)
    # The scheduler's numbers for the weights that a worker had, and how often it has changed them since.
    changed_weights: frozenset[tuple[int, int]] = frozenset()
    has_new_adapters: bool = False
    has_failed: bool = False
    accounts: list[tuple[str, Account]] = field(default_factory=list)  # Of loads, by their requests.

    def aggregate(self, other: "Report") -> "Report":
        return Report(
            self.released + other.released,
            self.finished + other.finished,
            self.load_speeds + other.load_speeds,
            self.step_times + other.step_times,
            self.changed_weights | other.changed_weights,
            self.has_new_adapters or other.has_new_adapters,
            self.has_failed or other.has_failed,
            self.accounts + other.accounts,
        )
