"""Nodes and writers lend their pages to the kernel. What is later stored in those pages must stay unseen."""

import pytest
from harness import MIB, missing, payload, save, wait_until
from harness.wire import Line, NodeLine, ask, key_field, key_of

SIZE = MIB
TOKEN = "the-pool-token-of-these-tests"


@pytest.mark.parametrize("hangs_up", [True, False])
def test_a_reader_that_dawdles_never_sees_what_took_its_objects_place(make_pool, hangs_up):
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="16MiB")
    client = pool.client()
    original = save(client, "first", 1, SIZE)
    ((key, data),) = original.items()
    lookup = f"lookups {{ tag: 1 {key_field(key)} term_us: 1000 }}"
    (location,) = ask(pool.address, lookup)["lookup_answers"][0]["locations"]

    with NodeLine(location["node"]) as line:
        flow = line.open_lent_read(key=key_of(key, "default"), replica=location["replica"], length=SIZE)
        if hangs_up:
            line.stop_sending()  # The node gives up the pin, and the pages are still in this socket.
        assert client.remove(key)
        save(client, "later", 64, SIZE)
        if not hangs_up:
            line.stop_sending()
        received = line.hear_rest(flow)

    assert len(received) > 16384
    assert data.startswith(received)


@pytest.mark.parametrize("hangs_up", [True, False])
def test_a_slow_reader_of_an_ssd_never_sees_what_its_buffer_holds_next(make_pool, hangs_up):
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="16MiB", ssd="256MiB")
    client = pool.client()
    ((key, data),) = save(client, "first", 1, SIZE).items()
    later = save(client, "later", 150, SIZE)  # Three times the drive's buffers.
    with Line(pool.address) as meta:
        ((location,),) = meta.locations([key_of(key, "default")])

    with NodeLine(location.node) as line:
        line.read(key=key_of(key, "default"), replica=location.replica, length=1)
        wait_until(lambda: pool.total("ssd_reads") == 1, "that read to count as the SSD's")
        flow = line.open_lent_read(key=key_of(key, "default"), replica=location.replica, length=SIZE)
        if hangs_up:
            line.stop_sending()
        assert not missing(client, later)
        if not hangs_up:
            line.stop_sending()
        received = line.hear_rest(flow)

    assert len(received) > 16384
    assert data.startswith(received)


def test_a_narrow_token_is_lent_nothing_from_either_tier(make_pool):
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="16MiB", ssd="256MiB", token=TOKEN)
    objects = save(pool.client(), "key", 32, SIZE)
    for key in ("key-0", "key-31"):
        with Line.logged_in(pool.address, TOKEN, "default") as meta:
            ((location,),) = meta.locations([key_of(key, "default")])
        read = {"key": key_of(key, "default"), "replica": location.replica, "length": SIZE}
        with NodeLine(location.node, TOKEN, "default") as line:
            line.open_lent_read(**read)
        with NodeLine(location.node, pool.token("--read=default"), "default") as line:
            with pytest.raises(AssertionError, match="lends nothing"):
                line.open_lent_read(**read)
            assert line.read(**read)[1] == objects[key]
    wait_until(lambda: pool.total("ssd_reads") == pool.total("memory_reads") == 1, "both tiers to be counted")


@pytest.mark.parametrize("misalignment", [0, 1, 4095])
def test_a_writer_may_reuse_its_buffer_as_soon_as_the_put_returns(pool, misalignment):
    client = pool.client()
    buffer = memoryview(bytearray(3 * MIB + misalignment))[misalignment:]
    keys = [f"reused-{i}" for i in range(20)]
    for key in keys:
        buffer[:] = payload(key, len(buffer))
        assert client.put(key, buffer).name == "STORED"
    assert [key for key in keys if client.get(key) != payload(key, len(buffer))] == []
