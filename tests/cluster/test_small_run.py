"""The small run's slicer and arithmetic. The run itself takes minutes, and is not made here."""

import importlib
from collections.abc import Callable
from types import ModuleType
from typing import Any

import pytest
from harness.program import TREE

Load = Callable[[str], ModuleType]

REPORT: dict[str, Any] = {
    "setup": {"seconds": 40, "servers": 10},
    "valid": False,
    "wrong_chunks": 0,
    "restores": {"errors": 1, "count": 960},
    "wait_ms": {"p50": 2100, "p99": 24000},
    "link_limit_ms": {"p99": 7500},
    "plain_miss_ms": {"p99": 400},
    "hit_rate": {"bytes": 0.395, "ideal_lru": 0.593},
    "puts": {"publish_p50_ms": 9900},
    "series": [{"second": 0, "fill": 0.1}, {"second": 20, "fill": 0.3}, {"second": 21}],
}


@pytest.fixture
def load(monkeypatch: pytest.MonkeyPatch) -> Load:
    monkeypatch.syspath_prepend(TREE / "bench/runs")
    return importlib.import_module


def large_trace() -> list[dict[str, Any]]:
    """Prompt N is asked for N times, from 1 to 12."""
    asked = [prompt for turn in range(12) for prompt in range(turn + 1, 13)]
    return [
        {"timestamp": at, "hash_ids": [prompt, 100 + at], "chunk_bytes": 10}
        for at, prompt in enumerate(asked)
    ]


def test_slices_share_out_whole_prompts_by_their_bytes(load: Load) -> None:
    slices = [list(load("slicing").slice_of(large_trace(), 4, 3, offset)) for offset in range(3)]
    assert {request["hash_ids"][0] for request in slices[1]} == {11, 8, 5, 2}
    times = [[request["timestamp"] for request in each] for each in slices]
    assert all(each == sorted(each) for each in times)
    assert sorted(sum(times, [])) == list(range(len(large_trace())))


def test_a_prompt_visits_every_server_before_it_returns_to_one(load: Load) -> None:
    requests = load("slicing").slice_of(large_trace(), 4, 3, 0)
    servers = [request["client"] for request in requests if request["hash_ids"][0] == 12]
    assert sorted(servers[:4]) == [0, 1, 2, 3] and servers == servers[:4] * 3


def test_cold_prompts_share_nothing_and_are_just_enough(load: Load) -> None:
    prompts = list(load("slicing").cold_prompts(large_trace()[:3], 130))
    assert len(prompts) == 7
    assert len({chunk for prompt in prompts for chunk in prompt["hash_ids"]}) == 14


def test_costs_are_those_between_the_warm_up_and_the_last_arrival(load: Load) -> None:
    reading = load("watched_replay").Reading
    readings = [
        reading(at_s=0, meta_packets=0, sent_bytes=0, loopback_bytes=0),
        reading(at_s=8, meta_packets=90_000, sent_bytes=9000, loopback_bytes=0),
        reading(at_s=44, meta_packets=108_000, sent_bytes=16_200, loopback_bytes=1800),
        reading(at_s=60, meta_packets=999_000, sent_bytes=99_000, loopback_bytes=1800),
    ]
    requests = [
        {"arrival_s": "1", "wait_ms": "2000", "restored_bytes": "7000"},
        {"arrival_s": "8", "wait_ms": "4000", "restored_bytes": "2000"},  # Half of it counts.
        {"arrival_s": "20", "wait_ms": "0", "restored_bytes": "0"},
        {"arrival_s": "20", "wait_ms": "1000", "restored_bytes": "1000"},
        {"arrival_s": "39", "wait_ms": "4000", "restored_bytes": "4000"},  # A quarter.
    ]
    costs = load("small_run_figures").costs(REPORT, requests, readings)
    assert costs == pytest.approx({"carried": (6000 - 1500) / 3000, "packets": 50})


def test_the_line_has_each_figure_beside_its_yardstick(load: Load) -> None:
    assert load("small_run_figures").line(REPORT | {"carried": 1.5, "packets": 50}) == (
        "failed 1/960; p50 2.1; p99 24.0 = 3.20x; hits 39.5/59.3; publish 9.9; carried 1.50; packets 50; "
        "fill 30%; miss 0.4; wrong 0; invalid"
    )


def test_the_line_hides_neither_failures_nor_a_busy_machine(load: Load) -> None:
    worse = {"wait_ms": {"p50": 2100, "p99": "inf"}, "plain_miss_ms": {"p99": 1200}}
    line = load("small_run_figures").line(REPORT | worse)
    assert "p99 inf = infx" in line and "miss 1.2 SPOILED" in line
