"""What has been removed, cleared or has expired leaves near copies, relays' copies and the nodes' memory."""

import os
import re
import time
import uuid
from collections.abc import Callable
from pathlib import Path

import kvtarn
from harness import KIB, MIB, Pool, free_address, wait_until
from harness.marks import marked, marks_in, marks_in_memory, marks_near, near_regions
from harness.wire import OK, Line, NodeLine, key_of

MakePool = Callable[..., Pool]
Objects = dict[str | bytes, bytes]
PROMISED_S = 30
LAPSE_S = 25  # Of a near copy that nothing vouches for.
SIZE = 200 * KIB + 100


def near_bytes_of_a_restore(client: kvtarn.Client, objects: Objects) -> int:
    before = client.counters()["bytes_from_near_copies"]
    buffers = [bytearray(len(data)) for data in objects.values()]
    assert client.restore(list(objects), buffers).count == len(objects)
    assert buffers == list(objects.values())
    return client.counters()["bytes_from_near_copies"] - before


def store_near(client: kvtarn.Client, objects: Objects) -> Objects:
    assert all(result.cached for result in client.publish(list(objects), list(objects.values())))
    size = sum(map(len, objects.values()))
    wait_until(lambda: near_bytes_of_a_restore(client, objects) == size, "near copies")
    return objects


def is_mapped(region: int) -> bool:
    return re.search(rf" {region} +/memfd:kvtarn", Path("/proc/self/maps").read_text()) is not None


def named(name: str) -> Objects:
    return {f"{name}{n}": marked(name, SIZE) for n in range(4)}


def test_copies_go_with_their_objects_and_idle_ones_of_live_objects_stay(make_pool: MakePool) -> None:
    pool = make_pool(meta=1, nodes=0, replicas=1, near_copies=True)
    node, client = pool.add_node("node"), pool.client()
    stays = store_near(client, named("stays"))
    keys = kvtarn.group_keys(kvtarn.chunk_keys(range(256 * 4)))
    run = store_near(client, {key: marked(f"member{n}", SIZE) for n, key in enumerate(keys)})
    lapsed_at = time.monotonic() + LAPSE_S + 1
    for name in ("clear", "old"):
        store_near(pool.client(namespace=name), named(name))
    gone = store_near(client, named("gone"))
    live = {"stays", "member0", "member1", "member2"}
    assert marks_near(node.pid) == marks_in_memory(node.pid) == live | {"member3", "clear", "old", "gone"}

    assert all(client.remove(key) for key in [*gone, keys[3]])
    assert pool.client(near_copies=False).put("gone0", bytes(100)).cached
    pool.run("clear", "clear")
    pool.run("max-age", "old", "1s")
    wait_until(
        lambda: marks_near(node.pid) == marks_in_memory(node.pid) - {"member3"} == live,
        "the bytes to go",
        PROMISED_S,
    )
    del run[keys[3]]
    time.sleep(max(0, lapsed_at - time.monotonic()))
    assert near_bytes_of_a_restore(client, stays | run) == 7 * SIZE
    assert client.counters()["bad_near_copies"] == 0


def test_a_node_that_no_leader_answers_erases_its_near_copies(make_pool: MakePool) -> None:
    """It cannot tell which of them have been removed."""
    pool = make_pool(meta=1, nodes=1, replicas=1, near_copies=True)
    store_near(pool.client(), named("unsure"))
    assert marks_near(pool["store-a"].pid) == {"unsure"}
    with pool.paused("meta-a"):
        wait_until(lambda: not marks_near(pool["store-a"].pid), "the bytes to go")


def test_the_ranks_own_keeper_erases_what_they_have_shared(make_pool: MakePool) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1, near_copies="false")
    objects = named("shared")
    assert all(pool.client().put(key, data).cached for key, data in objects.items())
    rank = pool.client(share_with=uuid.uuid4().hex, shared_bytes=8 * MIB)

    def is_shared() -> bool:
        near_bytes_of_a_restore(rank, objects)
        return "shared" in marks_near(os.getpid())

    wait_until(is_shared, "a restore through the region")
    pool.run("clear", "default")
    wait_until(lambda: "shared" not in marks_near(os.getpid()), "the bytes to go")


def test_nothing_is_left_of_a_tenant_whose_node_was_killed_before_it_had_wiped(make_pool: MakePool) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="16MiB", ssd="64MiB", near_copies=True)
    client = pool.client(namespace="clear")
    assert all(client.put(str(n), marked("clear", MIB)).cached for n in range(24))
    store_near(client, named("clear"))
    assert "clear" in marks_in(pool.dir) & marks_near(pool["store-a"].pid)
    (region,) = (file.stat().st_ino for file in near_regions(pool["store-a"].pid))
    assert is_mapped(region)
    pool.run("clear", "clear")
    pool.kill("store-a")
    pool.restart("store-a")
    wait_until(lambda: not marks_in(pool.dir) and not is_mapped(region), "the bytes to go", PROMISED_S)
    assert not marks_near(pool["store-a"].pid)


def test_a_relays_copy_goes_too(make_pool: MakePool) -> None:
    pool = make_pool(meta=1, nodes=0, replicas=1, memory="32MiB")
    holder, data = pool.add_node("holder"), marked("hot", MIB)
    assert pool.client().put("hot", data).cached
    address, key = free_address(), key_of("hot", "default")
    relay = pool.add_node("relay", listen=address)
    with Line(pool.address) as meta, NodeLine(address) as line:
        answer = meta.join_crowd(key, "relay")
        replica = answer.locations[0].replica
        assert line.read(key=key, replica=replica, length=MIB, relay=True, plan=answer.plan) == (OK, data)
    assert marks_in_memory(relay.pid) == {"hot"}
    pool.run("clear", "default")
    wait_until(lambda: not marks_in_memory(relay.pid) | marks_in_memory(holder.pid), "the bytes to go")


def test_memory_that_near_copies_borrow_before_it_is_wiped_keeps_nothing(make_pool: MakePool) -> None:
    """A small node's objects share pages, so the room that one has left is not made of whole ones."""
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="16MiB", near_copies=True)
    far = {name: pool.client(namespace=name, near_copies=False) for name in ("gone", "stays")}
    for n in range(36):
        assert all(client.put(str(n), marked(name, SIZE)).cached for name, client in far.items())
    assert far["gone"].clear()
    wait_until(lambda: pool.total("replicas") <= 36, "the room to be free")
    store_near(pool.client(), named("stays"))
    wait_until(lambda: marks_in_memory(pool["store-a"].pid) == {"stays"}, "the bytes to go", PROMISED_S)
