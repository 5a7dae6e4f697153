"""`kvtarn plan` says from a trace what a pool would do."""

import json
from pathlib import Path
from typing import Any

import pytest
from harness import MIB, run

CHUNKS = 4


def write_trace(path: Path, prompts: int) -> Path:
    """Ten requests a second go round so many prompts, eight times. Each takes 5 MiB with its parity."""
    ids = [[n % prompts * CHUNKS + chunk for chunk in range(CHUNKS)] for n in range(8 * prompts)]
    lines = [{"timestamp": 100 * n, "hash_ids": each, "chunk_bytes": MIB} for n, each in enumerate(ids)]
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))
    return path


def plan(trace: Path, *flags: str) -> dict[str, Any]:
    return dict(json.loads(run("plan", trace, "--json", *flags).stdout))


def test_a_loop_hits_only_in_a_pool_that_holds_it_with_its_redundancy(tmp_path: Path) -> None:
    trace = write_trace(tmp_path / "trace", prompts=100)
    report = plan(trace, "--nodes=8", "--memory=80MiB", "--link=1")
    assert {size["nodes"]: size["hit_rate"] for size in report["sizes"]} == {2: 0, 4: 0, 8: 1, 16: 1, 32: 1}
    assert (report["hit_rate"], report["puts_per_s"], report["metadata_servers"]) == (1, 0, 3)
    assert report["link_load"] == pytest.approx(10 * CHUNKS * MIB * 8 / 8e9, rel=0.01)
    assert plan(trace, "--nodes=8", "--memory=80MiB", "--replicas=2")["hit_rate"] == 0


def test_packed_state_needs_less_memory_and_less_of_the_links(tmp_path: Path) -> None:
    trace, pool = write_trace(tmp_path / "trace", prompts=100), ["--nodes=8", "--memory=58MiB", "--link=1"]
    assert plan(trace, *pool)["hit_rate"] == 0
    report = plan(trace, *pool, "--packed")
    assert report["hit_rate"] == 1
    assert report["link_load"] == pytest.approx(10 * CHUNKS * MIB * 23 / 32 * 8 / 8e9, rel=0.01)
    spare_bytes_per_s = (1 - report["link_load"]) * 1e9 / 8
    assert report["restored_tokens_per_s"] == pytest.approx(spare_bytes_per_s / (MIB * 23 / 32) * 256)


def test_the_write_budget_limits_what_an_ssd_adds(tmp_path: Path) -> None:
    trace, pool = write_trace(tmp_path / "trace", prompts=100), ["--nodes=8", "--memory=8MiB", "--ssd=80MiB"]
    assert plan(trace, *pool, "--ssd-writes-per-day=0")["hit_rate"] == 1
    assert plan(trace, *pool)["hit_rate"] < 0.1


@pytest.mark.parametrize(
    ("limit", "words", "flags"),
    [
        ("memory", "The limit is memory", ["--memory=40MiB"]),
        ("ssd", "The limit is SSD", ["--memory=8MiB", "--ssd=40MiB", "--ssd-writes-per-day=0"]),
        ("write_budget", "The limit is the write budget", ["--memory=8MiB", "--ssd=80MiB"]),
        ("none", "None of these", ["--memory=1GiB", "--ssd=1GiB"]),
        ("none", "None of these", ["--memory=1MiB"]),
    ],
)
def test_it_says_what_limits_the_hits(tmp_path: Path, limit: str, words: str, flags: list[str]) -> None:
    trace = write_trace(tmp_path / "trace", prompts=100)
    report = plan(trace, "--nodes=8", *flags)
    assert (report["limit"], report["best_hit_rate"]) == (limit, pytest.approx(1))
    assert limit == "none" or report["hit_rate_with_more"][limit] == pytest.approx(1)
    assert words in run("plan", trace, "--nodes=8", *flags).stdout


def test_restoring_beats_computing_only_behind_a_link_that_is_fast_enough(tmp_path: Path) -> None:
    trace, pool = (
        write_trace(tmp_path / "trace", prompts=10),
        ["--nodes=8", "--memory=1GiB", "--prefill=100000"],
    )
    assert plan(trace, *pool, "--link=10")["restoring_is_faster"]
    assert not plan(trace, *pool, "--link=1")["restoring_is_faster"]


def test_a_trace_that_was_saved_on_windows_is_read_or_its_encoding_is_named(tmp_path: Path) -> None:
    trace, pool = write_trace(tmp_path / "trace", prompts=10), ["--nodes=8", "--memory=1GiB"]
    expected, text = plan(trace, *pool), trace.read_text()
    trace.write_text(text, encoding="utf-8-sig", newline="\r\n")
    assert plan(trace, *pool) == expected
    trace.write_text(text, encoding="utf-16")
    assert "UTF-8" in run("plan", trace, *pool, code=2).stderr


def test_what_has_no_answer_is_refused(tmp_path: Path) -> None:
    (trace := tmp_path / "trace").write_text('{"timestamp": 5, "hash_ids": [1]}')
    assert "one timestamp" in run("plan", trace, "--nodes=8", "--memory=1GiB", code=2).stderr
    assert "--nodes 2" in run("plan", trace, "--nodes=1", "--memory=1GiB", code=2).stderr
    assert "cannot open" in run("plan", tmp_path / "absent", "--nodes=8", "--memory=1GiB", code=2).stderr
