"""Times restores from Python beside the C++ client, and fails if a target is missed. Use an idle machine.

Run it with ./dev test python speed.
"""

import os
import subprocess
import sys
import time
from statistics import median
from typing import NamedTuple

import kvtarn

TURNS = 9  # The two languages take turns, so that both see the same noise.
WARM_UP = 3
LEAST_SHARE_OF_CPP = 0.9
LEAST_GAIN_FROM_BATCHING = 4


class Shape(NamedTuple):
    keys: int
    pieces: int
    piece_bytes: int
    rounds: int


PAGES = "128 pages of 64 KiB"
ONE_PAGE = "1 page of 64 KiB"
SHAPES = {
    "1 chunk of 16 MiB": Shape(1, 1, 16 << 20, 100),
    "16 chunks of 16 MiB": Shape(16, 1, 16 << 20, 15),
    "16 chunks of 64 x 256 KiB": Shape(16, 64, 256 << 10, 15),
    PAGES: Shape(128, 1, 64 << 10, 100),
    "1 object of 8 MiB": Shape(1, 1, 8 << 20, 100),
    ONE_PAGE: Shape(1, 1, 64 << 10, 1000),
}


def time_in_python(address: str, namespace: str, shape: Shape) -> list[float]:
    size = shape.piece_bytes
    memory = memoryview(bytearray(shape.keys * shape.pieces * size))
    pieces = [memory[start : start + size] for start in range(0, len(memory), size)]
    buffers = [pieces[first : first + shape.pieces] for first in range(0, len(pieces), shape.pieces)]
    keys, times = [f"{n}" for n in range(shape.keys)], []
    with kvtarn.Client(address, namespace) as client:
        for _ in range(shape.rounds):
            began = time.perf_counter()
            assert client.restore(keys, buffers).count == shape.keys
            times.append(time.perf_counter() - began)
    return times


def time_in_cpp(address: str, namespace: str, shape: Shape) -> list[float]:
    output = subprocess.check_output([sys.argv[1], address, namespace, *map(str, shape)])
    return [float(line) for line in output.split()]


def medians(pool: kvtarn.LocalPool, name: str, shape: Shape) -> tuple[float, float]:
    objects = [os.urandom(shape.pieces * shape.piece_bytes)] * shape.keys
    assert all(put.cached for put in pool.client(name).publish([f"{n}" for n in range(shape.keys)], objects))
    cpp, python = [], []
    for _ in range(TURNS):
        cpp += time_in_cpp(pool.address, name, shape)[WARM_UP:]
        python += time_in_python(pool.address, name, shape)[WARM_UP:]
    return median(cpp), median(python)


def main() -> None:
    print(f"{'Restore, median':28}{'C++ ms':>9}{'Python ms':>11}{'Python GB/s':>13}{'Share of C++':>14}")
    missed, seconds = [], {}
    with kvtarn.local_pool(meta=3, nodes=4, memory="512MiB") as pool:
        for name, shape in SHAPES.items():
            cpp, python = medians(pool, name, shape)
            seconds[name] = python
            rate = shape.keys * shape.pieces * shape.piece_bytes / python / 1e9
            print(
                f"{name:28}{cpp * 1e3:9.3f}{python * 1e3:11.3f}{rate:13.2f}{cpp / python:14.0%}", flush=True
            )
            # A lone page is there only to price a round trip.
            if cpp / python < LEAST_SHARE_OF_CPP and name != ONE_PAGE:
                missed.append(name)
    gain = 128 * seconds[ONE_PAGE] / seconds[PAGES]
    print(f"A batch of 128 pages is {gain:.1f} times as fast as 128 calls")
    if gain < LEAST_GAIN_FROM_BATCHING:
        missed.append("batching")
    sys.exit(f"Missed: {missed}" if missed else 0)


if __name__ == "__main__":
    main()
