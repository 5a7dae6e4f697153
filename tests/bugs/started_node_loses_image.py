"""A node that has started on a new port loses its memory, if the metadata servers are away for --keep-memory.

It leaves its image in the old folder until it has joined, and its predecessor's `release-memory` deletes it
there. The steps are those of docs/upgrades.md. Passes if every object is read afterwards. With `control`, the
node keeps its port. With `paused`, it is paused until the image has been deleted.
"""

import signal
import subprocess
import sys
import time
from pathlib import Path

from harness import MIB, missing, save, start, wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=0, replicas=1)
log = pool.dir / "node.log"


def start_node(port: int) -> subprocess.Popen[str]:
    flags = [f"--listen=127.0.0.1:{port}", f"--address={pool.address}", "--memory=64MiB", "--keep-memory=10s"]
    with log.open("w") as out:
        node = start("node", "--name=n", *flags, stdout=out, stderr=out)
    wait_until(lambda: "node is serving" in log.read_text(), "the node to serve")
    return node


def wait_joined() -> None:
    wait_until(
        lambda: any(n["up"] and not n["unattached_shards"] for n in pool.status()["nodes"]), "the node"
    )
    pool.wait_healthy()


node = start_node(7101)
wait_joined()
objects = save(pool.client(), "k", 20, MIB)
pool.kill("meta-a")
node.terminate()
assert node.wait() == 0
node = start_node(7101 if "control" in sys.argv else 7103)
if "paused" in sys.argv:
    node.send_signal(signal.SIGSTOP)
    wait_until(lambda: not any(Path("/dev/shm").glob("kvtarn-memory-n-*")), "the image to be deleted")
    node.send_signal(signal.SIGCONT)
else:
    time.sleep(12)
pool.restart("meta-a")
wait_joined()
lost = missing(pool.client(), objects)
print(log.read_text())
verdict(lost, f"{len(lost)} of {len(objects)} objects are gone")
