"""A wrong token still costs a node its memory, if it is put in the file before the node stops.

That is how a setting is changed: write the file, and restart. The node is refused, so the operator stops
it, puts the right token back and starts it. Passes if every object is then read. With `control`, the file
is changed only while no node runs, as in mistake_drops_memory.
"""

import subprocess
import sys
import time

from harness import MIB, free_address, missing, save, start, wait_until
from lib import TOKEN, new_pool
from verdict import verdict

pool, listen = new_pool(nodes=0, replicas=1, token=TOKEN), free_address()
file, log = pool.dir / "node-token", pool.dir / "second log"


def write(token: str) -> None:
    (pool.dir / "next").write_text(token)
    (pool.dir / "next").rename(file)
    time.sleep(2)


def stop(node: subprocess.Popen[str]) -> None:
    node.terminate()
    assert node.wait() == 0


write(TOKEN)
node = pool.add_node("n", "--token-file", file, listen=listen)
objects = save(pool.client(), "k", 10, MIB)
if "control" not in sys.argv:
    write("a-token-that-is-not-the-pools")
stop(node)
write("a-token-that-is-not-the-pools")
with open(log, "w") as out:
    where = ["--name=n", f"--listen={listen}", f"--address={pool.address}"]
    node = start("node", *where, "--memory=64MiB", f"--token-file={file}", stderr=out)
wait_until(lambda: "node is serving" in log.read_text(), "the node to start")
stop(node)
write(TOKEN)
pool.add_node("n", "--token-file", file, listen=listen)
lost = missing(pool.client(), objects)
verdict(lost, f"{len(lost)} of {len(objects)} objects are gone")
