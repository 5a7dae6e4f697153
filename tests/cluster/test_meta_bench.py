"""`kvtarn bench meta` runs, and carries each of its faults through. What it measures is never asserted."""

import json
from pathlib import Path

from harness import run, wait_until

SMALL = ["--nodes=10", "--lookups=2000", "--seconds=1", "--drivers=1"]


def bench_meta(tmp_path, *flags: str) -> dict:
    (folder := tmp_path / "bench").mkdir()
    report = json.loads(
        run("bench", "meta", "--json", *flags, env={"TMPDIR": str(folder)}, timeout=300).stdout
    )
    assert report["lost_objects"] == report["lease_violations"] == report["wrong_answers"] == 0
    wait_until(lambda: not list(folder.iterdir()), "the pool's folder to go")
    return report


def test_leases_are_tested_across_a_failover(tmp_path):
    report = bench_meta(tmp_path, *SMALL, "--objects=50000", "--puts=500", "--kill-leader", "--leases=5000")
    assert report["live_leases"] > 0
    assert report["leases_tested"] > 0
    assert report["objects_audited"] > 50000
    assert report["evictions_per_s"] > 0


def test_the_audit_finds_no_answer_without_a_round(tmp_path: Path) -> None:
    flags = ["--objects=3200", "--puts=50", "--chunk-ms=1", "--meta=2", "--heads=8", "--object-bytes=100000"]
    report = bench_meta(tmp_path, *SMALL, *flags)
    assert report["answers_without_round"] == 0


def test_tenants_at_their_limits_lose_nothing_else(tmp_path):
    flags = ["--objects=20000", "--puts=500", "--chunk-ms=1", "--tenants=20", "--quota=0.5"]
    report = bench_meta(tmp_path, *SMALL, *flags)
    assert report["objects"] < 0.6 * 20000


def test_tenants_within_their_limits_have_their_puts_stored(tmp_path: Path) -> None:
    flags = ["--objects=20000", "--puts=500", "--chunk-ms=1", "--tenants=4", "--quota=3"]
    assert bench_meta(tmp_path, *SMALL, *flags)["puts_per_s"] > 0


def test_removes_a_drain_and_a_repair_are_carried_through(tmp_path):
    faults = ["removes", "drain", "node"]
    flags = [f"--fault={fault}" for fault in faults]
    report = bench_meta(tmp_path, *SMALL, "--objects=5000", "--puts=50", "--chunk-ms=1", *flags)
    removes, drain, node = (report[f"fault_{i}_{fault}"] for i, fault in enumerate(faults, 1))
    assert removes["finished"] and removes["longest_remove_ms"] != "inf"
    assert drain["finished"] and drain["copies"] > 0
    assert node["finished"] and node["copies"] > 0
    assert report["fault_lookup_p99_ms"] > 0


def test_nodes_demote_while_their_write_budget_lasts(tmp_path):
    # The default budget is spent in the warm-up, and its debt can outlast the one second that is measured.
    flags = ["--objects=5000", "--puts=50", "--chunk-ms=1", "--drive-writes-per-day=1000"]
    assert bench_meta(tmp_path, *SMALL, *flags)["demotions_per_s"] > 0


def test_popular_prompts_fan_out_and_only_changes_of_tier_draw_orders(tmp_path: Path) -> None:
    flags = ["--nodes=100", "--clients=200", "--objects=100000", "--lookups=20000", "--puts=0"]
    report = bench_meta(tmp_path, *flags, "--seconds=1", "--drivers=1")
    assert report["clients"] == 200
    assert report["plans_per_s"] > 0
    assert report["orders_per_s"] <= 1.1 * (report["promotions_per_s"] + report["demotions_per_s"])
