"""A node whose limit suited release 0.4.0 no longer starts, and so exits in the middle of an upgrade.

The limit is the least that 0.4.0 accepted: --memory, 1% and 64 MiB. It is a file in this script's own mounts,
and no real cgroup. Passes if the node starts, warns, and serves every object that it kept. With `control`,
the limit is ample, and there must be no warning.
"""

import subprocess
import sys
from pathlib import Path

from harness import MIB, free_address, missing, save, start, wait_until
from lib import new_pool
from verdict import verdict

MEMORY, TIGHT = 64 * MIB, "control" not in sys.argv
pool, listen = new_pool(nodes=0, replicas=1), free_address()
node = pool.add_node("n", listen=listen)
objects = save(pool.client(), "k", 10, MIB)
node.terminate()
assert node.wait() == 0

subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/sys/fs/cgroup"], check=True)
Path("/sys/fs/cgroup/memory").mkdir()
for name in "memory.max", "memory/memory.limit_in_bytes":
    Path("/sys/fs/cgroup", name).write_text(str(MEMORY + MEMORY // 100 + (64 if TIGHT else 256) * MIB))
log = pool.dir / "node.log"
with log.open("w") as out:
    flags = [f"--listen={listen}", f"--address={pool.address}", f"--memory={MEMORY}"]
    node = start("node", "--name=n", *flags, stdout=out, stderr=out)
wait_until(lambda: node.poll() is not None or "node is serving" in log.read_text(), "the node to start")
subprocess.run(["umount", "/sys/fs/cgroup"], check=True)
if node.poll() is not None:
    verdict(True, f"the node exits with {node.returncode}: {log.read_text().strip()}")
assert ("may run out of memory" in log.read_text()) == TIGHT, log.read_text()
wait_until(lambda: any(n["up"] and not n["unattached_shards"] for n in pool.status()["nodes"]), "the node")
pool.wait_healthy()
lost = missing(pool.client(), objects)
verdict(lost, f"{len(lost)} of {len(objects)} objects are gone")
