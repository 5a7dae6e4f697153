"""A client that a forked child inherits forgets its pool, and moves to another that has one of its addresses.

The child makes its native client anew from the options alone, and takes the first map that comes. Pool A has
three metadata servers and loses one, and pool B adds a server on that address. The parent stays with A. With
`control`, B adds no server. Passes if what each child is told is `stored` is in A, and a child's confirmed
`clear` empties A's namespace and not B's.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import KIB, Pool, missing, save, start, wait_until
from lib import new_pool
from verdict import verdict

CHILDREN = 30
a = Pool(Path(tempfile.mkdtemp()), meta=3, nodes=2)
a.up()
b = new_pool(nodes=2)
client, other = a.client(), b.client()
in_a, in_b = save(client, "a", 60, 4 * KIB), save(other, "b", 60, 4 * KIB)
lost = a.servers("meta")[0]
a.kill(lost.name)
time.sleep(3)
if "control" not in sys.argv:
    arguments = Path(f"/proc/{b.servers('meta')[0].pid}/cmdline").read_text().split("\0")
    etcd = arguments[arguments.index("--etcd") + 1]
    start("meta", "--name=newcomer", "--listen", lost.listen, "--etcd", etcd, stderr=subprocess.DEVNULL)
    wait_until(lambda: [each["leads"] for each in b.status()["meta"]] == [32, 32], "B to spread its shards")
assert not missing(client, in_a)


def in_child(work):
    if (child := os.fork()) == 0:
        os._exit(bool(work()))
    return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1]) == 1


stored = [n for n in range(CHILDREN) if in_child(lambda n=n: client.put(f"new-{n}", b"x").value == "stored")]
assert len(stored) > CHILDREN // 2
strays = [n for n in stored if client.get(f"new-{n}") is None]
confirmed = any(in_child(lambda: client.get("a-0") is None and client.clear()) for _ in range(CHILDREN))
kept, taken = 60 - len(missing(client, in_a)), len(missing(other, in_b))
verdict(
    strays or (confirmed and kept) or taken,
    f"{len(strays)} of {len(stored)} children were told `stored` of an object that is not in their pool; a clear "
    f"returned {confirmed}, their pool has {kept} of 60 objects, and the other has lost {taken} of 60",
)
