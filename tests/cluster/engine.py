"""A stand-in for an inference server: engine.py ADDRESS FOLDER NAME

It publishes prompts, restores its own and the other engines', and removes objects, until its input closes.
Any call that fails or returns a wrong byte ends it with an error. FOLDER/NAME.saved lists what it has
published, and FOLDER/NAME.calls grows by a letter for each call: publish, restore, delete or expected miss.
"""

import itertools
import os
import random
import sys
import threading
import time
import traceback
from collections.abc import Callable
from pathlib import Path

import kvtarn
from harness import KIB, MIB, payload

# Small objects are copied whole and large ones are cut into pieces, so a prompt has both.
CHUNK_BYTES = [8 * KIB, 64 * KIB, MIB + 1]
# So many from each engine fit in the pool, and nothing may be evicted.
MOST_PROMPTS = 100

address, folder, name = sys.argv[1], Path(sys.argv[2]), sys.argv[3]
client = kvtarn.Client(address, "tenant/model", token=os.environ["TOKEN"], threads=2)
calls = open(folder / f"{name}.calls", "ab", buffering=0)  # noqa: SIM115
saved = open(folder / f"{name}.saved", "ab", buffering=0)  # noqa: SIM115
numbers = itertools.count()
stopping = threading.Event()


def chunks_of(prompt: str) -> tuple[list[str], list[bytes]]:
    keys = [f"{prompt}/{depth}" for depth in range(len(CHUNK_BYTES))]
    return keys, [payload(key, size) for key, size in zip(keys, CHUNK_BYTES, strict=True)]


def all_saved() -> list[str]:
    return [line for file in folder.glob("*.saved") for line in file.read_text().split("\n")[:-1]]


def restore(prompt: str) -> None:
    keys, chunks = chunks_of(prompt)
    buffers = [bytearray(size) for size in CHUNK_BYTES]
    result = client.restore(keys, buffers)
    assert result.count == len(keys), f"the restore of {prompt} was {result}"
    assert buffers == chunks, f"the restore of {prompt} returned WRONG BYTES"
    calls.write(b"r")


def read() -> None:
    if prompts := all_saved():
        restore(random.choice(prompts))
    time.sleep(0.005)


def write() -> None:
    """Keeps one prompt in four, while there is room, and removes the others again."""
    number = next(numbers)
    keys, chunks = chunks_of(prompt := f"{name}-{number}")
    results = client.publish(keys, chunks)
    assert set(results) == {kvtarn.PutResult.STORED}, f"the publish of {prompt} was {results}"
    calls.write(b"p")
    if number % 4 == 0 and number // 4 < MOST_PROMPTS:
        saved.write(f"{prompt}\n".encode())
    else:
        assert all(map(client.remove, keys)), f"the remove of {prompt} was not confirmed"
        found = client.restore(keys[:1], [bytearray(CHUNK_BYTES[0])])
        assert found.stopped_by == "miss", f"the restore of {prompt}, which was removed, was {found}"
        calls.write(b"d" * len(keys) + b"m")
    time.sleep(0.05)


def repeat(step: Callable[[], None]) -> None:
    try:
        while not stopping.is_set():
            step()
    except BaseException:
        print(time.strftime("%H:%M:%S", time.gmtime()), traceback.format_exc(), file=sys.stderr, flush=True)
        os._exit(1)


threads = [threading.Thread(target=repeat, args=[step]) for step in (read, read, write)]
for thread in threads:
    thread.start()
sys.stdin.read()
stopping.set()
for thread in threads:
    thread.join()
for prompt in all_saved():
    restore(prompt)
