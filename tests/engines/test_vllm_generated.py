"""Saving the state of generated tokens: in real servers, and under the schedulers that a CPU cannot run."""

import collections
import copy
import json
import random
import time

import pytest
import stress
import tiny_models
import vllm
from harness import wait_until
from kvtarn.engines.vllm._plan import Report, Share, this_host
from stepped_engine import SteppedEngine
from vllm.config import SpeculativeConfig
from vllm.v1.core.sched.async_scheduler import AsyncScheduler
from vllm.v1.core.sched.scheduler import Scheduler
from vllm.v1.outputs import DraftTokenIds, KVConnectorOutput, ModelRunnerOutput
from vllm.v1.request import Request, RequestStatus
from vllm_server import BLOCK, CHUNK, Server, connector, new_prompt, running

DRAFTS = 4
IS_OLD = vllm.__version__.startswith("0.32.")
SPECULATES = IS_OLD  # vLLM 0.36 does not, on a CPU without Triton.
NGRAM = "--speculative-config=" + json.dumps(
    {"method": "ngram", "num_speculative_tokens": DRAFTS, "prompt_lookup_min": 1, "prompt_lookup_max": 2}
)


@pytest.mark.parametrize(("kind", "token_bytes"), [("llama", 3 * 1024), ("mistral", 2 * 1024)])
def test_a_next_turn_restores_what_another_server_generated(kind, token_bytes, tmp_path, shared_pool):
    model = tiny_models.build(kind)
    model.lm_head.weight.data[4:] /= 100  # It says few words, so a draft from its past is often right.
    folder = tiny_models.save(model, tmp_path / "model")
    (fault := tmp_path / "fault").write_text("")
    settings = connector(shared_pool.address, "faulty_connector", save_generated=True, staging_mib=16)
    flags = ["--dtype=float32", f"--kv-cache-memory-bytes={3000 * token_bytes}", *[NGRAM] * SPECULATES]
    with running(
        *(Server(folder, tmp_path / f"{n}.log", settings, *flags, FAULT=str(fault)) for n in "ab")
    ) as servers:
        first, second = servers
        # The last token has no state. In the first case it would complete a chunk, and in the second the
        # last step does. The prompt itself has no whole chunk.
        for tokens, chunks in [(2 * CHUNK, 1), (2 * CHUNK + 1, 2)]:
            prompt, before = new_prompt(100, f"{kind} {tokens}"), shared_pool.status()["objects"]
            prompt += first.ask(prompt, max_tokens=tokens - len(prompt)).tokens + new_prompt(30, "next turn")
            first.forget()
            wait_until(lambda n=before + chunks: shared_pool.status()["objects"] == n, "the answer is saved")
            stress.check(model, prompt, restored := second.ask(prompt))
            assert restored.cached_tokens == chunks * CHUNK
            wait_until(lambda n=before + 2: shared_pool.status()["objects"] == n, "the next turn is saved")

        fault.write_text("some loads fail")
        stress.crowd(model, servers, kind, users=12)
        assert all(server.metric("num_preemptions_total") > 0 for server in servers)
        assert all(server.metric("kvtarn_loads_total", "whole") > 0 for server in servers)
        if SPECULATES:
            accepted = first.metric("spec_decode_num_accepted_tokens_total")
            assert 0 < accepted < first.metric("spec_decode_num_draft_tokens_total")


def test_a_hybrid_model_is_refused(tmp_path, shared_pool):
    folder = tiny_models.save(tiny_models.build("gemma3_text"), tmp_path / "model")
    with Server(folder, tmp_path / "log", connector(shared_pool.address, save_generated=True)) as server:
        assert not server.starts()
    assert "save_generated does not work with recurrent layers, or" in server.log.read_text()


@pytest.fixture(scope="module")
def running_engine(tmp_path_factory, shared_pool):
    folder = tiny_models.save(tiny_models.build("llama"), tmp_path_factory.mktemp("model"))
    settings = connector(shared_pool.address, save_generated=True, chunk_tokens=BLOCK, staging_mib=16)
    with SteppedEngine(folder, settings, kv_cache_memory_bytes=2600 * 3 * 1024) as engine:
        yield engine


