"""A client leaves a pool that is well for another, when that one starts a metadata server on an address that
its own has lost.

Pool A has three metadata servers, and loses one. Pool B, which like A has no token, adds a server on that
address. A's running clients still have the address in their maps, and take whichever map comes last. Those
that take B's stay there: A's objects miss, their Puts go to B, and their `clear` is confirmed by B, and
empties it, while A keeps what was to be cleared. With the argument `control`, B adds no server.
Passes if what A's clients are told is `stored` is in A, and a confirmed `clear` empties A's namespace and not
B's.
"""

import subprocess
import sys
import tempfile
import time
from pathlib import Path

import kvtarn
from harness import KIB, Pool, missing, payload, save, start, wait_until
from lib import new_pool
from verdict import verdict

a = Pool(Path(tempfile.mkdtemp()), meta=3, nodes=2)
a.up()
b = new_pool(nodes=2)
clients = [a.client(timeout=5) for _ in range(30)]
in_a, in_b = save(clients[0], "a", 60, 4 * KIB), save(b.client(), "b", 60, 4 * KIB)
assert all(client.lookup(list(in_a)) == 60 for client in clients)

lost, *rest = a.servers("meta")
a.kill(lost.name)
time.sleep(3)
if "control" not in sys.argv:
    arguments = Path(f"/proc/{b.servers('meta')[0].pid}/cmdline").read_text().split("\0")
    etcd = arguments[arguments.index("--etcd") + 1]
    start("meta", "--name=newcomer", "--listen", lost.listen, "--etcd", etcd, stderr=subprocess.DEVNULL)
    wait_until(
        lambda: [server["leads"] for server in b.status()["meta"]] == [32, 32], "B to spread its shards"
    )
reader = kvtarn.Client(",".join(server.listen for server in rest), timeout=30)
assert not missing(reader, in_a)

for client in clients:
    client.lookup(list(in_a))
time.sleep(5)
strays = []
for n, client in enumerate(clients):
    objects = {key: payload(key, KIB) for key in (f"new-{n}-{i}" for i in range(10))}
    stored = {key: data for key, data in objects.items() if client.put(key, data).value == "stored"}
    if missing(reader, stored):
        strays.append(client)

confirmed = (strays or clients)[0].clear()
kept, taken = 60 - len(missing(reader, in_a)), len(missing(b.client(), in_b))
verdict(
    strays or (confirmed and kept) or taken,
    f"{len(strays)} of {len(clients)} clients were told `stored` of objects that are not in their pool; after a clear that "
    f"returned {confirmed}, their pool still has {kept} of 60 objects, and the other pool has lost {taken} of 60",
)
