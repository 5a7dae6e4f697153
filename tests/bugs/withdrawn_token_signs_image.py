"""A node's earlier token may sign its image, but that must be worth nothing once the token is withdrawn.

The node's file goes straight to a new token, the node stops, and then the pool's file follows. Passes if
nothing of the image is served. With `early`, the pool's file changes before the stop, so the new token must
sign, and it passes if every object is read.
"""

import sys
from pathlib import Path

from harness import MIB, free_address, missing, save
from lib import TOKEN, new_pool
from verdict import verdict

NEW = "the-token-that-replaces-the-first"
pool, listen = new_pool(nodes=0, replicas=1, token=TOKEN), free_address()
file, early = pool.dir / "node-token", "early" in sys.argv


def write(path: Path, token: str) -> None:
    (pool.dir / "next").write_text(token)
    (pool.dir / "next").rename(path)


write(file, TOKEN)
node = pool.add_node("n", "--token-file", file, listen=listen)
objects = save(pool.client(), "k", 10, MIB)
write(file, NEW)
if early:
    write(pool.dir / "token", NEW)
node.terminate()
assert node.wait() == 0
write(pool.dir / "token", NEW)
pool.settings["token"] = NEW
pool.add_node("n", "--token-file", file, listen=listen)
served = len(objects) - len(missing(pool.client(), objects))
verdict(served != (len(objects) if early else 0), f"{served} of {len(objects)} objects are served")
