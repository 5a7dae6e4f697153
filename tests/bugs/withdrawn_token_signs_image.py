"""A node's earlier token may sign its image, but that must be worth nothing once the token is withdrawn.

The node's file goes straight to a new token, the node stops, and then the pool's file follows. With `early`,
the pool's file changes before the stop. Either way the new token signs too, and it passes if every object is
read. With `unseen`, the node's file changes only after the stop, so the withdrawn token has signed alone, and
it passes if nothing of the image is served.
"""

import sys
from pathlib import Path

from harness import MIB, free_address, missing, save
from lib import TOKEN, new_pool
from verdict import verdict

NEW = "the-token-that-replaces-the-first"
pool, listen = new_pool(nodes=0, replicas=1, token=TOKEN), free_address()
file, early, unseen = pool.dir / "node-token", "early" in sys.argv, "unseen" in sys.argv


def write(path: Path, token: str) -> None:
    (pool.dir / "next").write_text(token)
    (pool.dir / "next").rename(path)


write(file, TOKEN)
node = pool.add_node("n", "--token-file", file, listen=listen)
objects = save(pool.client(), "k", 10, MIB)
write(file, TOKEN if unseen else NEW)
if early:
    write(pool.dir / "token", NEW)
node.terminate()
assert node.wait() == 0
write(file, NEW)
write(pool.dir / "token", NEW)
pool.settings["token"] = NEW
pool.add_node("n", "--token-file", file, listen=listen)
served = len(objects) - len(missing(pool.client(), objects))
verdict(served != (0 if unseen else len(objects)), f"{served} of {len(objects)} objects are served")
