"""The benchmarks run and report. What they measure is never asserted."""

import json
import time

import pytest
from harness import run, wait_until

SMALL = ["--clients=2", "--load=0.5", "--seconds=3", "--timeout=60", "--json"]


def write_trace(path, requests: list[dict]):
    path.write_text("".join(json.dumps(request) + "\n" for request in requests))
    return path


def test_the_floor_is_measured():
    assert json.loads(run("bench", "floor", "--bytes=4MiB", "--json").stdout)["floor_ms"] > 0


@pytest.mark.parametrize("store", ["kvtarn", "sockets"])
def test_a_replay_starts_its_own_servers_and_leaves_nothing(tmp_path, store):
    own = ["--store", store, "--nodes=2", "--memory=256MB"]
    report = json.loads(run("bench", "replay", *own, *SMALL, env={"TMPDIR": str(tmp_path)}).stdout)
    assert report["wrong_chunks"] == report["restores"]["errors"] == 0
    assert report["puts"]["stored"] > 0
    assert report["cpu_s_per_gb"]["node"] > 0
    wait_until(lambda: not list(tmp_path.iterdir()), "the pool's folder to go")


def test_a_second_replay_on_one_pool_meets_none_of_the_first_ones_keys(pool, tmp_path):
    requests = [{"timestamp": 0, "hash_ids": [0]}, {"timestamp": 1000, "hash_ids": [1, 2, 3]}]
    trace = write_trace(tmp_path / "trace", requests)
    for _ in range(2):
        report = json.loads(pool.run("bench", "replay", trace, "--timeout=60", "--json").stdout)
        assert (report["hit_rate"]["bytes"], report["puts"]["stored"]) == (0, 3)


def test_a_bad_trace_line_is_named_before_anything_starts(tmp_path):
    trace = write_trace(tmp_path / "trace", [{"timestamp": 0, "hash_ids": [0]}, {"timestamp": 1}])
    assert f'{trace}: line 2: "hash_ids"' in run("bench", "replay", trace, code=2).stderr


def test_a_dumped_workload_is_a_trace(tmp_path):
    dumped = run("bench", "replay", "--dump", "--workload=agent", "--poolfuls=2").stdout
    (tmp_path / "trace").write_text(dumped)
    assert dumped.count("\n") > 10
    assert run("bench", "replay", tmp_path / "trace", "--dump").stdout == dumped


@pytest.mark.parametrize("benchmark", ["replay", "storm"])
def test_the_parts_of_a_run_merge_into_one_report(pool, tmp_path, benchmark):
    requests = [{"timestamp": 100 * i, "hash_ids": [0, 1 + i], "chunk_bytes": 1000} for i in range(21)]
    flags = (
        [write_trace(tmp_path / "trace", requests), "--clients=2"]
        if benchmark == "replay"
        else ["--writers=3", "--chunk-bytes=1MiB"]
    )
    flags += ["--timeout=60", "--parts=2", "--start-at", int(time.time()) + 20]
    records = [tmp_path / f"part{part}" for part in range(2)]
    parts = [pool.start("bench", benchmark, *flags, "--part", i, "--record", records[i]) for i in range(2)]
    for part in parts:
        assert part.wait(300) == 0, part.stderr.read()

    assert "2 parts" in run("bench", "merge", records[0], records[0], code=2).stderr
    report = json.loads(run("bench", "merge", *records, "--json").stdout)
    if benchmark == "replay":
        assert (report["restores"]["count"], report["setup"]["clients"]) == (16, 4)
        assert report["puts"]["stored"] >= 16
    else:
        assert (report["puts"]["stored"], report["puts"]["exists"]) == (16, 16 * 5)


META = [
    "--objects=50000",
    "--nodes=10",
    "--lookups=2000",
    "--puts=500",
    "--seconds=1",
    "--drivers=1",
    "--json",
]


def test_the_metadata_benchmark_tests_leases_across_a_failover(tmp_path):
    faulty = ["--kill-leader", "--leases=5000"]
    report = json.loads(
        run("bench", "meta", *META, *faulty, env={"TMPDIR": str(tmp_path)}, timeout=300).stdout
    )
    assert report["lost_objects"] == report["lease_violations"] == report["wrong_answers"] == 0
    assert report["live_leases"] > 0
    assert report["leases_tested"] > 0
    assert report["objects_audited"] > 50000
    assert report["evictions_per_s"] > 0
    wait_until(lambda: not list(tmp_path.iterdir()), "the pool's folder to go")
