"""A node that is started on a copy of another's SSD leaves space taken that no Clear gives back.

Both nodes then hold replicas with the same ids. The index lists each at the node that offered it last, and
nobody tells the other.
Passes if the pool holds nothing within 30 s of a Clear. With `control`, the new node's folder is empty.
"""

import shutil
import sys
import time

from harness import MIB, save
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=0, replicas=1, memory="16MiB")
first = pool.add_node("first", "--ssd=256MiB")
client = pool.client()
save(client, "k", 60, MIB)
first.terminate()
first.wait()
if "control" not in sys.argv:
    shutil.copytree(pool.dir / "first", pool.dir / "second")
for name in ("first", "second"):
    pool.add_node(name, "--ssd=256MiB")
assert pool.total("ssd_used_bytes") > 0
assert client.clear()

end = time.monotonic() + 30
while (held := pool.total("ssd_used_bytes")) and time.monotonic() < end:
    time.sleep(0.5)
verdict(held, f"the SSDs hold {held // MIB} MiB after a Clear")
