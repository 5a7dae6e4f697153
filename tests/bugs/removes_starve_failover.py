"""While a client removes keys, a metadata server that is far from etcd blocks every Clear, and failover too.

Each server marks its Removes with up to four swaps a second, and those do not wait for a starved server.
So the far one never gets a turn. Clears and quotas do wait for it, for as long as the Removes go on.

One server's round trips to etcd take 250 ms, and a client makes 50 Removes a second. Passes if a Clear and a
quota are confirmed, and if all keys can be looked up within 15 s of another server's death. With `control`,
nothing is removed. With `disk`, no server is far, but each of etcd's flushes takes 100 ms. That needs strace.
"""

import contextlib
import itertools
import json
import multiprocessing
import queue
import socket
import subprocess
import sys
import tempfile
import threading
import time
from typing import Any

import kvtarn
from harness import repeatedly, run, start, wait_until
from verdict import verdict

SERVERS = [f"127.0.0.1:{7001 + i}" for i in range(3)]
ADDRESS = ",".join(SERVERS)
quiet: dict[str, Any] = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
round_trip = multiprocessing.Value("d", 0.0)


def relay_to_etcd() -> None:
    def receive(source: socket.socket, line: queue.SimpleQueue) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                line.put((time.monotonic() + round_trip.value / 2, data))
        line.put(None)

    def send(sink: socket.socket, line: queue.SimpleQueue) -> None:
        with contextlib.suppress(OSError):
            sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for due, data in iter(line.get, None):
                time.sleep(max(0, due - time.monotonic()))
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    listener = socket.create_server(("127.0.0.1", 2300))
    while True:
        with contextlib.suppress(OSError):
            ends = listener.accept()[0], socket.create_connection(("127.0.0.1", 2379))
            for source, sink in ends, ends[::-1]:
                line: queue.SimpleQueue = queue.SimpleQueue()
                threading.Thread(target=receive, args=(source, line)).start()
                threading.Thread(target=send, args=(sink, line)).start()


def status() -> dict:
    return json.loads(run("status", "--json", f"--address={ADDRESS}", code=None).stdout or "{}")


def is_even() -> bool:
    now, share = status(), 64 // len(SERVERS)
    return now.get("problems") == [] and [m["leads"] >= share for m in now["meta"]] == [True] * len(SERVERS)


def remove() -> None:
    if "control" not in sys.argv:
        threading.Thread(target=remover.remove, args=[str(next(numbers))]).start()
    time.sleep(0.02)


slow = [
    "strace",
    "-f",
    "--seccomp-bpf",
    "-o",
    "/dev/null",
    "-e",
    "trace=fdatasync",
    "-e",
    "inject=fdatasync:delay_exit=100000",
]
subprocess.Popen([*slow * ("disk" in sys.argv), "etcd", f"--data-dir={tempfile.mkdtemp()}"], **quiet)
multiprocessing.Process(target=relay_to_etcd).start()
metas = []
for i, server in enumerate(SERVERS):
    flags = f"--listen={server}", f"--etcd=127.0.0.1:{2379 if i or 'disk' in sys.argv else 2300}"
    metas.append(start("meta", f"--name=m{i}", *flags, **quiet))
    flags = f"--listen=127.0.0.1:{7101 + i}", f"--address={ADDRESS}"
    start("node", f"--name=n{i}", *flags, "--memory=32MiB", **quiet)
wait_until(is_even, "a healthy pool")
reader, remover, clearer = (kvtarn.Client(ADDRESS, name) for name in ("chat/model", "batch/job", "old/model"))
keys, numbers = [str(i) for i in range(300)], itertools.count()
wait_until(lambda: all(each.cached for each in reader.publish(keys, [b"x"] * len(keys))), "the Puts")
round_trip.value = 0 if "disk" in sys.argv else 0.25

with repeatedly(remove):
    time.sleep(3)
    clears = [clearer.clear() for _ in range(3)]
    quota = run("quota", "old/*", "16MiB", f"--address={ADDRESS}", code=None).returncode
    print("Problems:", status()["problems"])
    metas[-1].kill()
    killed = time.monotonic()
    while (result := reader.start_lookup(keys).result()).stopped_by and time.monotonic() < killed + 15:
        time.sleep(0.1)
    failing, took = result.found.count(False), time.monotonic() - killed
    verdict(
        failing or quota or not all(clears),
        f"Clears: {clears}; quota: {quota}; {took:.1f} s after the kill, {failing} of 300 keys fail",
    )
