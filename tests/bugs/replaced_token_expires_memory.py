"""A node whose token was once replaced does not take its memory back as it starts, and the image expires.

The token is replaced by the three steps, with no restart. Then the metadata server is stopped and the node is
restarted, as in docs/upgrades.md, which says that a node that has started holds its memory for however long
the metadata servers take. They take longer than --keep-memory. Passes if every object is read.
With `twice`, the node is restarted again instead of that wait. With `control`, the token is never replaced.
"""

import signal
import subprocess
import sys
import time

from harness import MIB, free_address, missing, save, start, wait_until
from lib import TOKEN, new_pool
from verdict import verdict

NEW, KEEP_S = "the-token-that-replaces-the-first", 10
pool, listen = new_pool(nodes=0, replicas=1, token=TOKEN), free_address()
log = pool.dir / "node-log"


def start_node() -> subprocess.Popen[str]:
    flags = ["--name=n", f"--listen={listen}", f"--address={pool.address}", "--memory=64MiB"]
    flags += [f"--token-file={pool.dir}/token", f"--keep-memory={KEEP_S}s"]
    with log.open("a") as file:
        earlier = log.read_text().count("node is serving")
        process = start("node", *flags, stdout=file, stderr=file)
    wait_until(lambda: log.read_text().count("node is serving") > earlier, "the node to serve")
    return process


def joined() -> bool:
    return any(each["up"] and not each["unattached_shards"] for each in pool.status()["nodes"])


node = start_node()
wait_until(joined, "the node to join")
objects = save(pool.client(), "k", 10, MIB)
if "control" not in sys.argv:
    for tokens in [TOKEN, NEW], [NEW, TOKEN], [NEW]:
        (pool.dir / "next").write_text("\n".join(tokens))
        (pool.dir / "next").rename(pool.dir / "token")
        time.sleep(2)
    pool.settings["token"] = NEW
assert not missing(pool.client(), objects)

(meta,) = pool.names("meta")
pool.kill(meta, number=signal.SIGTERM)
for _ in range(2 if "twice" in sys.argv else 1):
    node.terminate()
    assert node.wait() == 0
    node = start_node()
time.sleep(0 if "twice" in sys.argv else KEEP_S + 2)
pool.restart(meta)
wait_until(joined, "the node to join again", timeout=60)
pool.wait_healthy()
lost = missing(pool.client(), objects)
print(*(line for line in log.read_text().splitlines() if "memory" in line), sep="\n")
verdict(lost, f"{len(lost)} of {len(objects)} objects are gone")
