"""The benchmarks run and report. What they measure is never asserted."""

import csv
import json
import os
import subprocess
import time
from pathlib import Path

import pytest
from harness import BINARY, run, wait_until

SMALL = ["--clients=2", "--load=0.5", "--seconds=3", "--timeout=60", "--json"]


def write_trace(path, requests: list[dict]):
    path.write_text("".join(json.dumps(request) + "\n" for request in requests))
    return path


def test_the_floor_is_measured():
    assert json.loads(run("bench", "floor", "--bytes=4MiB", "--json").stdout)["floor_ms"] > 0


@pytest.mark.parametrize("store", ["kvtarn", "sockets"])
def test_a_replay_starts_its_own_servers_and_leaves_nothing(tmp_path, store):
    own = ["--loopback", "--store", store, "--nodes=2", "--memory=256MB"]
    report = json.loads(run("bench", "replay", *own, *SMALL, env={"TMPDIR": str(tmp_path)}).stdout)
    assert report["wrong_chunks"] == report["restores"]["errors"] == 0
    assert report["puts"]["stored"] > 0
    assert report["cpu_s_per_gb"]["node"] > 0
    wait_until(lambda: not list(tmp_path.iterdir()), "the pool's folder to go")


FLEET = ["bench", "replay", "--nodes=4", "--scale=0.02", "--seed=1", "--timeout=60", "--json"]


@pytest.mark.parametrize("store", ["kvtarn", "sockets"])
def test_a_fleets_bytes_cross_its_links_and_no_faster_than_they_allow(tmp_path, store):
    """Each server's link takes 0.4 s for three quarters of this prompt, and all ask for it at once."""
    prompt = {"hash_ids": list(range(64)), "chunk_bytes": 10_000_000}
    requests = [{"timestamp": 0, "client": 0, **prompt}]
    requests += [{"timestamp": 4000, "client": client, **prompt} for client in range(4)]
    requests += [{"timestamp": 8000, "client": 0, "hash_ids": [99]}]
    trace, table = write_trace(tmp_path / "trace", requests), tmp_path / "requests.csv"
    flags = [trace, "--store", store, "--replicas=1", "--load=8%", "--memory=64MB", "--requests", table]
    flags += ["--near-copies=false"]  # Or the writer's own restore would cross no link.
    report = json.loads(run(*FLEET, *flags).stdout)
    assert report["wrong_chunks"] == report["restores"]["errors"] == 0
    rows = [row for row in csv.DictReader(table.open()) if int(row["restored"]) > 0]
    assert sorted(row["server"] for row in rows) == ["0", "1", "2", "3"]
    limits_ms = [int(row["restored_bytes"]) * 0.75 / (25e6 * 1448 / 1514) * 1e3 for row in rows]
    assert [float(row["link_limit_ms"]) for row in rows] == pytest.approx(limits_ms, abs=0.01)
    assert sum(float(row["wait_ms"]) for row in rows) > 0.9 * sum(limits_ms)


def test_a_crowd_on_a_fleet_reads_from_ssd_beside_other_load():
    fleet = ["--link=0.05", "--nodes=6", "--memory=4MB", "--ssd=32MB", "--timeout=60", "--json"]
    crowd = ["--readers=12", "--ranks=2", "--lone=0.3s", "--from-ssd", "--load=30%", "--load-lead=2s"]
    report = json.loads(run("bench", "fanout", *fleet, *crowd, "--fault=none:holder@0").stdout)
    assert (report["readers"], report["failed_readers"], report["wrong_chunks"]) == (12, 0, 0)
    assert report["counters"]["bytes_restored"] == 12 * report["prompt_bytes"]
    assert report["prompt_bytes"] == pytest.approx(0.3 * 6.25e6 * 1448 / 1514, abs=10)
    assert report["setup"]["on_ssd_share"] == 1
    assert report["links"]["median_received_x_prompt"] > 0.5, "the readers were not behind the links"
    assert min(report[stretch]["count"] for stretch in ("other_quiet_ms", "other_storm_ms")) > 0
    assert report["victim"].startswith("server-")


def test_a_wide_replay_scales_its_pieces():
    """No chunk is large enough for two pieces of the usual size, and two copies would double the bytes."""
    fleet = ["--wide", "--nodes=8", "--link=0.01", "--load=20%", "--seconds=4", "--timeout=60", "--seed=1"]
    report = json.loads(run("bench", "replay", *fleet, "--json").stdout)
    assert report["wrong_chunks"] == report["restores"]["errors"] == 0
    assert 0 < report["bytes_per_byte_published"]["to_nodes"] < 1.7
    assert {"nodes_marked_slow", "rebuilt_share", "fill"} <= report.keys()


def test_a_fleet_that_is_killed_leaves_nothing(tmp_path):
    command = [BINARY, *FLEET, "--seconds=600"]
    with subprocess.Popen(command, env=os.environ | {"TMPDIR": str(tmp_path)}) as replay:
        children = Path(f"/proc/{replay.pid}/task/{replay.pid}/children")
        # Three members of etcd, three metadata servers, the sweeper of folders, and four nodes and clients.
        wait_until(lambda: len(children.read_text().split()) == 15, "the fleet to start")
        spaces = {os.readlink(f"/proc/{pid}/ns/net") for pid in children.read_text().split()}
        replay.kill()
    assert len(spaces - {os.readlink("/proc/self/ns/net")}) == 5

    def in_use() -> bool:
        links = subprocess.run("readlink /proc/[0-9]*/ns/net", shell=True, capture_output=True, text=True)
        return not spaces.isdisjoint(links.stdout.split())

    wait_until(lambda: not in_use() and not list(tmp_path.iterdir()), "namespaces and folders to go")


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
    dumped = run("bench", "replay", "--dump", "--loopback", "--workload=agent", "--poolfuls=2").stdout
    (tmp_path / "trace").write_text(dumped)
    assert dumped.count("\n") > 10
    assert run("bench", "replay", tmp_path / "trace", "--dump", "--loopback").stdout == dumped


@pytest.mark.parametrize("benchmark", ["replay", "storm", "fanout"])
def test_the_parts_of_a_run_merge_into_one_report(pool, tmp_path, benchmark):
    requests = [{"timestamp": 100 * i, "hash_ids": [0, 1 + i], "chunk_bytes": 1000} for i in range(21)]
    flags = {
        "replay": [write_trace(tmp_path / "trace", requests), "--clients=2"],
        "storm": ["--writers=3", "--chunk-bytes=1MiB"],
        "fanout": ["--readers=5", "--chunk-bytes=1MiB", "--other-reads=0"],
    }[benchmark]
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
    elif benchmark == "fanout":
        assert (report["readers"], report["failed_readers"], report["missing_parts"]) == (5, 0, 0)
    else:
        assert (report["puts"]["stored"], report["puts"]["exists"]) == (16, 16 * 5)
