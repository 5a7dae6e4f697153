"""The report of bench/machines, on records that are made up."""

import json
import sys
from pathlib import Path

import pytest

sys.path.append(str(Path(__file__).resolve().parents[2] / "bench/machines"))

import report
from time_spent import Machine, TimeSpent

_START = 1000
_COLUMNS = (
    "arrival_s,server,wait_ms,link_limit_ms,late_ms,stopped_by,publish_ms,first_id,slowest_node,lookup_ms,"
    "writers_ms,queue_ms,near_ms,memory_ms,ssd_ms,copying_ms,claim_ms,rival_ms,send_ms,commit_ms"
)


def _write(path: Path, lines: list[dict]) -> None:
    path.write_text("".join(json.dumps(line) + "\n" for line in lines))


def _machine(folder: Path, index: int = 0) -> Path:
    """It is read every 10 s from 5 s before the start. Half of its one core runs kvtarn."""
    folder.mkdir(exist_ok=True)
    shape = {"index": index, "metas": ["m"], "racks": ["r"], "nodes": 1, "link": 0.008, "seconds": 8}
    (folder / "machine.shape").write_text(json.dumps(shape))
    details, load = [], []
    for s in (0, 10, 20):
        at, cores = _START - 5 + s, {"user": 50 * s, "idle": 50 * s, "steal": 0}
        links = {"sent": [s * 500_000], "received": [0]}
        details.append({"at": at, "disk_ms": 0, "cores": cores, "programs": {"kvtarn": 50 * s}} | links)
        load.append({"at": at, "ticks": 100 * s, "idle": 50 * s, "rx_bytes": 0, "rx_packets": 7 * s})
    _write(folder / "machine.details", details)
    _write(folder / "machine.load", load)
    _write(folder / "clock.offsets", [])
    return folder


@pytest.mark.parametrize("span", [(0, 8), (6, 7), (5, 5), (0, 20)])
def test_a_span_with_few_readings_takes_its_neighbours(tmp_path: Path, span: tuple[int, int]) -> None:
    assert Machine(_machine(tmp_path), _START).cores_by_program(*span) == {"kvtarn": 0.5}
    load = report.load_of(tmp_path, *(_START + s for s in span))
    assert (load["busy_share"], load["packets_in_per_s"]) == (0.5, 7)


@pytest.mark.parametrize("span", [(3, 3), (30, 40), (-20, -10)])
def test_nothing_happens_in_no_time_or_outside_the_readings(tmp_path: Path, span: tuple[int, int]) -> None:
    machine = Machine(_machine(tmp_path), _START)
    assert (machine.link_share("sent", 0, *span), machine.disk_share(*span)) == (0, 0)
    assert not machine.is_slow(*span)
    assert "kvtarn" in machine.cores_by_program(*span)
    assert "busy_share" in report.load_of(tmp_path, *(_START + s for s in span))


@pytest.mark.parametrize("arrivals", [[], [1], [1, 7]], ids=["none", "all in the warm-up", "no hit or Put"])
def test_a_step_may_have_no_request_in_a_band(tmp_path: Path, arrivals: list[int]) -> None:
    for index in range(2):
        _machine(tmp_path / str(index), index)
    rows = [f"{arrival},0,0,0,0,miss,0,a,{',0' * 11}" for arrival in arrivals]
    (tmp_path / "main.csv").write_text("\n".join([_COLUMNS, *rows]))
    figures = TimeSpent(tmp_path, {"name": "main", "kind": "main", "start": _START}).figures()
    assert bool(figures) == bool(arrivals)
    json.dumps(figures, allow_nan=False)
