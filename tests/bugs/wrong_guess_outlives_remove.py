"""A client that took a neighbour while its pool was silent reads a key after a confirmed Remove and Clear.

Of the three addresses that both clients are given, one is stale and the neighbour has it. The first client
starts while the pool's servers are paused, and stays with the neighbour after they are back. Passes if it
misses the key that the second has removed. With `control`, nothing is paused.
"""

import sys
import tempfile
from pathlib import Path

import kvtarn
from harness import Pool, wait_until
from lib import new_pool
from verdict import verdict

pool, neighbour = Pool(Path(tempfile.mkdtemp()), meta=3, nodes=2), new_pool(nodes=2)
pool.up()
addresses = ",".join([pool["meta-a"].listen, pool["meta-b"].listen, neighbour.address])
with pool.paused(*([] if "control" in sys.argv else pool.names("meta"))):
    first = kvtarn.Client(addresses, timeout=60)
    assert first.get("key") is None
pool.wait_healthy()
assert first.put("key", b"removed").value == "stored"


def is_confirmed() -> bool:
    with kvtarn.Client(addresses, timeout=60) as second:
        return second.remove("key") and second.clear()


wait_until(is_confirmed, "a Remove and a Clear", 120)
found = first.get("key")
verdict(found, f"the removed key reads as {found!r}")
