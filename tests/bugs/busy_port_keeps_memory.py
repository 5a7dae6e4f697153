"""`down` succeeds and leaves every node's kept memory, if any program listens on one of the pool's ports.

All of a pool's processes get SIGTERM, so its nodes keep their memory. An unrelated socket then takes etcd's
port. Passes if `down` leaves no image, or fails. With `control`, the port stays free.
"""

import signal
import socket
import sys
from pathlib import Path

from harness import MIB, save
from lib import new_pool
from verdict import verdict


def kept_bytes() -> int:
    return sum(path.stat().st_blocks * 512 for path in Path("/dev/shm").rglob("part-*"))


pool = new_pool(nodes=2)
save(pool.client(), "k", 10, MIB)
for role in ("node", "meta", "etcd"):
    pool.kill(*pool.names(role), number=signal.SIGTERM)
before = kept_bytes()
assert before >= 10 * MIB
port = 0 if "control" in sys.argv else int(pool.servers("etcd")[0].listen.rpartition(":")[2])
with socket.create_server(("127.0.0.1", port)):
    down = pool.run("down", code=None)
left = kept_bytes()
said = (down.stdout + down.stderr).strip()
verdict(
    down.returncode == 0 and left > 0,
    f"`down` exits with {down.returncode}, says '{said}', and leaves {left // MIB} of {before // MIB} MiB",
)
