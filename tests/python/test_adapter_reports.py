"""What the adapters tell others: a load's account, a trace, and which chunks are near."""

import json
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import pytest
from harness import MIB, Pool, run
from kvtarn import ReadResult, RestoreReport
from kvtarn.engines._accounts import Account, joined
from kvtarn.engines._near_watch import POOL_CHECKS, NearWatch, Prompt
from kvtarn.engines._trace import Trace


def test_a_restore_says_where_its_bytes_came_from(shared_pool: Pool, namespace: str) -> None:
    client = shared_pool.client(namespace=namespace, near_copies=False)  # So that they come from a node.
    assert client.put("a", bytes(MIB)).cached
    result = client.restore(["a", "b"], [bytearray(MIB), bytearray(MIB)])
    report = result.report
    assert (result.count, result.stopped_by, report.near_bytes, report.ssd_bytes) == (1, "miss", 0, 0)
    assert report.memory_bytes >= MIB and report.lookup > 0 and 0 < report.slowest_node_time <= report.memory
    assert report.slowest_node in [node.listen for node in shared_pool.servers("node")]
    assert f"slowest node {report.slowest_node}" in str(report) and "ssd" not in str(report)


def test_a_moment_in_which_two_calls_ran_counts_once() -> None:
    first = RestoreReport(lookup=1, memory=4, memory_bytes=10**6, slowest_node="a", slowest_node_time=3)
    second = RestoreReport(lookup=1, queue=2, ssd=6, ssd_bytes=10**6, slowest_node="b", slowest_node_time=6)
    account = Account("timeout", 12, joined([(100, first), (101, second)]))
    assert str(account) == (
        "load 12000.0 ms, stopped by timeout (lookup 1000.0 ms, memory 4000.0 ms for 1.0 MB, "
        "ssd 5000.0 ms for 1.0 MB, slowest node b with 5000.0 ms, adapter 2000.0 ms)"
    )


def test_two_servers_traces_are_one_for_plan(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    traces = [Trace(str(tmp_path / name), "model", MIB) for name in "ab"]
    for turn in range(8):
        monkeypatch.setattr("time.time_ns", lambda turn=turn: (1_800_000_000 + turn) * 10**9)
        traces[turn % 2].record([b"system", b"turn %d" % turn])
    lines = sorted(line for name in "ab" for line in (tmp_path / name).read_text().splitlines(keepends=True))
    (tmp_path / "all").write_text("".join(lines))
    report = json.loads(run("plan", tmp_path / "all", "--nodes=2", "--memory=1GiB", "--json").stdout)
    assert report["hit_rate"] == pytest.approx(0.5)


def test_a_trace_that_cannot_be_written_stops_only_a_start(tmp_path: Path, caplog: Any) -> None:
    with pytest.raises(ValueError, match="trace_file .*No such file"):
        Trace(str(tmp_path / "no" / "file"), "model", MIB)
    full = Trace("/dev/full", "model", MIB)
    for _ in range(2):
        full.record([b"a"])
    assert caplog.text.count("the trace ends here") == 1


class Router:
    """It takes news only in the order that a real one needs. A chunk's key is its path from the root."""

    def __init__(self) -> None:
        self.near: set[bytes] = set()
        self.lost: set[bytes] = set()
        self.trouble = False
        self.pool_keys = 0
        self.known: set[bytes] = set()
        self.watch: NearWatch[bytes] = NearWatch(self._probe, self._withdraw)

    def finish(self, path: bytes, until: float = 1) -> None:
        keys = [path[:end] for end in range(1, len(path) + 1)]
        self.near.update(keys)
        self.watch.add(Prompt(keys, lambda chunks: [self._store(keys[n]) for n in chunks], until))

    def _probe(self, keys: Sequence[bytes], near: bool = False) -> ReadResult:
        self.pool_keys += 0 if near else len(keys)
        found = [key in self.near if near else not self.trouble and key not in self.lost for key in keys]
        why: Any = None if all(found) else "unavailable" if self.trouble and not near else "miss"
        return ReadResult([*found, False].index(False), why, found)

    def _store(self, key: bytes) -> bytes:
        assert key not in self.known and (len(key) == 1 or key[:-1] in self.known)
        self.known.add(key)
        return key

    def _withdraw(self, keys: list[bytes]) -> None:
        for key in keys:
            self.known.remove(key)
            assert not any(other.startswith(key) for other in self.known)


def test_chunks_are_announced_as_they_come_near_and_withdrawn_with_all_that_follows() -> None:
    router = Router()
    router.finish(b"abc")
    router.finish(b"abde")
    router.near -= {b"abd"}
    router.watch.announce(0)
    assert router.known == {b"a", b"ab", b"abc"}
    router.near.add(b"abd")
    router.watch.announce(0.5)
    assert router.known == router.near

    router.near -= {b"ab"}
    router.watch.sweep()
    assert router.known == {b"a"}
    router.finish(b"abc")
    router.watch.announce(0.6)
    assert router.known == {b"a", b"ab", b"abc"}
    router.watch.withdraw_all()
    assert not router.known


def test_a_prompt_whose_saves_never_end_is_forgotten() -> None:
    router = Router()
    router.finish(b"ab")
    router.near.clear()
    router.watch.announce(1)
    router.near.add(b"a")
    router.watch.announce(2)
    assert not router.known


def test_what_the_pool_has_lost_is_withdrawn_at_a_bounded_price() -> None:
    router = Router()
    router.finish(path := b"x" * 3 * POOL_CHECKS)
    router.watch.announce(0)
    router.trouble = True
    for _ in range(3):
        router.watch.sweep()
    assert (len(router.known), router.pool_keys) == (len(path), len(path))
    router.trouble, router.lost = False, {path[:-1]}
    for _ in range(3):
        router.watch.sweep()
    assert len(router.known) == len(path) - 2
