"""Too much load, and clients that misbehave, cost the others little. With -s, they print figures."""

import contextlib
import itertools
import json
import os
import resource
import statistics
import time
from pathlib import Path

import pytest
from harness import MIB, missing, payload, raise_file_limit, save, wait_until
from harness.wire import Line, NodeLine, ask, key_field, key_of

# The nodes' links are capped so low that they limit the pool on any machine, however busy.
NODES, NODE_BYTES_PER_S = 2, 30_000_000
CAPACITY_GBIT_PER_S = NODES * NODE_BYTES_PER_S * 8 / 1e9
TIMEOUT_S = 2
SCHEDULING_SLACK_S = 1


@pytest.mark.parametrize("distinct_prompts", [16, 10_000], ids=["restores", "publishes"])
def test_three_times_the_capacity_wastes_little_of_it(make_pool, tmp_path, distinct_prompts):
    pool = make_pool(
        nodes=NODES,
        replicas=1,
        memory="128MiB",
        node_flag=[f"--max-rate={NODE_BYTES_PER_S}"],
        meta_flag=["--no-fan-out"],
    )
    with open(tmp_path / "trace", "w") as trace:
        for i in range(1000):
            ids = [i % distinct_prompts * 4 + chunk for chunk in range(4)]
            print(json.dumps({"timestamp": i, "hash_ids": ids, "chunk_bytes": 1_500_000}), file=trace)
    load = ["--load", CAPACITY_GBIT_PER_S / 2, "--surge=6", "--seconds=30", "--timeout", TIMEOUT_S]
    run = pool.run("bench", "replay", tmp_path / "trace", *load, "--clients=2", "--buffers=256MB", "--json")

    report = json.loads(run.stdout)
    surge = report["surge"]
    print(f"capacity {CAPACITY_GBIT_PER_S} Gbit/s:", surge, report["most_resident_bytes"])
    assert surge["offered_gbit_per_s"] > 2.9 * CAPACITY_GBIT_PER_S
    assert surge["longest_call_ms"] < (TIMEOUT_S + SCHEDULING_SLACK_S) * 1000
    assert not any(row["errors"] for row in report["series"] if row["second"] >= 18 + 2)
    assert not [line for _, lines in pool.logs() for line in lines if "absent" in line]
    assert surge["goodput_gbit_per_s"] > 0.5 * CAPACITY_GBIT_PER_S
    assert surge["goodput_gbit_per_s"] > 0.8 * CAPACITY_GBIT_PER_S
    assert surge["early_goodput_gbit_per_s"] > 0.8 * CAPACITY_GBIT_PER_S


def resident_bytes(pid: int) -> int:
    return int(Path(f"/proc/{pid}/statm").read_text().split()[1]) * resource.getpagesize()


def sockets(pid: int) -> int:
    """How many were open at one moment. One scan could count both a socket and its successor."""

    def scan() -> set[str]:
        names = set()
        for descriptor in Path(f"/proc/{pid}/fd").iterdir():
            with contextlib.suppress(OSError):
                names.add(os.readlink(descriptor))
        return names

    return sum(name.startswith("socket:") for name in scan() & scan())


def time_gets(client, objects: dict[str, bytes]) -> str:
    waits = []
    for key in list(objects) * 50:
        began = time.perf_counter()
        data = client.get(key)
        waits.append((time.perf_counter() - began) * 1000)
        assert data == objects[key]
    return f"p50 {statistics.median(waits):.2f} ms, p99 {statistics.quantiles(waits, n=100)[98]:.2f} ms"


@pytest.mark.without_near_copies("its repeated reads must cross the nodes' links")
@pytest.mark.parametrize(("role", "count"), [("node", 15_000), ("meta", 5_000)])
def test_thousands_of_idle_connections_are_held_and_hinder_nobody(make_pool, role, count):
    most = raise_file_limit()
    if most < count + 1000:
        pytest.skip(f"a process may open only {most} files here")
    pool = make_pool(meta=1, nodes=1, replicas=1)
    server, client = pool.servers(role)[0], pool.client()
    objects = save(client, "key", 8, MIB)
    alone, resident = time_gets(client, objects), resident_bytes(server.pid)

    with contextlib.ExitStack() as lines:
        for _ in range(count):
            lines.enter_context(Line(server.listen))
        each = (resident_bytes(server.pid) - resident) // count
        print(
            f"Gets alone: {alone}; beside {count} connections of {each} bytes: {time_gets(client, objects)}"
        )
        assert not missing(pool.client(), objects | save(client, "later", 8, MIB))
        assert sockets(server.pid) > count
    wait_until(lambda: sockets(server.pid) < 50, "the server to close its ends")


