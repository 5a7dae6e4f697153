"""Any memory, without a copy. tests/engines does the same for PyTorch's tensors."""

import array
import ctypes
import gc
import mmap
import os
import weakref
from pathlib import Path

import numpy as np
import pytest
from harness import all_paused, peak_memory, wait_until
from kvtarn import PutResult

SIZE = 8192


class DLPackOnly:
    """Offers its memory as tensor libraries do, without the buffer protocol."""

    def __init__(self, wrapped):
        self.wrapped = wrapped

    def __dlpack__(self, **options):
        return self.wrapped.__dlpack__(**options)

    def __dlpack_device__(self):
        return self.wrapped.__dlpack_device__()


KINDS = {
    "bytearray": lambda: bytearray(SIZE),
    "slice": lambda: memoryview(bytearray(SIZE + 10))[3:-7],
    "array": lambda: array.array("I", bytes(SIZE)),
    "mmap": lambda: mmap.mmap(-1, SIZE),
    "ctypes": lambda: (ctypes.c_uint16 * (SIZE // 2))(),
    "float16": lambda: np.zeros((4, 8, SIZE // 64), np.float16),
    "no format code": lambda: np.zeros(SIZE // 8, "datetime64[s]"),
    "dlpack": lambda: DLPackOnly(np.zeros((2, SIZE // 8), np.float32)),
    "pieces": lambda: [bytearray(1), bytearray(), np.zeros(SIZE - 2, np.uint8), bytearray(1)],
    "160 pieces": lambda: tuple(bytearray(51) for _ in range(159)) + (bytearray(SIZE - 51 * 159),),
}


@pytest.mark.parametrize("kind", KINDS)
def test_memory_of_this_kind_is_filled_and_read(client, kind):
    data, buffer = os.urandom(SIZE), KINDS[kind]()
    client.put("in", data)
    assert client.restore(["in"], [buffer]).count == 1
    assert client.put("out", buffer) is PutResult.STORED
    assert client.get("out") == data


def test_the_rows_of_an_array_are_a_batch(client):
    rows = np.random.default_rng(0).random((128, 8192))
    keys, restored = [f"{n}" for n in range(128)], np.zeros_like(rows)
    assert set(client.publish(keys, rows)) == {PutResult.STORED}
    assert client.restore(keys, restored).count == 128
    assert np.array_equal(restored, rows)


@pytest.mark.parametrize("wrap", [lambda same: same, DLPackOnly])
def test_memory_that_would_need_a_copy_is_refused(client, wrap):
    square = np.zeros((8, 8), np.uint8)
    for scattered in (square.T, square[:, :4], square[::-1]):
        with pytest.raises(ValueError, match="contiguous"):
            client.restore(["key"], [wrap(scattered)])
    square.flags.writeable = False
    assert client.put("key", wrap(square)) is PutResult.STORED
    with pytest.raises(TypeError, match="writable"):
        client.restore(["key"], [wrap(square)])


def test_memory_that_holds_python_objects_is_refused(client):
    with_no_format = np.dtype([("when", "datetime64[s]"), ("what", object)])
    for pointers in (
        np.zeros(2, object),
        np.zeros(2, [("a", object)]),
        np.zeros(2, with_no_format),
        (ctypes.py_object * 2)(),
    ):
        for call in (client.publish, client.restore):
            with pytest.raises(TypeError, match="no Python objects"):
                call(["key"], [pointers])
    for key, plain in {
        "named": np.zeros(2, [("O", "u1")]),
        "no format": np.zeros(2, "datetime64[s]"),
    }.items():
        assert client.put(key, plain) is PutResult.STORED


def peak_memory_growth(action) -> int:
    Path("/proc/self/clear_refs").write_text("5")
    before = peak_memory(os.getpid())
    action()
    return peak_memory(os.getpid()) - before


@pytest.mark.usefixtures("both_ways")
def test_put_and_restore_make_no_copy(shared_pool, namespace):
    client = shared_pool.client(namespace=namespace, near_copies=False)  # A near copy would be resident.
    size = 96 << 20
    chunk = np.ones(size, np.uint8)
    assert peak_memory_growth(lambda: client.put("key", chunk)) < size // 2
    chunk[:] = 0
    assert peak_memory_growth(lambda: client.restore(["key"], [chunk])) < size // 2
    assert chunk.all()
    assert peak_memory_growth(chunk.copy) > size // 2, "a copy would have been seen"
    assert client.remove("key")


@pytest.mark.usefixtures("both_ways")
def test_a_call_holds_its_memory_until_it_ends(pool):
    client = pool.client()
    with all_paused(pool):
        resizable, dropped = bytearray(10), np.zeros(10)
        alive = weakref.ref(dropped)
        call = client.start_restore(["a", "b"], [resizable, dropped])
        del dropped
        gc.collect()
        assert alive() is not None
        with pytest.raises(BufferError):
            resizable.extend(bytes(1 << 20))

        call.cancel()
        assert call.done() and call.result().count == 0
        assert alive() is None
        resizable.extend(bytes(1 << 20))


@pytest.mark.parametrize("end", ["cancel", "drop"])
@pytest.mark.usefixtures("both_ways")
def test_a_call_that_was_ended_never_touches_its_memory(pool, end):
    client = pool.client()
    client.put("key", b"x" * SIZE)
    buffer = bytearray(SIZE)
    with pool.paused(*pool.names("node")):
        call = client.start_restore(["key"], [buffer])
        client.lookup(["key"])  # By now the restore has heard from the leader too, and waits for a node.
        if end == "cancel":
            call.cancel()
        del call
    wait_until(lambda: client.get("key"), "the nodes serve again")
    assert buffer == bytes(SIZE)


@pytest.mark.parametrize("step", [1, 255, 4096, 70_001])
def test_one_shared_byte_is_found_among_pieces_in_any_order(client, step: int) -> None:
    memory = np.empty(300 * step + 1, np.uint8)
    starts = np.random.default_rng(step).permutation(300) * step
    pieces = [*(memory[start : start + step] for start in starts), bytearray(1)]
    assert client.restore(["absent"], [pieces]).count == 0
    for i, start in enumerate(starts):
        if start < starts.max():
            with pytest.raises(ValueError, match="must not overlap"):
                client.restore(
                    ["absent"], [[*pieces[:i], memory[start : start + step + 1], *pieces[i + 1 :]]]
                )


@pytest.mark.parametrize("count", [3_000, 50_000])  # Fewer than a thousand are not sorted by radix.
def test_one_shared_byte_is_found_among_thousands_of_pieces(client, count: int) -> None:
    memory, random = memoryview(bytearray(3 * count)), np.random.default_rng(count)
    pieces = [memory[start : start + 3] for start in random.permutation(count) * 3]
    for far in ([], [bytearray(1), np.empty(SIZE, np.uint8)]):
        assert client.restore(["absent"], [pieces + far]).count == 0
        for byte in (0, 3 * count - 1, *random.integers(3 * count, size=6)):
            at = random.integers(count)
            with pytest.raises(ValueError, match="must not overlap"):
                client.restore(["absent"], [[*pieces[:at], memory[byte : byte + 1], *pieces[at:], *far]])