class Runner:
    """Stands for the workers. The state of a token is the token itself, and that of a wrong draft is None."""

    def __init__(self, scheduler: Scheduler, dice: random.Random) -> None:
        self._scheduler, self._dice = scheduler, dice
        self.texts: dict[str, list[int]] = {}  # Each request's prompt, and all that it would ever say.
        self.requests: dict[str, Request] = {}
        self._state: dict[tuple[int, int], int | None] = {}  # By block and offset.
        self._places: dict[
            tuple[str, int], tuple[int, int]
        ] = {}  # For each stay: tokens computed, and known.
        self.counts: collections.Counter[str] = collections.Counter()

    def run(self, step) -> ModelRunnerOutput:
        plan = step.kv_connector_metadata
        self._check(plan.earlier_saves)
        sampled = [self._compute(name, count, step) for name, count in step.num_scheduled_tokens.items()]
        self._check(plan.earlier_saves + plan.saves)
        self.counts["saves of generated tokens"] += len(plan.earlier_saves)
        report = Report(collections.Counter(save.number for save in plan.earlier_saves + plan.saves))
        names = list(step.num_scheduled_tokens)
        return ModelRunnerOutput(
            req_ids=names,
            **{"req_id_to_index": {name: n for n, name in enumerate(names)}} if IS_OLD else {},
            sampled_token_ids=sampled,
            kv_connector_output=KVConnectorOutput(kv_connector_worker_meta=report),
        )

    def forget(self) -> None:
        self._state.clear()

    def _compute(self, name: str, count: int, step) -> list[int]:
        request, text = self.requests[name], self.texts[name]
        stay = name, request.num_preemptions
        first, known = self._places.get(stay, (request.num_computed_tokens - count, request.num_tokens))
        drafts = len(step.scheduled_spec_decode_tokens.get(name, ()))
        rejected = self._dice.randint(0, drafts)
        self.counts["rejected drafts"] += rejected
        (table,) = self._scheduler.kv_cache_manager.get_block_ids(name)
        end = first + count - rejected
        for at in range(first, first + count):
            self._state[table[at // BLOCK], at % BLOCK] = text[at] if at < end else None
        sampled = text[known : end + 1]
        self._places[stay] = end, known + len(sampled)
        return sampled

    def _check(self, saves) -> None:
        for save in saves:
            for chunk in save.chunks:
                first = self.requests[save.request].block_hashes.index(chunk.name[:-4]) * BLOCK
                state = [self._state.get((chunk.blocks[0], offset)) for offset in range(BLOCK)]
                assert state == self.texts[save.request][first : first + BLOCK]


@pytest.mark.parametrize("kind", [Scheduler, AsyncScheduler])
def test_a_rejected_draft_is_never_saved(running_engine, kind):
    """vLLM's own scheduler, with speculation, preemption and hang-ups. The asynchronous one, which is the
    default on a GPU, plans each step before it has the result of the last."""
    real, dice = running_engine.scheduler, random.Random(0)
    config = copy.copy(real.vllm_config)
    config.scheduler_config = copy.copy(config.scheduler_config)
    config.scheduler_config.async_scheduling = kind is AsyncScheduler
    config.speculative_config = SpeculativeConfig(method="ngram", num_speculative_tokens=DRAFTS)
    scheduler = kind(config, real.kv_cache_config, real.structured_output_manager, BLOCK, BLOCK)
    scheduler.connector.set_xfer_handshake_metadata_pp_aware({(0, 0): Share([[b""]], [1], {}, this_host())})
    runner, in_flight = Runner(scheduler, dice), collections.deque()
    hasher = running_engine.core.request_block_hasher

    while len(runner.texts) < 300 or scheduler.has_requests() or in_flight:
        if len(runner.texts) < 300 and len(scheduler.requests) < 10:
            name, length = str(len(runner.texts)), dice.randrange(10, 400)
            # Most answers end about where a chunk does.
            end = (length // BLOCK + dice.randint(2, 3)) * BLOCK + dice.randint(-3, 3)
            runner.texts[name] = new_prompt(end + 50, name)
            wanted = vllm.SamplingParams(max_tokens=end - length, ignore_eos=True)
            runner.requests[name] = Request(
                name, runner.texts[name][:length], wanted, None, block_hasher=hasher
            )
            scheduler.add_request(runner.requests[name])
        if scheduler.requests and dice.random() < 0.02:
            scheduler.finish_requests(dice.choice(list(scheduler.requests)), RequestStatus.FINISHED_ABORTED)
        if scheduler.has_requests():
            in_flight.append((step := scheduler.schedule(), runner.run(step)))
        if in_flight and (len(in_flight) > (kind is AsyncScheduler) or not scheduler.has_requests()):
            scheduler.update_from_output(*in_flight.popleft())
        if kind is Scheduler:
            names = [request.request_id for request in scheduler.running]
            scheduler.update_draft_token_ids(DraftTokenIds(names, [[1] * DRAFTS for _ in names]))

    scheduler.shutdown()
    assert runner.counts["saves of generated tokens"] > 300 and runner.counts["rejected drafts"] > 1000
    assert any(request.num_preemptions for request in runner.requests.values())
    assert scheduler.kv_cache_manager.usage == 0


def test_twins_that_resume_together_save_nothing_that_is_yet_to_be_computed(running_engine):
    """vLLM caches a block when it allocates it, so the second twin hits blocks that the first only plans."""
    real = running_engine.scheduler
    config = copy.copy(real.vllm_config)
    config.scheduler_config = copy.copy(config.scheduler_config)
    config.scheduler_config.async_scheduling = False
    scheduler = Scheduler(config, real.kv_cache_config, real.structured_output_manager, BLOCK, BLOCK)
    scheduler.connector.set_xfer_handshake_metadata_pp_aware({(0, 0): Share([[b""]], [1], {}, this_host())})
    runner, text = Runner(scheduler, random.Random(0)), new_prompt(5 * BLOCK, "twins")
    hasher = running_engine.core.request_block_hasher
    for name in "ab":
        runner.texts[name] = text
        wanted = vllm.SamplingParams(max_tokens=3 * BLOCK, ignore_eos=True)
        runner.requests[name] = Request(name, text[: BLOCK // 2], wanted, None, block_hasher=hasher)
        scheduler.add_request(runner.requests[name])

    def step() -> None:
        scheduler.update_from_output(planned := scheduler.schedule(), runner.run(planned))

    while runner.requests["a"].num_tokens <= BLOCK:
        step()
    assert scheduler.reset_prefix_cache(reset_running_requests=True)
    runner.forget()
    for request in runner.requests.values():
        scheduler.connector._planner.visit(request)
    time.sleep(0.5)  # For both their lookups, so that they resume in one step.
    while scheduler.has_requests():
        step()
    scheduler.shutdown()
    assert runner.counts["saves of generated tokens"] > 0
