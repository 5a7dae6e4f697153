"""How fast one client restores a prompt that has near copies, and one that has none.

The pool is on loopback. With no --max-rate that is the worst case for a miss. The variants take turns, and
every byte is checked. Each prints a line of JSON, with the least share of its bytes that was near.
"""

import argparse
import json
import os
import statistics
import tempfile
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import kvtarn
import numpy
from harness import MIB, Pool

WARM_UP_ROUNDS = 4  # In which the region grows.
DEFAULT_THREADS = 16  # The most that a client has by default.
LAYOUT = kvtarn.Layout("bfloat16", planes=2, block_tokens=16, row=128)


def measure(pool: Pool, options: argparse.Namespace) -> None:
    shape = options.chunks, options.chunk_bytes // 2
    state = numpy.random.default_rng(1).integers(1 << 16, size=shape, dtype=numpy.uint16) & 0x81FF | 0x3C00
    buffers = numpy.ones_like(state)
    readers = {near: pool.client(threads=options.threads, near_copies=near) for near in (False, True)}
    writers = {
        (form, near): pool.client(threads=options.threads, near_copies=near, layout=layout)
        for form, layout in (("raw", None), ("packed", LAYOUT))
        for near in (False, True)
    }
    times: dict[tuple[str, str], list[tuple[float, float]]] = defaultdict(list)
    lookups_s: dict[tuple[str, str], list[float]] = defaultdict(list)
    shares: dict[tuple[str, str], list[float]] = defaultdict(list)

    threads = options.threads or min(len(os.sched_getaffinity(0)), DEFAULT_THREADS)
    copiers = ThreadPoolExecutor(threads)

    def copy(way: str, parts: int) -> None:
        into, out_of = (numpy.array_split(array.reshape(-1), parts) for array in (buffers, state))
        began, cpu_s = time.perf_counter(), time.process_time()
        list(copiers.map(numpy.copyto, into, out_of))
        times["raw", way].append((time.perf_counter() - began, time.process_time() - cpu_s))

    def restore(form: str, way: str, keys: list[bytes]) -> None:
        client = readers[way != "direct"]
        buffers.fill(1)
        before = client.counters()["bytes_from_near_copies"]
        began, cpu_s = time.perf_counter(), time.process_time()
        result = client.restore(keys, buffers)
        times[form, way].append((time.perf_counter() - began, time.process_time() - cpu_s))
        lookups_s[form, way].append(result.report.lookup)
        assert result.count == len(keys) and numpy.array_equal(buffers, state), (
            "a restore was short, or wrong"
        )
        shares[form, way].append((client.counters()["bytes_from_near_copies"] - before) / state.nbytes)

    for turn in range(WARM_UP_ROUNDS + options.rounds):
        copy("memcpy on one core", 1)
        copy("memcpy on the client's threads", threads)
        for (form, near), writer in writers.items():
            keys = kvtarn.group_keys(f"{turn} {form} {near} {chunk}" for chunk in range(options.chunks))
            state[:, 0] ^= 1
            began, cpu_s = time.perf_counter(), time.process_time()
            assert all(put.cached for put in writer.publish(keys, state))
            spent = time.perf_counter() - began, time.process_time() - cpu_s
            times[form, "publish, near" if near else "publish"].append(spent)
            for way in ("hit", "second hit") if near else ("direct", "miss"):
                restore(form, way, keys)
            assert writer.clear()
    for (form, way), spent_s in times.items():
        waits, cpus = zip(*spent_s[WARM_UP_ROUNDS:], strict=True)
        figures = {
            "ms": statistics.median(waits) * 1e3,
            "lookup_ms": statistics.median(lookups_s[form, way][WARM_UP_ROUNDS:] or [0]) * 1e3,
            "first_ms": spent_s[0][0] * 1e3,
            "near_share": min(shares[form, way][WARM_UP_ROUNDS:], default=0),
            "worst_ms": max(waits) * 1e3,
            "gb_per_s": state.nbytes / statistics.median(waits) / 1e9,
            "gb_per_cpu_s": state.nbytes / statistics.median(cpus) / 1e9,
        }
        print(json.dumps({"form": form, "way": way} | {name: round(n, 2) for name, n in figures.items()}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--chunks", type=int, default=64)
    parser.add_argument("--chunk-bytes", type=int, default=4 * MIB)
    parser.add_argument("--threads", type=int, help="of each client")
    parser.add_argument("--meta", type=int, default=3, help="servers; a single one asks etcd for each lookup")
    parser.add_argument("--memory", default="3GiB", help="of the one node")
    parser.add_argument("--max-rate", default="0", help="of the node, as in 1250MB")
    parser.add_argument("--rounds", type=int, default=9)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        pool = Pool(
            Path(folder), meta=options.meta, nodes=1, replicas=1, memory=options.memory, near_copies=True
        )
        pool.settings["node_flag"] = [f"--max-rate={options.max_rate}"]
        pool.up()
        try:
            pool.wait_healthy()
            measure(pool, options)
        finally:
            pool.down()


if __name__ == "__main__":
    main()
