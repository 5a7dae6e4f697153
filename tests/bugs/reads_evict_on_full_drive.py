"""Reading alone evicts objects from a node whose file system is full.

The node promotes what is read, can demote nothing in exchange, and evicts for a Put that came long before.
Passes if nothing is evicted once the Puts have ended.
"""

import subprocess
import time

from harness import MIB, missing, save
from harness.program import TREE
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=0, replicas=1, memory="32MiB", meta_flag=["--shards=8"])
library = pool.dir / "ailing_drive.so"
source = TREE / "tests/faults/ailing_drive.cc"
subprocess.run(["c++", "-std=c++20", "-shared", "-fPIC", source, "-o", library], check=True)
pool.add_node("node", "--ssd=256MiB", env={"LD_PRELOAD": str(library), "AILMENTS": str(pool.dir / "drive")})
client = pool.client()
objects = save(client, "old", 100, MIB)
(pool.dir / "drive.fill").touch()
for i in range(10):
    client.put(f"new-{i}", bytes(MIB))
    time.sleep(0.3)
time.sleep(3)


def evictions() -> int:
    return pool.status()["meta"][0]["counters"]["evictions"]


before = evictions()
assert before > 0, "the Puts found room"
on_ssd = dict(list(objects.items())[:20])
for _ in range(30):
    assert not missing(client, on_ssd)
    time.sleep(0.3)
verdict(evictions() > before, f"reading evicted {evictions() - before} objects")
