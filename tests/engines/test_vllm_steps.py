"""What the connector decides, step by step, and what it refuses."""

import dataclasses
import logging
import re
import subprocess
import sys
from types import SimpleNamespace

import pytest
import restore_prefix as example
import tiny_models
import torch
from harness import all_paused, wait_until
from kvtarn.engines._paged import BlockGroup, Chunk, Ring
from kvtarn.engines.vllm._costs import Costs
from kvtarn.engines.vllm._layout import groups_of
from kvtarn.engines.vllm._shards import shards_of
from stepped_engine import SteppedEngine
from vllm.v1.kv_cache_interface import MLAAttentionSpec
from vllm_server import CHUNK, connector, new_prompt


@pytest.fixture(scope="module")
def engine(tmp_path_factory, shared_pool):
    folder = tiny_models.save(example.small_llama(), tmp_path_factory.mktemp("model"))
    settings = connector(shared_pool.address, wait_for_saves=True, always_load=False)
    with SteppedEngine(folder, settings) as made:
        yield made


@pytest.fixture
def planner(engine):
    """With nothing measured, and nothing in the engine's own cache."""
    engine.forget()
    engine.scheduler.connector._planner._costs = Costs()
    return engine.scheduler.connector._planner


def saved(engine, seed: str) -> list[int]:
    engine.ask(prompt := new_prompt(4 * CHUNK + 1, seed))
    engine.forget()
    engine.scheduler.connector._planner._costs = Costs()
    return prompt


class TestSteps:
    def test_a_miss_adds_no_step_if_its_lookup_is_answered_in_time(self, engine, planner):
        name = engine.add(new_prompt(600, seed="miss"))
        (visit,) = planner._visits.values()
        wait_until(visit.search._lookups[0].done, "the lookup, begun on arrival, is answered")
        assert engine.finish(name).steps == 1

    def test_other_requests_run_while_one_waits_for_the_pool(self, engine, planner, shared_pool):
        prompt = saved(engine, "waiting")
        with all_paused(shared_pool):
            waiting = engine.add(prompt)
            assert engine.ask(new_prompt(100, seed="no whole chunk")).steps == 1
        engine.finish(waiting)

    def test_a_hit_is_recomputed_while_that_is_faster_and_a_probe_ends_that(self, engine, planner):
        prompt = saved(engine, "slow")
        planner._costs.record_step(CHUNK, CHUNK, seconds=10)
        planner._costs.record_load(seconds_per_byte=1, too_slow=True)
        assert engine.ask(prompt).cached_tokens == 0

        def probed() -> bool:
            engine.step()
            engine.ask(new_prompt(10, seed="keeps the engine stepping"))
            return planner._costs.load_s(1) < 1

        wait_until(probed, "a probe has measured the pool")
        engine.forget()
        for context in (1, 256, 512, 1024) * 5:
            planner._costs.record_step(CHUNK, context, seconds=10)
        assert engine.ask(prompt).cached_tokens == 4 * CHUNK

    def test_a_request_that_is_aborted_in_mid_load_leaves_no_block_behind(self, engine, planner, shared_pool):
        name = engine.add(saved(engine, "aborted"))
        while not planner._loading:
            engine.step()
        engine.abort(name)
        engine.forget()  # Which fails if any block is in use.
        assert not planner._visits and not planner._loading

    def test_the_key_in_the_log_is_one_that_explain_knows(self, engine, planner, shared_pool, caplog):
        with caplog.at_level(logging.DEBUG, "kvtarn"):
            saved(engine, "explained")
        (key,) = re.findall(r"the first key of request \S+ is (\w+)", caplog.text)
        assert planner._cache.namespace.startswith("default/")
        explained = shared_pool.run("explain", "--hex", key, "--namespace", planner._cache.namespace)
        assert "It is published" in explained.stdout


def test_the_first_load_does_not_count_unless_it_was_given_up():
    costs = Costs()
    costs.record_load(9, too_slow=False)
    assert costs.load_s(1) is None
    for speed in (1, 2):
        costs.record_load(speed, too_slow=False)
    assert costs.load_s(10) == 10
    costs.record_load(5, too_slow=True)
    assert costs.load_s(10) == 50


