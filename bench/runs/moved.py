"""How long a turn waits on a server to which it has moved, with and without a router's prefetch.

One node holds the prompts, behind a capped link. The server has another, and `python -m kvtarn.serve`. The
variants take turns, each prompt is restored once, and every byte is checked. Each prints a line of JSON.
"""

import argparse
import json
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import defaultdict
from pathlib import Path

import kvtarn
import numpy
from harness import MIB, Pool


def measure(pool: Pool, url: str, options: argparse.Namespace) -> None:
    state = numpy.random.default_rng(1).integers(256, size=(options.chunks, 4 * MIB), dtype=numpy.uint8)
    buffers, writer = numpy.ones_like(state), pool.client(near_copies=False)
    # The first round makes the connections, and is not counted.
    turns = [lead_ms for _ in range(1 + options.rounds) for lead_ms in (None, *options.leads)]
    prompts = [kvtarn.group_keys(f"{turn} {n}" for n in range(options.chunks)) for turn in range(len(turns))]
    for turn, keys in enumerate(prompts):
        state[:, 0] = turn % 256
        assert all(put.cached for put in writer.publish(keys, state))
    pool.add_node("server", "--max-rate=0")
    engine = pool.client(local_node="server")

    waits: dict[float | None, list[tuple[float, kvtarn.RestoreReport]]] = defaultdict(list)
    for turn, (lead_ms, keys) in enumerate(zip(turns, prompts, strict=True)):
        state[:, 0] = turn % 256
        buffers.fill(1)
        began = time.perf_counter()
        if lead_ms is not None:
            body = json.dumps({"namespace": "default", "keys": [key.hex() for key in keys]}).encode()
            assert json.load(urllib.request.urlopen(f"{url}/prefetch", body))["count"] == len(keys)
            time.sleep(max(0, (began := began + lead_ms / 1e3) - time.perf_counter()))
        result = engine.restore(keys, buffers)
        waits[lead_ms].append((1e3 * (time.perf_counter() - began), result.report))
        assert result.count == len(keys) and numpy.array_equal(buffers, state), "it was short, or wrong"
    for lead_ms, (_, *counted) in waits.items():
        times = [round(ms, 1) for ms, _ in counted]
        figures = {"lead_ms": lead_ms, "median_ms": statistics.median(times), "ms": times}
        print(json.dumps(figures | {"slowest": str(max(counted)[1])}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--chunks", type=int, default=32, help="of 4 MiB")
    parser.add_argument("--max-rate", default="250MB", help="of the node that holds the prompts")
    parser.add_argument("--leads", type=float, nargs="+", default=[0, 250, 1000], help="ms from the prefetch")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    memory = 5 * MIB * options.chunks * (1 + options.rounds) * (1 + len(options.leads))
    with tempfile.TemporaryDirectory() as folder:
        pool = Pool(Path(folder), meta=1, nodes=1, replicas=1, memory=memory, near_copies=True)
        pool.settings["node_flag"] = [f"--max-rate={options.max_rate}"]
        pool.up()
        command = [sys.executable, "-m", "kvtarn.serve", "--address", pool.address, "--listen=127.0.0.1:0"]
        with subprocess.Popen([*command, "--local-node=server"], stdout=subprocess.PIPE, text=True) as server:
            try:
                pool.wait_healthy()
                assert server.stdout
                measure(pool, f"http://{server.stdout.readline().split()[-1]}", options)
            finally:
                server.kill()
                pool.close()


if __name__ == "__main__":
    main()
