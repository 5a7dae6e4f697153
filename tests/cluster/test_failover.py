"""Whatever happens to a shard's leader, no answer is stale and a lease lasts exactly as long as it should."""

import base64
import contextlib
import datetime
import itertools
import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from dataclasses import dataclass
from pathlib import Path

import pytest
from harness import KIB, Valve, free_address, is_running, missing, pause, repeatedly, save, start, wait_until
from harness.wire import Line, ask, key_field, shard_of

TERM = 10.0  # The longest lease, in seconds.
MARGIN = TERM * 0.02 + 0.001
MOST_TRANSIT = 1.0  # The servers report it themselves, so they are believed only this far.
OBJECT_BYTES = 256 * KIB
TINY = {"nodes": 1, "replicas": 1, "memory": "16MiB"}
LOG_COPIES = "--log-level=debug"  # For Lease.in_transit.
POOLFUL = 64


def leader_of(key: str, shard_map: dict) -> str | None:
    return shard_map["shards"][shard_of(key, len(shard_map["shards"]))].get("leader")


def read_map(pool) -> dict:
    """From the first metadata server that is running."""
    for server in pool.servers("meta"):
        with contextlib.suppress(OSError):
            return ask(server.listen, "map_request {}")["map"][0]
    raise AssertionError("no metadata server is running")


def name_of_leader(pool, key: str) -> str:
    address = leader_of(key, read_map(pool))
    return next(server.name for server in pool.servers("meta") if server.listen == address)


def ask_leader(pool, key: str, request: str, answer: str) -> tuple[float, dict, float]:
    """Returns the answer, between a time before it was asked for and a time after it came."""

    def attempt():
        with contextlib.suppress(OSError):
            leader = leader_of(key, read_map(pool))
            asked = time.monotonic()
            reply = ask(leader, request, timeout=1) if leader else {}
            return answer in reply and (asked, reply[answer][0], time.monotonic())

    return wait_until(attempt, f"the leader of {key} to answer")


@dataclass
class Lease:
    key: str
    holds_until: float  # The holder may rely on it until then,
    ends_by: float  # and from then on it must not be in the way.

    @classmethod
    def take(cls, pool, key: str) -> "Lease":
        request = f"lookups {{ tag: 1 {key_field(key)} term_us: {int(TERM * 1e6)} }}"
        asked, answer, answered = ask_leader(pool, key, request, "lookup_answers")
        assert answer.get("outcome") == "HIT"
        return cls(key, asked + TERM, answered + TERM + MARGIN)

    def in_transit(self, pool) -> float:
        """A learner cannot tell how long its snapshot was on the way, so it counts that time again (R5)."""
        shard = shard_of(self.key, len(read_map(pool)["shards"]))
        logs = "\n".join(line for _, lines in pool.logs() for line in lines)
        copies_us = re.findall(rf'"a shard was copied" shard={shard} took_us=(\d+)', logs)
        return min(sum(map(int, copies_us)) / 1e6, MOST_TRANSIT)

    def check(self, pool) -> None:
        """Compares the leader's deadline with both bounds."""
        asked, answer, answered = ask_leader(
            pool, self.key, f"explain {{ {key_field(self.key)} }}", "explanation"
        )
        left = answer.get("leased_for_us", 0) / 1e6
        assert answered + left >= self.holds_until, "the lease was cut short"
        assert left == 0 or asked + left <= self.ends_by + self.in_transit(pool), "the lease was stretched"


def flood(client, prefix: str, poolfuls: int) -> None:
    """Stores that much, trying again whenever a failover refuses a Put."""
    keys = (f"{prefix}-{i}" for i in itertools.count())
    for _ in range(poolfuls * POOLFUL):
        wait_until(
            lambda: client.put(next(keys), bytes(OBJECT_BYTES)).value == "stored", "a Put to be stored"
        )


def save_through_trouble(client, key: str, data: bytes) -> None:
    wait_until(lambda: client.put(key, data).value in ("stored", "exists"), f"{key} to be saved")


