"""One node whose file system is full stops every Remove of a shard, once the shard has had 4,352.

No Remove may wait for a drive to take a write. The keys that are removed here never existed.
Passes if Removes are still confirmed. With `control` the file system has room. With `restart` the node is restarted when it is full.
"""

import contextlib
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import MIB, free_address, save
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=2, memory="16MiB", meta_flag=["--shards=1"])
(drive := pool.dir / "drive").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=256m", "tmpfs", drive], check=True)
listen = free_address()


def start():
    return pool.add_node("full", "--ssd=128MiB", listen=listen, folder=drive / "kvtarn")


node, client = start(), pool.client(timeout=5)
save(client, "o", 20, MIB // 4)
if "restart" in sys.argv:
    node.terminate()
    node.wait()
if "control" not in sys.argv:
    with contextlib.suppress(OSError), open(drive / "another program's", "wb", buffering=0) as file:
        while True:
            file.write(bytes(4096))
if "restart" in sys.argv:
    start()
with ThreadPoolExecutor(32) as threads:
    assert all(threads.map(client.remove, (f"none{i}" for i in range(4340))))
    failed = sum(not done for done in threads.map(client.remove, (f"more{i}" for i in range(96))))
    failed = sum(not done for done in threads.map(client.remove, (f"last{i}" for i in range(30))))
print(pool.status()["problems"])
print(*(pool.dir / "full/log").read_text().splitlines()[-2:], sep="\n")
verdict(failed, f"{failed} of 30 Removes were not confirmed")
