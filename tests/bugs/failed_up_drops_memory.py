"""A `kvtarn up` that fails kills the nodes that it started, which have loaded and deleted their images.

Here Ctrl-C ends its wait for the rebuild.
Passes if every object is read after a second `up`. With `control`, the first is left out.
"""

import signal
import sys

from harness import MIB, missing, save, wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=6)
objects, nodes = save(pool.client(), "k", 40, MIB), pool.names("node")


def loaded() -> int:
    return sum("memory is back" in line for _, lines in pool.logs() for line in lines)


# A rebuild waits for this node, which does not return. That keeps `up` waiting.
absent = pool.add_node("absent")
pool.kill("meta-a")
absent.kill()
pool.kill(*nodes, number=signal.SIGTERM)
if "control" not in sys.argv:
    up = pool.start("up", preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
    wait_until(lambda: loaded() == len(nodes), "the nodes to load their images")
    up.send_signal(signal.SIGINT)
    assert up.wait() != 0
pool.up()
lost = missing(pool.client(), objects)
verdict(lost, f"{len(lost)} of {len(objects)} objects are gone")