@pytest.fixture
def valved_leader(pool):
    """A fourth metadata server, which hears from etcd and from everyone else only through valves.

    Yields the process, its direct address, the address in the map, and the valves.
    """
    listen = free_address()
    front, *to_etcd = valves = [Valve(listen), *(Valve(member.listen) for member in pool.servers("etcd"))]
    flags = ["--listen", listen, "--advertise", front.address, "--etcd", ",".join(v.address for v in to_etcd)]
    (pool.dir / "meta-x").mkdir()
    with open(pool.dir / "meta-x/log", "a") as log:
        process = start("meta", "--name", "meta-x", *flags, stdout=log, stderr=log)
    try:
        yield process, listen, front.address, valves
    finally:
        process.kill()
        process.wait()
        for valve in valves:
            valve.close()


def leads(pool, name: str) -> int:
    return sum(server["leads"] for server in pool.status()["meta"] if server["name"] == name)


@pytest.mark.parametrize(("paused", "cut_off"), [(True, False), (False, True), (True, True)])
def test_a_deposed_leader_answers_nothing_stale(pool, valved_leader, paused, cut_off):
    process, direct, advertised, valves = valved_leader
    wait_until(lambda: leads(pool, "meta-x") == 16, "the new server to take its share")
    shard_map = read_map(pool)
    replaced, added = itertools.islice(
        (key for i in itertools.count() if leader_of(key := f"key-{i}", shard_map) == advertised), 2
    )
    client = pool.client()
    save_through_trouble(client, replaced, b"old")

    with Line(direct) as line:
        for valve in valves if cut_off else []:
            valve.hold(sent=0, received=0)
        if paused:
            pause(process.pid)
        wait_until(lambda: client.remove(replaced), "the successor to remove the key")
        save_through_trouble(client, replaced, b"newer")
        save_through_trouble(client, added, b"newer")

        line.send(
            f"lookups {{ tag: 1 {key_field(replaced)} term_us: 1000 }}"
            f"lookups {{ tag: 2 {key_field(added)} term_us: 1000 }}"
            f"claims {{ tag: 3 {key_field(added)} attempt: 1 size_bytes: 1 }}"
        )
        process.send_signal(signal.SIGCONT)
        replies = [line.receive(timeout=2)]
        for valve in valves:
            valve.release()
        wait_until(lambda: leads(pool, "meta-x") == 16, "the old leader to take its share again")
        replies += iter(lambda: line.receive(timeout=0.5), {})

    redirections = ("deferrals", "map")  # They say only whom to ask.
    answers = [
        answer for reply in replies for kind in reply if kind not in redirections for answer in reply[kind]
    ]
    for answer in answers:  # Only if it has become the leader again may it answer, and then rightly.
        assert answer["object"][0]["size_bytes"] == len(b"newer"), answer
    assert not missing(client, {replaced: b"newer", added: b"newer"})


def test_a_node_paused_across_a_failover_frees_nothing_under_a_lease(make_pool):
    pool = make_pool(**TINY, meta_flag=["--shards=1"])
    client = pool.client()
    leased = save(client, "leased", 4, OBJECT_BYTES)
    leader = name_of_leader(pool, "any")
    leases = [Lease.take(pool, key) for key in leased]
    newer = save(client, "newer", 4, OBJECT_BYTES)

    with pool.paused("store-a"):
        pool.kill(leader)
        leases[0].check(pool)
        time.sleep(2)  # Long enough for the new leader to think the node absent.
    flood(client, "flood", 2)
    lost = missing(client, leased)
    assert time.monotonic() < leases[0].holds_until, "the lease ran out before the test could judge it"
    assert not lost
    assert missing(client, newer) == list(newer)  # So the node did want the space.


def test_repeated_failovers_neither_stretch_a_lease_nor_cut_it_short(make_pool):
    pool = make_pool(**TINY, meta_flag=["--shards=4", LOG_COPIES])
    client = pool.client()
    objects = save(client, "leased", 1, OBJECT_BYTES)
    lease, failovers = Lease.take(pool, *objects), 0
    while time.monotonic() < lease.ends_by:
        leader = name_of_leader(pool, lease.key)
        if failovers % 2 == 0:  # Otherwise it hands over as it stops.
            pool.kill(leader)
            lease.check(pool)
        pool.restart(leader)
        pool.wait_healthy()
        lease.check(pool)
        failovers += 1
    assert failovers >= 3
    print(
        f"{failovers} failovers; the lease was in transit for at most {lease.in_transit(pool) * 1000:.1f} ms"
    )
    flood(client, "flood", 2)
    assert missing(client, objects) == list(objects)