def test_a_token_costs_what_tokens_at_its_depth_did():
    costs = Costs()
    assert costs.compute_s(0, 100) is None
    costs.record_step(100, context=300, seconds=100)
    costs.record_step(100, context=3000, seconds=300)
    assert costs.compute_s(0, 512) == 512
    assert costs.compute_s(500, 5000) == (1024 - 500) + 3 * (5000 - 1024)


def attention(heads: int, **changes):
    plain = {
        "num_head_slots": None,
        "state_content_bytes": None,
        "kv_quant_mode": SimpleNamespace(name="NONE"),
    }
    return SimpleNamespace(num_kv_heads=heads, **plain | changes)


@pytest.mark.parametrize(
    ("heads", "ranks", "total", "held_by_last", "copies"),
    [
        (8, 1, 8, range(8), 1),
        (8, 4, 8, range(6, 8), 1),
        (8, 16, 8, range(7, 8), 2),
        (32, 2, 8, range(4, 8), 1),
    ]
    + [(12, 2, 4, range(2, 4), 1), (12, 3, 3, range(2, 3), 1), (32, 16, 16, range(15, 16), 1)],
)
def test_heads_are_cut_alike_whatever_the_number_of_ranks(heads, ranks, total, held_by_last, copies):
    shards = shards_of({"layer": attention(max(1, heads // ranks))}, {"layer": heads}, 8, ranks - 1, ranks)
    assert (shards.total, shards.held, shards.copies) == (total, held_by_last, copies)


@pytest.mark.parametrize("layers", [[attention(4), attention(1)], [attention(4, num_head_slots=2)]])
def test_layers_that_cannot_be_cut_by_head_are_stored_by_rank(layers):
    shards = shards_of(dict(enumerate(layers)), dict.fromkeys(range(len(layers)), 8), 8, rank=1, ranks=2)
    assert (shards.total, shards.held, shards.by_head) == (2, range(1, 2), False)


def test_a_sparse_indexer_is_stored_with_its_layer_and_once_for_all_ranks():
    """No CPU kernel runs one, so this has only vLLM's own description of such layers."""
    common = {"block_size": 64, "num_kv_heads": 1, "max_tp_shards": 1}
    specs = [MLAAttentionSpec(head_size=576, dtype=torch.bfloat16, **common)]
    specs.append(MLAAttentionSpec(head_size=132, dtype=torch.uint8, **common))
    assert shards_of(dict(enumerate(specs)), {}, 8, rank=5, ranks=8) == (range(1), 1, False, 5, 8)
    layers = [torch.randint(99, (4, 1, 1, 64, spec.head_size)).to(spec.dtype) for spec in specs * 2]
    group = BlockGroup(layers, [b""])
    assert group.block_bytes == 2 * sum(spec.page_size_bytes for spec in specs)
    ring = Ring([group], torch.device("cpu"), group.block_bytes, 0)
    ring.fill(0, Chunk(b"", 0, 1, [0]))
    ring.empty(0, Chunk(b"", 0, 1, [3]))
    assert all(torch.equal(layer[3], layer[0]) for layer in layers)


def test_a_kind_of_layer_that_is_not_known_is_refused(engine):
    config = engine.scheduler.kv_cache_config
    (group,) = config.kv_cache_groups
    if hasattr(group, "manager_config"):
        manager = dataclasses.replace(
            group.manager_config, manager_cls=type("Novel", (group.manager_cls,), {})
        )
        group = dataclasses.replace(group, manager_config=manager)
    else:
        spec = group.kv_cache_spec
        group = dataclasses.replace(group, kv_cache_spec=type("Novel", (type(spec),), {})(**vars(spec)))
    with pytest.raises(ValueError, match="cannot store this model's state in full: .* Novel"):
        groups_of(dataclasses.replace(config, kv_cache_groups=[group]))


def test_a_version_that_is_not_known_is_refused():
    code = "import vllm; vllm.__version__ = '0.37.0'; import kvtarn.engines.vllm"
    ended = subprocess.run([sys.executable, "-c", code], capture_output=True, text=True)
    assert "was tested with vLLM 0.32.0 and 0.36.0, and this is 0.37.0" in ended.stderr
