"""Runs pools of one release, and stores what they leave in fixtures/. README.md has the command."""

import contextlib
import signal
import sys
import tempfile
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import kvtarn
from fleet import NODES, TOKEN, Fleet
from harness import KIB, MIB, run, wait_until
from stored_pool import ABSENT_NODE, COMMITS, Item, StoredPool

SMALL, LARGE = 40 * KIB + 1, 600 * KIB + 1  # The large are cut into pieces.
REMOVES_THAT_MOVE_A_HORIZON = 4400
NO_HORIZON = b"\x0a\x00"  # An empty first field.


def put(fleet: Fleet, item: Item, replicas: int | None = 1) -> Item:
    client = fleet.client(item.namespace, replicas)
    wait_until(
        lambda: client.put(item.pool_key(), item.payload()).value == "stored", f"{item.key} to be stored"
    )
    return item


def put_run(fleet: Fleet, namespace: str, group: str, size: int, replicas: int | None) -> list[Item]:
    if not hasattr(kvtarn, "group_keys"):
        return []
    items = [Item(namespace, f"{group}-{i}", size, group=group) for i in range(4)]
    keys, buffers = [item.pool_key() for item in items], [item.payload() for item in items]
    assert {result.value for result in fleet.client(namespace, replicas).publish(keys, buffers)} == {"stored"}
    return items


def put_packed(fleet: Fleet, namespace: str, prefix: str) -> list[Item]:
    """A whole copy, an object in pieces, and a run."""
    if not hasattr(kvtarn, "Layout"):
        return []
    layout, group = kvtarn.Layout("bfloat16", planes=2, block_tokens=8, row=32), f"{prefix}-packed-run"
    single = Item(namespace, f"{prefix}-packed", 41 * KIB, is_state=True)
    pieces = Item(namespace, f"{prefix}-packed-pieces", 721 * KIB, is_state=True)
    members = [Item(namespace, f"{group}-{i}", 41 * KIB, group=group, is_state=True) for i in range(4)]
    for items, replicas in (([single], 1), ([pieces], None), (members, 1)):
        client = fleet.client(namespace, replicas)
        before = client.counters()["bytes_packed"]
        puts = client.publish(
            [item.pool_key() for item in items], [item.payload() for item in items], layout=layout
        )
        assert {put.value for put in puts} == {"stored"}, puts
        assert client.counters()["bytes_packed"] - before == sum(item.size for item in items), items
    return [single, pieces, *members]


