"""Nodes and writers lend their pages to the kernel. What is later stored in those pages must stay unseen."""

import pytest
from harness import MIB, payload, save
from harness.wire import Line, ask, key_field

SIZE = MIB


@pytest.mark.parametrize("hangs_up", [True, False])
def test_a_reader_that_dawdles_never_sees_what_took_its_objects_place(make_pool, hangs_up):
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="16MiB")
    client = pool.client()
    original = save(client, "first", 1, SIZE)
    ((key, data),) = original.items()
    lookup = f"lookups {{ tag: 1 {key_field(key)} term_us: 1000 }}"
    (location,) = ask(pool.address, lookup)["lookup_answers"][0]["locations"]

    with Line(location["node"], "NodeMessage") as line:
        line.send(f"read {{ {key_field(key)} replica: {location['replica']} length: {SIZE} }}")
        assert line.receive()["read_answer"][0]["lent"] == "true"
        if hangs_up:
            line.stop_sending()  # The node gives up the pin, and the pages are still in this socket.
        assert client.remove(key)
        save(client, "later", 64, SIZE)
        if not hangs_up:
            line.stop_sending()
        received = line.receive_rest()

    assert len(received) > 16384
    assert data.startswith(received)


@pytest.mark.parametrize("misalignment", [0, 1, 4095])
def test_a_writer_may_reuse_its_buffer_as_soon_as_the_put_returns(pool, misalignment):
    client = pool.client()
    buffer = memoryview(bytearray(3 * MIB + misalignment))[misalignment:]
    keys = [f"reused-{i}" for i in range(20)]
    for key in keys:
        buffer[:] = payload(key, len(buffer))
        assert client.put(key, buffer).name == "STORED"
    assert [key for key in keys if client.get(key) != payload(key, len(buffer))] == []
