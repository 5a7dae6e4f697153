"""A node that has a fan-out copy of a hot chunk cannot be drained for as long as that chunk stays hot, as a
system prompt does.

The leader goes on sending readers to a copy on a draining node, so the copy never falls idle, and the drain
counts it as a replica. `kvtarn drain` then fails, and blames a lack of room in a pool that is nearly empty.
`--max-rate` stands in for the links.
Passes if the drain ends. With the argument `control`, the readers stop before it begins.
"""

import contextlib
import sys
import time

import kvtarn
import racked
from harness import MIB, payload, repeatedly, start, wait_until
from verdict import verdict

racked.start = lambda role, *flags, **options: start(
    role, *flags, *["--max-rate=40MB"] * (role == "node"), **options
)
pool = racked.RackedPool(10, 0, "128MiB")
pool.store(30)
chunk = payload("hot", 8 * MIB)
assert pool.client.put("hot", chunk).value == "stored"
holders = pool.holders(["hot"])[0]
leaver = next(node for node in pool.port if node not in holders)


def reader_beside(node):
    client, buffer = kvtarn.Client(racked.ADDRESS, threads=1, local_node=node), bytearray(len(chunk))

    def step():
        assert client.restore(["hot"], [buffer]).count == 0 or buffer == chunk
        time.sleep(0.05)

    return step


def replicas():
    return next(node["replicas"] for node in pool.status()["nodes"] if node["name"] == leaver)


before = replicas()
with contextlib.ExitStack() as readers:
    readers.enter_context(repeatedly(*map(reader_beside, pool.port)))
    wait_until(lambda: replicas() > before, f"a fan-out copy on {leaver}")
    if "control" in sys.argv:
        readers.close()
    drain = pool.cli("drain", leaver, "--timeout=25s", code=None)
    verdict(
        drain.returncode,
        f"the drain exited with {drain.returncode}: {(drain.stdout or drain.stderr).strip().splitlines()[-1]}",
    )
