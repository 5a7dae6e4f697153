"""`kvtarn retire` or `drain` of a node that is gone empties whichever node now has its address, and says that
the first is empty.

A machine is replaced by one with a new name and the same address. `status` lists the old one for an hour, and
the operator retires it without `--dead`. The order goes to the address, and nobody compares the name. The new
node then takes no Puts until it restarts.
Passes if the new node is not drained.
"""

import time
from signal import SIGINT

from harness import wait_until
from racked import RackedPool
from verdict import verdict

pool = RackedPool(6, 0, "64MiB")
pool.end(SIGINT, "n0")
pool.port["n6"] = pool.port["n0"]
pool.start("n6")
time.sleep(2)
wait_until(pool.whole, "the new node")
pool.store(60)


def newcomer():
    return next(node for node in pool.status()["nodes"] if node["name"] == "n6")


held = newcomer()["replicas"]
answer = pool.cli("retire", "n0", "--timeout=10s", code=None)
now = newcomer()
verdict(
    now["draining"],
    f"`retire n0` exited with {answer.returncode}, saying '{answer.stdout.strip()}'; n6 went from {held} replicas to {now['replicas']}, "
    f"and draining is {now['draining']}",
)
