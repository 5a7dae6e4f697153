"""The main job, and the promises that it keeps while the pool is full and its users misbehave."""

import itertools
import random
import signal
import time

import numpy
import pytest
from harness import KIB, MIB, missing, pause, payload, repeatedly, save, wait_until

# docs/operations.md states it: a stalled write is cancelled after 2 s, and a lapsed claim is noticed as soon.
RESERVATION_BOUND_S = 5
LOOKUP_LEASE_S = 2
# How much later than its deadline a call may be seen to end, on a machine that is busy with other tests.
SCHEDULING_SLACK_S = 1


def churn(client, name: str, total: int, size: int) -> dict[str, bytes]:
    """Writes `total` bytes of new objects, all of which must be stored."""
    return save(client, name, total // size, size)


@pytest.mark.usefixtures("both_ways")
def test_a_restore_fills_the_longest_cached_prefix(pool):
    writer, reader = pool.client(), pool.client()
    keys = [f"chunk-{i}" for i in range(6)]
    chunks = [payload(key, 4 * MIB + i) for i, key in enumerate(keys)]
    cached = [0, 1, 2, 4]
    results = writer.publish([keys[i] for i in cached], [[chunks[i][:999], chunks[i][999:]] for i in cached])
    assert [result.value for result in results] == ["stored"] * 4

    buffers = [[bytearray(MIB + 7), bytearray(len(chunk) - MIB - 7)] for chunk in chunks]
    assert reader.lookup(keys) == 3
    result = reader.restore(keys, buffers)
    assert (result.count, result.stopped_by) == (3, "miss")

    assert [result.value for result in reader.publish(keys[3:], chunks[3:])] == ["stored", "exists", "stored"]
    result = writer.restore(keys, buffers)
    assert (result.count, result.stopped_by) == (6, None)
    assert [b"".join(pieces) for pieces in buffers] == chunks


@pytest.mark.without_near_copies("its read must last as long as the link takes")
@pytest.mark.usefixtures("both_ways")
def test_a_restore_says_which_leading_chunks_are_ready_while_it_runs(make_pool):
    pool = make_pool(nodes=1, replicas=1, memory="64MiB")
    client = pool.client(timeout=300)
    head = save(client, "head", 3, MIB)
    valve = pool.add_valved_node("late")
    pool.wait_healthy()
    candidates = save(client, "tail", 16, MIB)
    tail = next(key for key in candidates if pool.holders_of(key) == {"late"})
    valve.hold(received=0)

    buffers = [bytearray(MIB) for _ in range(4)]
    call = client.start_restore([*head, tail], buffers)
    assert call.wait_ready(3) == 3
    assert buffers[:3] == list(head.values())
    assert call.wait_ready(4, timeout=0.1) == call.ready() == 3 and not call.done()
    valve.release()
    assert call.wait_ready(5) == 4
    assert call.result().count == 4 and buffers[3] == candidates[tail]


def test_readers_racing_eviction_get_no_wrong_byte_and_need_no_guard(make_pool):
    pool = make_pool(nodes=2, memory="16MiB", replicas=1)
    size, batch, capacity = 16 * KIB, 32, 2048
    numbers, newest, hits, misses = itertools.count(step=batch), [0], [0], [0]
    clients = [pool.client() for _ in range(5)]

    def write(client):
        first = next(numbers)
        keys = [str(number) for number in range(first, first + batch)]
        client.publish(keys, [payload(key, size) for key in keys])
        newest[0] = first

    def read(client):  # Around the age at which objects are being evicted.
        keys = [str(newest[0] - random.randrange(capacity // 2, capacity * 3 // 2)) for _ in range(4)]
        buffers = [bytearray(size) for _ in keys]
        for key, buffer, found in zip(
            keys, buffers, client.restore(keys, buffers, past_gaps=True).found, strict=True
        ):
            assert not found or buffer == payload(key, size)
            (hits if found else misses)[0] += 1

    steps = [lambda c=c: write(c) for c in clients[:3]] + [lambda c=c: read(c) for c in clients[3:]]
    began = time.monotonic()
    with repeatedly(*steps) as check:
        wait_until(lambda: check() or pool.total("evictions") > 30_000 and hits[0] > 2000, "evictions", 400)
    rate = pool.total("evictions") / (time.monotonic() - began)
    print(f"{rate:.0f} evictions/s, {hits[0]} hits, {misses[0]} misses")
    assert misses[0] > 0
    for client in clients:
        assert client.counters()["guards_fired_under_lease"] == 0


def test_a_leased_prefix_survives_three_poolfuls_of_writes(make_pool):
    pool = make_pool(nodes=2, memory="8MiB", replicas=1)
    client = pool.client()
    prefix, unleased = save(client, "prefix", 8, 256 * KIB), save(client, "unleased", 8, 256 * KIB)
    for attempt in range(30):
        leased_at = time.monotonic()
        assert client.lookup(list(prefix)) == len(prefix)
        churn(client, f"churn{attempt}", 3 * 16 * MIB, MIB)
        lost = missing(client, prefix)
        if time.monotonic() < leased_at + LOOKUP_LEASE_S:
            break
        client.publish(list(prefix), list(prefix.values()))  # The machine was too slow to prove anything.
    else:
        pytest.fail("three poolfuls never fitted into one lease")
    assert not lost
    assert missing(client, unleased) == list(unleased)


@pytest.fixture
def valved(make_pool, tmp_path):
    """A pool whose one node is behind a valve, and a file that takes half of that node."""
    pool = make_pool(nodes=0, replicas=1, memory="64MiB")
    file = tmp_path / "object"
    file.write_bytes(payload("victim", 32 * MIB))
    return pool, pool.add_valved_node("store-a"), file


def test_a_writer_paused_until_its_space_is_reused_harms_nothing(valved):
    pool, valve, file = valved
    valve.hold(sent=16 * MIB)
    writer = pool.start("put", "victim", file, "--timeout=5m")
    valve.wait_until_holding()
    pause(writer.pid)
    wait_until(lambda: pool.total("reserved_bytes") == 0, "the node to cancel the reservation")

    objects = {}
    for turn in range(16):  # A new client each time stays below the valve's limit.
        with pool.client() as client:
            objects |= churn(client, f"turn{turn}", 8 * MIB, MIB)
    assert pool.total("memory_used_bytes") > 48 * MIB

    # First the bytes that were already on their way. The writer's own retry could evict what they damage.
    client = pool.client()
    valve.release()
    time.sleep(1)
    assert len(objects) - len(missing(client, objects)) > 48
    assert client.counters()["checksum_failures"] == 0

    writer.send_signal(signal.SIGCONT)
    outcome = writer.communicate(timeout=120)[0].strip()
    assert len(missing(client, objects)) <= len(objects) - 16
    assert client.get("victim") == (file.read_bytes() if outcome == "stored" else None)
    assert outcome in ("stored", "refused")
    assert not any(client.counters()[guard] for guard in ("checksum_failures", "guards_fired_under_lease"))


@pytest.mark.parametrize("held_at", [{"sent": 0}, {"received": MIB}], ids=["before reading", "in mid-read"])
def test_a_reader_paused_past_its_lease_gets_the_right_bytes_or_a_miss(valved, tmp_path, held_at):
    pool, valve, file = valved
    pool.run("put", "victim", file)
    valve.hold(**held_at)
    reader = pool.start("get", "victim", "--output", tmp_path / "got", "--timeout=5m")
    valve.wait_until_holding()
    pause(reader.pid)
    valve.release()

    client, numbers = pool.client(), itertools.count()

    def write_and_see_it_gone():
        for key in (f"churn-{next(numbers)}" for _ in range(16)):
            client.put(key, payload(key, 2 * MIB))
        return pool.run("explain", "victim", code=None).returncode == 1 and pool.total("replicas") > 24

    wait_until(write_and_see_it_gone, "the victim's space to be reused")
    reader.send_signal(signal.SIGCONT)
    assert reader.wait(120) in (0, 1), reader.stderr.read()
    assert reader.returncode == 1 or (tmp_path / "got").read_bytes() == file.read_bytes()


@pytest.mark.parametrize("step", ["claimed", "copying", "sealed", "publishing"])
def test_a_writer_killed_at_any_step_leaves_no_space_reserved(valved, step):
    pool, valve, file = valved
    valve.hold(
        **{"claimed": {"sent": 0}, "copying": {"sent": 16 * MIB}}.get(step, {"replies_after": 32 * MIB})
    )
    writer = pool.start("put", "victim", file, "--timeout=5m")
    valve.wait_until_holding()
    if step == "publishing":
        with pool.paused(*pool.names("meta")):
            valve.release()
            time.sleep(0.2)  # For the publish to leave. If it has not, this repeats the step before.
            writer.kill()
    writer.kill()
    writer.wait()
    if step == "claimed":
        valve.release()  # Otherwise it stays shut, as if the writer's machine had vanished.

    time.sleep(RESERVATION_BOUND_S)
    assert pool.total("reserved_bytes") == 0
    assert pool.total("memory_used_bytes") == (32 * MIB if pool.status()["objects"] else 0)
    valve.release()
    assert pool.run("put", "victim", file).stdout in ("stored\n", "exists\n" if step == "publishing" else "")
    assert pool.client().get("victim") == file.read_bytes()


@pytest.mark.parametrize("role", [None, "node"], ids=["every server", "every node"])
@pytest.mark.usefixtures("both_ways")
def test_with_the_servers_paused_every_call_ends_by_its_deadline(pool, role):
    connected = pool.client()
    objects = save(connected, "key", 4, 8 * MIB)
    keys, buffers = list(objects), [bytearray(8 * MIB) for _ in objects]
    with pool.paused(*pool.names(role)):
        for client in (connected, pool.client()):
            calls = [
                lambda c: c.get(keys[0], timeout=0.5) is None,
                lambda c: c.restore(keys, buffers, timeout=0.5).stopped_by in ("timeout", "unavailable"),
                lambda c: not c.put("new", buffers[0], timeout=0.5).cached,
                lambda c: not any(result.cached for result in c.publish(list("abcd"), buffers, timeout=0.5)),
                lambda c: c.lookup(keys, timeout=0.5) == 0 or role == "node",
                lambda c: not c.remove("other", timeout=0.5) or role == "node",
            ]
            for call in calls:
                began = time.monotonic()
                assert call(client)
                assert time.monotonic() - began < 0.5 + SCHEDULING_SLACK_S
    pool.wait_healthy()
    assert not any(map(any, (numpy.frombuffer(buffer, "u8") for buffer in buffers))), (
        "a buffer was touched late"
    )
    assert not missing(connected, objects)


def test_mixed_sizes_fill_the_pool_and_no_put_is_refused(make_pool):
    capacity = 2 * 1024 * MIB
    pool = make_pool(nodes=2, memory=capacity // 2, replicas=1)
    client, draw, tape = pool.client(), random.Random(5), memoryview(payload("tape", 41_000_000))
    written, fills = 0, []
    for number in itertools.count():
        size = draw.randint(4_000_000, 40_000_000)
        assert client.put(str(number), tape[number : number + size]).value == "stored"
        written += size
        if written > 1.5 * capacity and number % 5 == 0:
            fills.append(pool.total("memory_used_bytes") / capacity)
        if written > 4 * capacity:
            break
    print(f"fill: least {min(fills):.3f}, mean {numpy.mean(fills):.3f}")
    assert numpy.mean(fills) >= 0.95