@pytest.mark.parametrize("hours", [+6, -6])
def test_moving_the_wall_clock_changes_nothing(make_pool, tmp_path, monkeypatch, hours):
    library, source = tmp_path / "shifted_clock.so", Path(__file__).with_name("shifted_clock.cc")
    subprocess.run(["g++", "-shared", "-fPIC", "-o", library, source], check=True)
    pool = make_pool(**TINY, meta_flag=[LOG_COPIES], up=False)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        patch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
        patch.setenv("SHIFTED_CLOCK", str(tmp_path))
        pool.up()
        preloaded = {name: os.environ[name] for name in ("LD_PRELOAD", "ASAN_OPTIONS", "SHIFTED_CLOCK")}
    client = pool.client()
    objects = save(client, "leased", 1, OBJECT_BYTES)
    lease = Lease.take(pool, *objects)

    old_leader = name_of_leader(pool, lease.key)
    for i, server in enumerate(pool.servers("meta") + pool.servers("node")):  # No two agree afterwards.
        shift = hours if server.name == old_leader else hours * (i + 2) * (-1) ** i
        (tmp_path / str(server.pid)).symlink_to(str(shift * 3600))
    lease.check(pool)
    with pool.paused(old_leader):  # Only a timeout can replace it.
        flood(client, "flood", 2)
    lease.check(pool)
    lost = missing(client, objects)
    assert time.monotonic() < lease.holds_until, "the lease ran out before the test could judge it"
    assert not lost

    time.sleep(max(lease.ends_by - time.monotonic(), 0) + 1)
    flood(client, "later", 2)
    assert missing(client, objects) == list(objects)
    pool.wait_healthy()
    logged = datetime.datetime.fromisoformat(
        dict(pool.logs())[old_leader][-1].split()[0].removeprefix("time=")
    )
    assert round((logged - datetime.datetime.now(datetime.UTC)) / datetime.timedelta(hours=1)) == hours

    # A client's clock moves in mid-call. The call neither gives up early nor waits for hours.
    with pool.paused(*pool.names("node")):
        began = time.monotonic()
        reader = pool.start("get", "later-127", "--timeout=1s", env=preloaded)
        time.sleep(0.3)
        (tmp_path / str(reader.pid)).symlink_to(str(hours * 3600))
        assert reader.wait(30) != 0
        assert time.monotonic() - began > 0.9


def test_the_pool_serves_while_etcd_hangs_and_fails_over_when_it_returns(pool):
    client = pool.client()
    objects = save(client, "before", 100, KIB)
    with repeatedly(lambda: pytest.fail(str(lost)) if (lost := missing(client, objects)) else None):
        with pool.paused(*pool.names("etcd")):
            wait_until(lambda: "etcd is out of reach" in pool.run("status").stdout, "status to notice")
            during = save(client, "during", 200, KIB)
            with pool.paused(
                pool.busiest_leader()
            ):  # Its peers must not give up an epoch that they cannot replace.
                time.sleep(1)
            during |= save(client, "later", 200, KIB)
            pool.kill(pool.busiest_leader())
        assert not missing(client, during)


@pytest.mark.parametrize("member", ["etcd-a", "etcd-b", "etcd-c"])
def test_a_leader_is_replaced_although_an_etcd_member_hangs_with_it(pool, member):
    client = pool.client()
    objects = save(client, "before", 100, KIB)
    with pool.paused(member, pool.busiest_leader()):
        assert not missing(client, objects)


def test_a_server_that_finds_etcd_behind_stops_and_says_so(make_pool):
    pool = make_pool(nodes=1, replicas=1)

    def call(path: str, **request) -> dict:
        body = json.dumps(request | {"key": base64.b64encode(b"kvtarn/pool").decode()}).encode()
        return json.load(urllib.request.urlopen(f"http://{pool['etcd-a'].listen}/v3/kv/{path}", body, 60))

    old = call("range")["kvs"][0]["value"]
    pool.kill("meta-c")
    wait_until(lambda: leads(pool, "meta-a") == leads(pool, "meta-b") == 32, "the failover")
    call("put", value=old)
    for name in ("meta-a", "meta-b"):
        wait_until(lambda name=name: not is_running(pool[name].pid), f"{name} to stop")
        assert "etcd is behind" in dict(pool.logs())[name][-1]
    pool.down()
