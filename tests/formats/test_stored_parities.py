"""Stored parities still give the bytes that they were made of, and the pool's record keeps its shape."""

import signal

from stored_pool import Item, Load


def test_it_opens_whole_without_any_two_neighbours(load: Load) -> None:
    pool = load("format4-stopped")
    fleet = pool.fleet
    fleet.start(*fleet.nodes, *fleet.metas)
    fleet.wait_ready()
    assert not pool.misread(pool.items)

    item = Item("chat/model", "new", 2 << 20)
    assert fleet.client(item.namespace).put(item.pool_key(), item.payload()).value == "stored"
    assert "any 8 of its 10 pieces" in fleet.run("explain", item.key, f"--namespace={item.namespace}")

    for first in range(0, len(fleet.nodes) - 1, 2):
        away = fleet.nodes[first : first + 2]
        fleet.stop(*away, number=signal.SIGTERM)
        assert not pool.misread(pool.items), away
        fleet.start(*away)
        fleet.wait_ready()
