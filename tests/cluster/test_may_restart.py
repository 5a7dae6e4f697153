"""`kvtarn status --may-restart` says yes only if everything that was saved stays readable."""

import json
import signal

import pytest
from harness import KIB, free_address, missing, save, wait_until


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
        assert may_restart(pool, rack, "--wait=60s")
        assert not may_restart(pool, f"{rack},{other}-a")
        racks.end(signal.SIGTERM, f"{rack}-a")
        assert not may_restart(pool, other)
        assert not may_restart(pool, f"{other}-b")
        assert may_restart(pool, f"{rack}-b", "--wait=60s")
        racks.end(signal.SIGTERM, f"{rack}-b")
        assert not missing(client, objects)
        racks.start(f"{rack}-a", f"{rack}-b")
    assert not missing(client, objects)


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
