"""`lmcache bench l2`, with verification, on kvtarn, Redis and Mooncake Store. Use an idle machine.

Run it with ./dev test engines compare, which gives it a network of its own: Mooncake listens on every
interface. LMCache's Redis adapter speaks to one server, so each store has one, and keeps one copy.
"""

import contextlib
import os
import socket
import subprocess
import sys
from collections.abc import Iterator

import kvtarn
from harness import free_address, wait_until
from l2_bench import bench, kvtarn_adapter

MEMORY_BYTES = 2 << 30
SHAPES = [(128, 64, 20), (8, 16384, 8)]  # Keys in a batch, KiB in each, and rounds.
MOONCAKE_TUNING = {"MC_TCP_ENABLE_CONNECTION_POOL": "1", "MC_TCP_SLICE_SIZE": "1048576"}


def free_port() -> int:
    return int(free_address().split(":")[1])


@contextlib.contextmanager
def running(command: list[str], port: int) -> Iterator[None]:
    def listens() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as server:
        try:
            wait_until(listens, f"{command[0]} listens")
            yield
        finally:
            server.kill()


@contextlib.contextmanager
def kvtarn_store() -> Iterator[dict]:
    with kvtarn.local_pool(nodes=1, memory=MEMORY_BYTES, replicas=1) as pool:
        yield kvtarn_adapter(pool)


@contextlib.contextmanager
def redis_store() -> Iterator[dict]:
    port = free_port()
    with running(["redis-server", "--bind", "127.0.0.1", "--port", str(port), "--save", ""], port):
        yield {"type": "resp", "host": "127.0.0.1", "port": port}


@contextlib.contextmanager
def mooncake_store() -> Iterator[dict]:
    import mooncake

    port = free_port()
    master = f"127.0.0.1:{port}"
    binary = os.path.join(os.path.dirname(mooncake.__file__), "mooncake_master")
    node = f"import mooncake_connector; mooncake_connector.serve({master!r}, {MEMORY_BYTES})"
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    with contextlib.ExitStack() as servers:
        servers.enter_context(running([binary, f"--rpc_port={port}", f"--metrics_port={free_port()}"], port))
        process = servers.enter_context(subprocess.Popen([sys.executable, "-u", "-c", node], **pipes))
        servers.callback(process.kill)
        assert process.stdout.readline(), "a Mooncake node did not start"
        yield {
            "type": "native_plugin",
            "module_path": "mooncake_connector",
            "class_name": "MooncakeConnector",
            "adapter_params": {"master": master, "replicas": 1},
        }


STORES = {"kvtarn": kvtarn_store, "Redis": redis_store, "Mooncake": mooncake_store}


def main() -> None:
    os.environ.update(MOONCAKE_TUNING, GLIBC_TUNABLES="glibc.malloc.hugetlb=1")
    print("| Batch | Store | Store, p50 ms | Lookup, p50 ms | Load, p50 ms | Load, GB/s |")
    print("|---|---|---|---|---|---|")
    for keys, size_kib, rounds in SHAPES:
        for name, store in STORES.items():
            with store() as adapter:
                figures = bench(adapter, keys, size_kib, rounds)
            ms = [figures[operation]["duration_p50_ms"] for operation in ("Store", "Lookup", "Load")]
            cells = [
                f"{keys} x {size_kib} KiB",
                name,
                *ms,
                f"{keys * size_kib * 1024 / ms[2] / 1e6:.2f}",
            ]
            print("|", " | ".join(map(str, cells)), "|", flush=True)


if __name__ == "__main__":
    main()
