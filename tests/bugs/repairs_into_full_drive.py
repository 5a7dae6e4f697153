"""A node with less space than the rest has objects evicted from a pool whose other SSDs are half empty.

There are six nodes, and another program has filled the file system of one. Repairs that go there cannot stay.
Passes if nothing is lost or evicted, by the Puts or by a healthy node's death after them, and repairs end.
With `drain` or `pause`, that node is drained, or paused until it is given up. With `failed`, its drive fails.
With `racks`, the nodes are in five racks. With `rack`, there are ten in five racks, and both of one are full.
With `missing`, no file system is full, but two nodes have no SSD.
"""

import contextlib
import os
import resource
import signal
import subprocess
import sys
import time

from harness import MIB, missing, save, wait_until
from lib import new_pool
from verdict import verdict

VICTIM = "n2"
racks = [i // 2 for i in range(10)] if "rack" in sys.argv else [0, 1, 2, 3, 4, 4]
cramped = range(2 if {"rack", "missing"} & set(sys.argv) else 1)
pool = new_pool(nodes=0, memory="16MiB", meta_flag=["--shards=8"])
nodes = {}
for i, rack in enumerate(racks):
    (drive := pool.dir / f"drive{i}").mkdir(mode=0o700)
    flags = [f"--rack=r{rack}"] if {"rack", "racks"} & set(sys.argv) else []
    if i not in cramped or "missing" not in sys.argv:
        flags.append("--ssd=128MiB")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m,mode=700", "tmpfs", drive], check=True)
    nodes[f"n{i}"] = pool.add_node(f"n{i}", *flags, folder=drive)
    if i in cramped:
        with contextlib.suppress(OSError), open(drive / "another program's", "wb", buffering=0) as file:
            while True:
                file.write(bytes(MIB))


def counter(name: str) -> int:
    return pool.status()["meta"][0]["counters"][name]


def repairs_have_ended() -> bool:
    before = counter("repairs")
    time.sleep(3)
    return counter("repairs") == before


def drive_is_given_up() -> bool:
    missing(client, objects)
    return "SSD has failed" in (pool.dir / VICTIM / "log").read_text()


client = pool.client()
objects = save(client, "o", 220, MIB)
if "drain" in sys.argv:
    pool.run("drain", VICTIM, "--timeout=8s", code=None)  # A piece whose only other place is full waits.
elif "failed" in sys.argv:
    resource.prlimit(nodes[VICTIM].pid, resource.RLIMIT_FSIZE, (MIB, MIB))
    os.truncate(pool.dir / "drive2/segment-0000", 0)
    wait_until(drive_is_given_up, "the drive to be given up")
else:
    nodes[VICTIM].send_signal(signal.SIGSTOP if "pause" in sys.argv else signal.SIGKILL)
    wait_until(lambda: counter("replicas_lost"), "the node to be given up")
ended = any(repairs_have_ended() for _ in range(10))
nodes[VICTIM].send_signal(signal.SIGCONT)
ended = ended and any(repairs_have_ended() for _ in range(10))
lost, evicted = len(missing(client, objects)), counter("evictions")
verdict(
    lost or evicted or not ended,
    f"{lost} of {len(objects)} objects are gone, {evicted} were evicted,"
    f" and {counter('repairs')} repairs {'have ended' if ended else 'go on'}",
)
