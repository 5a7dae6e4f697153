"""A failed drive keeps the horizon from moving, and so drives of 0.2.0 stay trusted after an upgrade.

A drive is taken out of a node of 0.2.0, ten of its keys are removed, and the shard forgets that. The node is
upgraded, another node's drive fails, and 1,000 Removes follow, of which 256 should end the trust.
The drive is put back in a power cut. Passes if nothing removed is back.
With `control` the other drive is well.
"""

import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import harness.program
from harness import KIB, missing, wait_until
from releases import NEW, OLD
from ssd import on_ssd

sys.path.append(str(NEW.tree / "tests/bugs"))
from lib import new_pool
from verdict import verdict


def move_drive(source, target):
    for pattern in ("catalogue*", "segment*"):
        for file in list(target.glob(pattern)):
            file.unlink()
        for file in list(source.glob(pattern)):
            file.rename(target / file.name)


def remove(prefix, count):
    with ThreadPoolExecutor(32) as threads:
        assert all(threads.map(client.remove, (f"{prefix}{i}" for i in range(count))))


def attached():
    return any(
        n["up"] and not n["unattached_shards"] for n in pool.status()["nodes"] if n["name"] == node.name
    )


pool = new_pool(nodes=1, replicas=1, ssd="128MiB", memory="16MiB", meta_flag=["--shards=1"])
node, shelf = pool.servers("node")[0], pool.dir / "shelf"
shelf.mkdir()
OLD.run("restart", node.name, "--dir", pool.dir)
pool.wait_healthy()
client = pool.client(timeout=60)
removed = on_ssd(pool, client, "removed", 10, 64 * KIB, fillers=400)
pool.kill(node.name, number=signal.SIGTERM)
move_drive(node.dir, shelf)
OLD.run("restart", node.name, "--dir", pool.dir)
pool.wait_healthy()
assert all(client.remove(key) for key in removed)
remove("early", 4400)
harness.program.run("restart", node.name, "--dir", pool.dir)
pool.wait_healthy()

if "control" not in sys.argv:
    (pool.dir / "drive").touch()  # Its folder cannot be opened.
pool.add_node("other", "--ssd=64MiB", folder=pool.dir / "drive")
time.sleep(1)
remove("late", 1000)
pool.kill("meta-a", node.name)
move_drive(shelf, node.dir)
for name in ("meta-a", node.name):
    pool.restart(name)
wait_until(attached, "the node", timeout=60)
time.sleep(3)
back = len(removed) - len(missing(client, removed))
verdict(back, f"{back} of {len(removed)} removed objects can be read again")
