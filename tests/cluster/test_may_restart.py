"""`kvtarn status --may-restart` says yes only if everything that was saved stays readable."""

import json
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import KIB, free_address, missing, save, wait_until

LEAVE_S = 10


def may_restart(pool, names: str, *flags: str) -> bool:
    result = pool.run("status", "--may-restart", names, *flags, code=None)
    assert (result.returncode, result.stdout[:3]) in [(0, "Yes"), (3, "No.")], result.stderr
    return result.returncode == 0


class Racks:
    """Three racks of two nodes: r0-a, r0-b, r1-a and so on."""

    def __init__(self, pool) -> None:
        self.pool, self._nodes = pool, {}
        self._listen = {f"r{rack}-{letter}": free_address() for rack in range(3) for letter in "ab"}
        self.start(*self._listen)

    def start(self, *names: str) -> None:
        for name in names:
            flags = ["--rack", name[:2], "--memory-dir", self.pool.dir / name / "memory"]
            self._nodes[name] = self.pool.add_node(name, *flags, listen=self._listen[name])

    def end(self, number: int, *names: str) -> None:
        for name in names:
            self._nodes[name].send_signal(number)
            self._nodes[name].wait()
        wait_until(lambda: not any(self.pool.node_status(name)["up"] for name in names), "the pool to notice")


@pytest.fixture
def racks(make_pool):
    return Racks(make_pool(nodes=0))


def test_rack_after_rack_restarts_with_every_object_readable_throughout(racks):
    pool, client = racks.pool, racks.pool.client()
    objects = save(client, "key", 60, 600 * KIB)
    for rack, other in [("r0", "r1"), ("r1", "r2"), ("r2", "r0")]:
        assert may_restart(pool, rack, "--wait=60s", "--no-reserve")  # Or that would be the reason for a no.
        assert not may_restart(pool, f"{rack},{other}-a")
        racks.end(signal.SIGTERM, f"{rack}-a")
        assert not may_restart(pool, other)
        assert not may_restart(pool, f"{other}-b")
        assert may_restart(pool, f"{rack}-b", "--wait=60s")
        racks.end(signal.SIGTERM, f"{rack}-b")
        assert not missing(client, objects)
        racks.start(f"{rack}-a", f"{rack}-b")
    assert not missing(client, objects)


@pytest.mark.parametrize("rivals", [("r0", "r1", "r2"), ("meta-a", "meta-b", "meta-c")])
def test_of_those_who_ask_at_once_one_is_told_yes_until_its_time_is_up(racks, rivals):
    pool = racks.pool
    save(pool.client(), "key", 20, 600 * KIB)
    for name in rivals:
        assert may_restart(pool, name, "--wait=60s", "--no-reserve")

    def ask(name: str) -> float:
        assert may_restart(pool, name, "--wait=90s")
        return time.monotonic()

    began = time.monotonic()
    with ThreadPoolExecutor() as threads:
        _, second, third = sorted(threads.map(ask, rivals))
    assert second - began >= LEAVE_S and third - began >= 2 * LEAVE_S


def test_a_yes_holds_up_neither_its_own_rack_nor_anybody_once_it_has_been_used(racks):
    def objection(name: str) -> str:
        return json.loads(racks.pool.run("status", "--json", "--may-restart", name, code=None).stdout)[
            "objection"
        ]

    assert may_restart(racks.pool, "r0-a", "--wait=60s")
    assert not objection("r0-b").startswith("r0-a has just been allowed")
    racks.end(signal.SIGTERM, "r0-a", "r0-b")
    racks.start("r0-a", "r0-b")
    racks.pool.wait_healthy()
    assert "allowed" not in objection("r1")


def test_a_metadata_server_may_not_restart_from_the_moment_that_etcd_hangs(pool):
    assert may_restart(pool, "meta-a", "--wait=60s")
    with pool.paused(*pool.names("etcd")):
        assert not may_restart(pool, "meta-a")


def test_the_only_metadata_server_may_never_restart(make_pool):
    pool = make_pool(meta=1)
    assert may_restart(pool, "store-a", "--wait=60s")
    assert not may_restart(pool, "meta-a", "--wait=1h")
    result = pool.run("roll", "--run", "true", code=None)
    assert result.returncode != 0 and not result.stdout and "--nodes-only" in result.stderr


def test_a_roll_does_not_begin_while_a_rack_is_down(racks):
    """The pool holds nothing, so the gate allows the next rack as it would after a repair."""
    racks.end(signal.SIGINT, "r0-a", "r0-b")
    assert may_restart(racks.pool, "r1", "--wait=60s", "--no-reserve")
    result = racks.pool.run("roll", "--nodes-only", "--timeout=5s", "--run", "true", code=None)
    assert (result.returncode, result.stdout) == (3, "") and "rack r0 is down" in result.stderr

    for name in ("r0-a", "r0-b"):
        racks.pool.run("retire", name, "--dead")
    assert "Restarted 4 servers" in racks.pool.run("roll", "--nodes-only", "--run", "true").stdout


def test_a_roll_waits_for_a_node_that_an_earlier_roll_stopped_but_not_for_one_that_died(racks):
    def roll(command, *flags):
        return racks.pool.run("roll", "--nodes-only", "--run", command, *flags, code=None)

    assert "the command failed for r0-a" in roll('test "$1" != r0-a').stderr
    racks.end(signal.SIGINT, "r0-a", "r2-b")
    assert may_restart(racks.pool, "r1", "--wait=60s", "--no-reserve")
    result = roll("true", "--timeout=5s")
    assert (result.returncode, result.stdout) == (3, "") and "an earlier roll left r0-a down" in result.stderr

    racks.pool.run("retire", "r0-a", "--dead")
    assert "Restarted 4 servers" in roll("true").stdout


def test_after_a_crash_the_answer_is_no_until_the_repair_is_done(make_pool):
    pool = make_pool(node_flag=["--max-rate=8MiB"])  # So that the repair takes a while.
    client = pool.client()
    objects = save(client, "key", 60, 600 * KIB)
    pool.kill("store-a")
    wait_until(lambda: not may_restart(pool, "store-b"), "the pool to notice")
    pool.restart("store-a")
    assert may_restart(pool, "store-b", "--wait=90s")
    pool.kill("store-b")
    assert not missing(client, objects)


def test_nodes_without_labels_and_metadata_servers_go_one_at_a_time(pool):
    assert may_restart(pool, "meta-a,store-a", "--wait=60s")
    assert not may_restart(pool, "store-a,store-b")
    assert not may_restart(pool, "meta-a,meta-b")
    pool.kill("meta-a")
    assert may_restart(pool, "meta-a,store-a", "--wait=60s")
    answer = json.loads(pool.run("status", "--json", "--may-restart", "meta-b", code=3).stdout)
    assert not answer["may_restart"]
    assert "meta-a is down" in answer["objection"]


@pytest.mark.parametrize("name", ["store-z", "", "store-a,"])
def test_a_name_that_the_pool_does_not_know_is_an_error(pool, name):
    pool.wait_healthy()
    pool.run("status", "--may-restart", name, code=2)