@pytest.mark.without_near_copies("its repeated reads must cross the nodes' links")
def test_readers_that_stall_hinder_nobody_and_are_cut_off(make_pool):
    pool = make_pool(meta=1, nodes=1, replicas=1)
    node, client = pool.servers("node")[0], pool.client()
    objects = save(client, "key", 8, MIB)
    save(client, "large", 1, 24 * MIB)
    alone = time_gets(client, objects)
    key = key_field("large-0")
    answer = ask(pool.address, f"lookups {{ {key} term_us: 1000 }}")["lookup_answers"][0]
    read = {"key": key_of("large-0", "default"), "replica": int(answer["locations"][0]["replica"])}

    with contextlib.ExitStack() as stack:
        before = sockets(node.pid)
        lines = [stack.enter_context(NodeLine(node.listen)) for _ in range(64)]
        for line in lines:
            line.open_read(**read, length=24 * MIB)
        print(f"Gets alone: {alone}; beside {len(lines)} stalled readers: {time_gets(client, objects)}")
        wait_until(lambda: sockets(node.pid) < before + 8, "the node to hang up on them")
        save(client, "larger", 2, 48 * MIB)  # This needs the space that they had pinned.


def test_a_client_stays_within_its_sockets_however_many_nodes_it_uses(make_pool):
    pool = make_pool(meta=1, nodes=24, replicas=2, memory="16MiB", node_flag=["--threads=1"])
    before = sockets(os.getpid())
    client = pool.client(max_connections=6, near_copies=False)  # Those take a local socket more.
    keys = [f"key-{i}" for i in range(200)]
    buffers = [bytearray(os.urandom(64 << 10)) for _ in keys]
    most = 0
    # Twenty prompts, since one stays on few nodes.
    for start, length in ((client.start_publish, 10), (client.start_restore, len(keys))):
        calls = [start(keys[i : i + length], buffers[i : i + length]) for i in range(0, len(keys), length)]
        while not all(call.done() for call in calls):
            most = max(most, sockets(os.getpid()) - before)
    assert calls[0].result().count == len(keys)
    assert sum(node["replicas"] > 0 for node in pool.status()["nodes"]) > 12
    assert 0 < max(most, sockets(os.getpid()) - before) <= 6 + 1


@pytest.mark.without_near_copies("its repeated reads must cross the nodes' links")
def test_a_newcomer_to_a_crowded_node_gives_up_at_once(make_pool):
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="384MiB", node_flag=["--max-rate=8MiB"])
    data, long = payload("hot", 8 * MIB), payload("long", 48 * MIB)
    assert pool.client().put("hot", data).value == "stored"
    crowd = pool.client(timeout=3600)
    calls = [crowd.start_publish([f"long-{i}"], [long]) for i in range(6)]
    calls += [crowd.start_restore(["hot"] * 6, [bytearray(len(data)) for _ in range(6)]) for _ in range(6)]
    attempts = itertools.count()

    # Each attempt has a client of its own, which knows nothing but what it is told.
    def restore_is_shed() -> bool:
        with pool.client(timeout=TIMEOUT_S) as newcomer:
            return newcomer.restore(["hot"], [bytearray(len(data))]).stopped_by == "overloaded"

    def put_is_shed() -> bool:
        with pool.client(timeout=TIMEOUT_S) as newcomer:
            halfway = time.monotonic() + TIMEOUT_S / 2
            return (
                newcomer.put(f"new-{next(attempts)}", data).value == "refused" and time.monotonic() < halfway
            )

    wait_until(put_is_shed, "a Put to be shed")
    wait_until(restore_is_shed, "a restore to be shed")
    for call in calls:
        call.cancel()
    wait_until(lambda: pool.client(timeout=10).get("hot") == data, "the node to be used again")


def test_long_puts_leave_connections_for_restores(make_pool):
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="384MiB", node_flag=["--max-rate=4MiB"])
    client = pool.client(max_connections=4, timeout=3600)
    objects = save(client, "key", 4, 1000)
    data = payload("long", 64 * MIB)
    puts = [client.start_publish([f"long-{i}"], [data]) for i in range(8)]
    wait_until(lambda: pool.total("reserved_bytes") >= len(data), "the first Put to begin")
    # The node gives space to one at a time. The others have their claims, and wait at the node.
    claims = len(objects) + len(puts)
    wait_until(lambda: pool.status()["meta"][0]["counters"]["claims_granted"] >= claims, "every claim")
    end = time.monotonic() + 2
    while time.monotonic() < end:
        assert not missing(client, objects)
    assert not any(put.done() for put in puts)