def put_some(fleet: Fleet, namespace: str, prefix: str) -> list[Item]:
    """Mostly single copies, so that every lost replica shows."""
    singles = [put(fleet, Item(namespace, f"{prefix}-single-{i}", SMALL)) for i in range(12)]
    copies = put(fleet, Item(namespace, f"{prefix}-copies", SMALL), replicas=2)
    pieces = put(fleet, Item(namespace, f"{prefix}-pieces", LARGE), replicas=None)
    whole_run = put_run(fleet, namespace, f"{prefix}-run", SMALL, replicas=1)
    run_in_pieces = put_run(fleet, namespace, f"{prefix}-run-in-pieces", LARGE // 4 + 1, replicas=None)
    return [*singles, copies, pieces, *whole_run, *run_in_pieces, *put_packed(fleet, namespace, prefix)]


def places_of(fleet: Fleet, item: Item) -> list[str]:
    key = ["--hex", item.pool_key().hex()] if item.group else [item.key]
    lines = fleet.run("explain", *key, f"--namespace={item.namespace}").splitlines()
    return [line for line in lines if line.split()[:1] == ["replica"]]


def push_to_ssd(fleet: Fleet, items: list[Item], in_pieces: bool = False) -> None:
    count, size, replicas = (24, 2 * MIB, None) if in_pieces else (160, 128 * KIB, 1)
    for i in range(count):
        # One client's Puts would share a group, and leave a node out.
        put(fleet, Item(f"filler-{i}" if in_pieces else "filler", f"filler-{i}", size), replicas)
    wait_until(
        lambda: all("SSD of" in place for item in items for place in places_of(fleet, item)), "the demotions"
    )


def remove(fleet: Fleet, items: list[Item]) -> None:
    for item in items:
        assert fleet.client(item.namespace).remove(item.pool_key())
        item.gone = True


def clear(pool: StoredPool, pattern: str) -> None:
    pool.fleet.run("clear", pattern, "--timeout=30s")
    for item in pool.items:
        item.gone |= item.namespace.startswith(pattern.rstrip("*"))


@contextlib.contextmanager
def new_fixture(
    name: str, metas: list[str], shards: int, nodes: Sequence[str] = NODES, flags: Sequence[str] = ()
) -> Iterator[StoredPool]:
    with (
        tempfile.TemporaryDirectory() as folder,
        contextlib.closing(Fleet(Path(folder), metas, TOKEN, nodes)) as fleet,
    ):
        fleet.start(*metas, flags=(f"--shards={shards}", *flags))
        fleet.start(*nodes)
        fleet.wait_ready()
        pool = StoredPool(fleet, [], {})
        yield pool
        pool.save(name)


def make_whole(name: str, ending: int) -> None:
    """A pool that ends with every node present."""
    with new_fixture(name, ["meta-a", "meta-b", "meta-c"], shards=4) as pool:
        fleet = pool.fleet
        if "\n  quota " in run("--help").stdout:
            pool.quotas = {"chat/*": 256 * MIB, "other/*": 64 * MIB}
        for pattern, limit in pool.quotas.items():
            fleet.run("quota", pattern, limit)
        removed, replaced, removed_last = (
            put_some(fleet, "chat/model", each) for each in ("removed", "replaced", "last")
        )
        pool.items = removed + replaced + removed_last
        for namespace in ("chat/model", "chat/reused", "chat/cleared", "other/model"):
            pool.items += put_some(fleet, namespace, "ssd")
        clear(pool, "chat/reused")
        pool.items += put_some(fleet, "chat/reused", "after-clear")
        remove(fleet, replaced)
        for item in replaced:
            item.gone, item.version = False, 2
            put(fleet, item)
        push_to_ssd(fleet, [item for item in pool.items if not item.gone])
        remove(fleet, removed)
        # Each of these leaves the rest of its run on the nodes, with a list that still names it.
        remove(
            fleet, [item for item in pool.items if item.group and item.key.endswith("-1") and not item.gone]
        )
        if ending == signal.SIGTERM:
            in_memory = put_some(fleet, "chat/model", "memory") + put_some(fleet, "chat/cleared", "memory")
            assert not any("SSD of" in place for item in in_memory for place in places_of(fleet, item))
            pool.items += in_memory
            removed_last += in_memory[:4]

        # The nodes keep what the rest takes, so only etcd says that it is gone.
        fleet.stop(*NODES, number=ending)
        clear(pool, "chat/cleared")
        clear(pool, "other/*")
        if any(b"/bars/" in key for key in fleet.dump_etcd()):
            remove(fleet, removed_last)
        fleet.stop(*fleet.metas, number=ending)


def make_absent(name: str) -> None:
    """A node is given up, and misses so many Removes that a release with horizons moves its shard's."""
    with new_fixture(name, ["meta-a"], shards=1) as pool:
        fleet = pool.fleet
        pool.items = [put(fleet, Item("chat/model", f"ssd-{i}", SMALL)) for i in range(60)]
        push_to_ssd(fleet, pool.items)
        for item in pool.items:
            item.on_absent_node = ABSENT_NODE in places_of(fleet, item)[0]
        objects = fleet.status()["objects"]
        fleet.stop(ABSENT_NODE)
        wait_until(lambda: fleet.status()["objects"] < objects, "the node to be given up")
        fleet.run("retire", ABSENT_NODE, "--dead")  # Or the horizon would wait for four times as many.

        remove(fleet, sorted(pool.items, key=lambda item: item.on_absent_node)[::2])
        with ThreadPoolExecutor(32) as threads:
            keys = (f"none-{i}" for i in range(REMOVES_THAT_MOVE_A_HORIZON))
            assert all(threads.map(fleet.client("chat/model").remove, keys))
        bars = [value for key, value in fleet.dump_etcd().items() if b"/bars/" in key]
        assert not bars or not all(value.startswith(NO_HORIZON) for value in bars)
        pool.items += [put(fleet, Item("chat/model", f"memory-{i}", SMALL)) for i in range(12)]
        fleet.stop(*(node for node in NODES if node != ABSENT_NODE), number=signal.SIGTERM)
        fleet.stop(*fleet.metas, number=signal.SIGTERM)


def make_two_parities(name: str) -> None:
    """Objects of 8 + 2 pieces, and runs and packed ones of fewer, on SSD and in kept memory."""
    nodes = [f"store-{letter}" for letter in "abcdefghijk"]
    with new_fixture(name, ["meta-a"], shards=1, nodes=nodes, flags=["--parities=2"]) as pool:
        fleet = pool.fleet
        for tier in ("ssd", "memory"):
            items = [put(fleet, Item("chat/model", f"{tier}-{i}", 2 * MIB + 1), None) for i in range(3)]
            items.append(put(fleet, Item("chat/model", f"{tier}-small", SMALL), None))
            items += put_run(fleet, "chat/model", f"{tier}-run", 300 * KIB + 1, None)
            items += [item for item in put_packed(fleet, "chat/model", tier) if item.key.endswith("pieces")]
            if tier == "ssd":
                push_to_ssd(fleet, items, in_pieces=True)
            pool.items += items
        fleet.stop(*nodes, number=signal.SIGTERM)
        fleet.stop(*fleet.metas, number=signal.SIGTERM)


if __name__ == "__main__":
    (release,) = sys.argv[1:]
    if release == "format4":
        make_two_parities(f"{release}-stopped")
        sys.exit()
    make_whole(f"{release}-stopped", signal.SIGTERM)
    make_whole(f"{release}-killed", signal.SIGKILL)
    if release in COMMITS:
        make_absent(f"{release}-absent")
