"""Readers in a pod have another address than their server's node, and so share no copy of a hot chunk.

This gives one node and the readers a boot id that the other nodes lack, and the
readers an address that no node has.
Passes if the readers share a copy in that node.
"""

import os
import subprocess
from pathlib import Path

from harness import MIB, save
from lib import new_pool
from verdict import verdict

HOST, POD = "10.9.0.1", "10.9.0.2"


def shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def connect_from(address: str) -> None:
    shell(f"ip address add {address} dev lo")
    shell(f"ip route replace table local local 127.0.0.1 dev lo src {address}")


assert os.getppid() == 1, "this changes routes and mounts, so run it with tests/bugs/one"
pool = new_pool(nodes=3, memory="64MiB", token="a-token-for-the-pod-test")
[(key, data)] = save(pool.client(), "hot", 1, MIB).items()

boot_id = pool.dir / "boot_id"
# By its first eight characters, `kvtarn status --dir` knows that the folder's pool is the one that runs.
boot_id.write_text(Path("/proc/sys/kernel/random/boot_id").read_text()[:8] + " of another machine\n")
shell(f"mount --bind {boot_id} /proc/sys/kernel/random/boot_id")
connect_from(HOST)
pool.add_node("own")
connect_from(POD)
readers = [pool.client(threads=1) for _ in range(2)]


def sent_by_own_node() -> int:
    return next(int(node["payload_bytes_sent"]) for node in pool.status()["nodes"] if node["name"] == "own")


reads = 0
while reads < 200 and sent_by_own_node() == 0:
    assert all(reader.get(key) == data for reader in readers)
    reads += len(readers)
before = sent_by_own_node()
assert all(reader.get(key) == data for reader in readers * 10)
share = (sent_by_own_node() - before) / (20 * MIB)
verdict(share < 0.9, f"the readers' own node served {share:.0%} of their bytes")
