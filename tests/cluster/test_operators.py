"""What an operator does to a pool loses nothing, and `status` never calls a loss safe when it is not."""

import itertools
import signal
import time

from harness import KIB, MIB, free_address, missing, payload, save, wait_until

GIVEN_UP_AFTER_S = 13.5


class Nodes:
    """Nodes outside pool.json, which keep their ports and memory folders from one start to the next."""

    def __init__(self, pool, count: int, *flags: object) -> None:
        self.pool, self._flags, self._running = pool, flags, {}
        self.listen = {f"n{i}": free_address() for i in range(count)}

    def start(self, name: str, rack: str = "") -> None:
        flags = [
            *self._flags,
            "--memory-dir",
            self.pool.dir / name / "memory",
            *(["--rack", rack] if rack else []),
        ]
        self._running[name] = self.pool.add_node(name, *flags, listen=self.listen[name])

    def send(self, number: int, *names: str) -> None:
        for name in names:
            self._running[name].send_signal(number)

    def end(self, number: int, *names: str) -> None:
        self.send(number, *names)
        for name in names:
            self._running[name].wait()


def may_restart(pool, names: str, *flags: str) -> bool:
    return pool.run("status", "--may-restart", names, *flags, code=None).returncode == 0


def counted(pool, counter: str) -> int:
    return sum(server["counters"][counter] for server in pool.status()["meta"])


def test_a_pool_that_is_given_labels_is_healthy_only_once_it_outlives_a_rack(make_pool):
    nodes = Nodes(pool := make_pool(meta=1, nodes=0), 6)
    for name in nodes.listen:
        nodes.start(name)
    client = pool.client()
    objects = save(client, "key", 40, 64 * KIB)
    for i, name in enumerate(nodes.listen):
        assert may_restart(pool, name, "--wait=60s")
        nodes.end(signal.SIGTERM, name)
        nodes.start(name, rack=f"r{i // 3}")
    assert may_restart(pool, "r0", "--wait=60s")
    nodes.end(signal.SIGKILL, "n0", "n1", "n2")
    assert not missing(client, objects)


def test_the_gate_waits_for_the_repair_of_a_node_that_was_retired_as_dead(make_pool):
    pool = make_pool(meta=1, nodes=6)
    client = pool.client()
    objects = save(client, "key", 30, MIB)
    pool.kill("store-a")
    pool.run("retire", "store-a", "--dead")
    assert may_restart(pool, "store-b", "--wait=90s")
    pool.kill("store-b")
    assert not missing(client, objects)


def test_the_gate_says_no_from_the_moment_that_another_node_is_paused(pool):
    save(pool.client(), "key", 30, 64 * KIB)
    assert may_restart(pool, "store-b", "--wait=60s")
    with pool.paused("store-a"):
        assert not may_restart(pool, "store-b", "--timeout=200ms")


def test_a_slow_restart_is_waited_for_and_costs_a_full_pool_nothing(make_pool):
    nodes = Nodes(pool := make_pool(meta=1, nodes=0, memory="8MiB"), 6)
    for name in nodes.listen:
        nodes.start(name)
    client = pool.client()
    keys = list(save(client, "key", 60, MIB))
    pool.wait_healthy()
    held = [key for key in keys if client.lookup([key])]
    assert 0 < len(held) < len(keys), "the pool should be full"

    nodes.end(signal.SIGTERM, "n0")
    time.sleep(GIVEN_UP_AFTER_S + 3)
    status = pool.status()
    assert status["under_replicated"] > 0
    assert any(problem.startswith("n0: restarting") for problem in status["problems"])
    assert not may_restart(pool, "n1")
    nodes.start("n0")
    pool.wait_healthy()
    assert counted(pool, "repairs") == 0
    assert not missing(client, {key: payload(key, MIB) for key in held})


def test_a_node_that_returns_after_its_repair_leaves_no_surplus(make_pool):
    pool = make_pool(meta=1, nodes=6)
    client = pool.client()
    objects = save(client, "key", 30, MIB)
    with pool.paused("store-a"):
        pool.wait_for_repair()
    pool.wait_healthy()
    wait_until(lambda: pool.total("replicas") == 5 * len(objects), "the surplus to be freed")
    pool.kill("store-b")
    assert not missing(client, objects)


def test_repair_ends_while_puts_are_offered_faster_than_the_links_take_them(make_pool):
    cap, size = 10_000_000, MIB
    pool = make_pool(meta=1, nodes=6, memory="512MiB", node_flag=[f"--max-rate={cap}"])
    writers = itertools.cycle([pool.client(namespace="flood", timeout=5, threads=1) for _ in range(3)])
    data, numbers, calls, due = payload("flood", size), itertools.count(), [], time.monotonic()

    def flood_until(done, what: str) -> None:
        nonlocal due
        give_up_at = time.monotonic() + 60
        for checks in itertools.count():
            if checks % 20 == 0 and done():
                return
            assert time.monotonic() < give_up_at, what
            due += size * 1.25 / (1.5 * 6 * cap)
            time.sleep(max(0, due - time.monotonic()))
            calls.append(next(writers).start_publish([f"flood-{next(numbers)}"], [data]))

    def ended(result: str) -> int:
        return sum(call.done() and call.result()[0].value == result for call in calls)

    flood_until(lambda: ended("refused"), "no Put is refused")
    pool.kill("store-a")
    pool.restart("store-a")
    flood_until(lambda: counted(pool, "replicas_lost") > 0, "the loss is not noticed")
    stored = ended("stored")
    flood_until(lambda: counted(pool, "repairs") >= 40, "repair starves")
    # Every repair goes into the one node, and most Puts do too. Repair must have had a share of its link.
    assert ended("stored") - stored < 10 * 40
