"""A writer in a pod has another address than its node, which the leaders then do not know for its own.

This gives one node and the writer a boot id that the other nodes lack, and the writer an address that no node
has. Passes if that node takes a piece of each Put.
"""

import os
import subprocess
import time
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
pool = new_pool(nodes=7, memory="256MiB", token="a-token-for-the-pod-test")
save(pool.client(), "first", 1, MIB)

boot_id = pool.dir / "boot_id"
# By its first eight characters, `kvtarn status --dir` knows that the folder's pool is the one that runs.
boot_id.write_text(Path("/proc/sys/kernel/random/boot_id").read_text()[:8] + " of another machine\n")
shell(f"mount --bind {boot_id} /proc/sys/kernel/random/boot_id")
connect_from(HOST)
pool.add_node("own")
connect_from(POD)
writer = pool.client(threads=1)
for prompt in range(20):
    save(writer, f"prompt-{prompt}", 1, MIB)
time.sleep(2)  # For the node's heartbeat.
held = next(int(node["replicas"]) for node in pool.status()["nodes"] if node["name"] == "own")
verdict(held < 20, f"the writer's own node took a piece of {held} of its 20 Puts")
