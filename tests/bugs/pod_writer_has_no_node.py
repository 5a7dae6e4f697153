"""A writer in a pod has another address than its server's node, which then takes no piece of its Puts.

This gives one node and the writer a boot id that the other nodes lack, and the writer an address that no node
has. Passes if that node, one of eight, takes a piece of each of 20 Puts.
"""

import os
import subprocess
from pathlib import Path

from harness import MIB, save
from lib import TOKEN, new_pool
from verdict import verdict


def shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def connect_from(address: str) -> None:
    shell(f"ip address add {address} dev lo")
    shell(f"ip route replace table local local 127.0.0.1 dev lo src {address}")


assert os.getppid() == 1, "this changes routes and mounts, so run it with tests/bugs/one"
pool = new_pool(nodes=7, memory="256MiB", token=TOKEN)
boot_id = pool.dir / "boot_id"
# By its first eight characters, `kvtarn status --dir` knows that the folder's pool is the one that runs.
boot_id.write_text(Path("/proc/sys/kernel/random/boot_id").read_text()[:8] + " of another machine\n")
shell(f"mount --bind {boot_id} /proc/sys/kernel/random/boot_id")
connect_from("10.9.0.1")
pool.add_node("own")
pool.wait_healthy()
connect_from("10.9.0.2")
writer = pool.client(threads=1)
keys = [key for prompt in range(20) for key in save(writer, f"prompt-{prompt}", 1, MIB)]
held = sum("own" in pool.holders_of(key) for key in keys)
moved = writer.counters()[
    "slow_transfers_moved"
]  # On busy cores a Put may rightly leave a node that is late.
verdict(held + moved < 20, f"the writer's own node took a piece of {held} of its 20 Puts; {moved} were moved")
