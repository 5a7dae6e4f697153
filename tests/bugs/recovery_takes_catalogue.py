"""`recover --from-ssd`, run as root, leaves a damaged catalogue rebuilt as root's, and closed to its node.

Passes if every file of the drive still belongs to the node's user. With `control`, nothing is damaged.
"""

import os
import signal
import sys

from harness import KIB, run, save
from lib import new_pool
from verdict import verdict

USER, PAGE, LEAF = 1234, 4096, 13
pool = new_pool(nodes=1, replicas=1, memory="1MiB", ssd="64MiB")
save(pool.client(), "o", 600, 8 * KIB)
pool.kill("store-a", number=signal.SIGTERM)
pool.kill("meta-a")
folder = pool["store-a"].dir
if "control" not in sys.argv:
    data = bytearray((folder / "catalogue.db").read_bytes())
    leaves = [at for at in range(2 * PAGE, len(data), PAGE) if data[at] == LEAF]
    middle = leaves[len(leaves) // 2]
    data[middle : middle + PAGE] = bytes(PAGE)
    (folder / "catalogue.db").write_bytes(data)
for path in (folder, *folder.iterdir()):
    os.chown(path, USER, USER)

result = run("recover", f"--etcd=http://{pool['etcd-a'].listen}", f"--from-ssd={folder}")
assert "control" in sys.argv or "catalogue is damaged" in result.stderr
taken = [path.name for path in folder.iterdir() if path.stat().st_uid != USER]
verdict(taken, f"the files that are now root's: {taken}")
