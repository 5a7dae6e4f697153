"""Of two images of its pool, a node loads the one under its own address, and deletes the other, newer one.

The node moves to a new port, and the new process starts before the old has saved its memory. It serves, and
is stopped. Then the change of port is undone. Passes if what it held at its last stop is read, and if
nothing that was removed or cleared is. With `control`, the old process ends first. With `late`, it
saves its memory only after the new one has.
"""

import signal
import subprocess
import sys

from harness import MIB, free_address, missing, save
from lib import TOKEN, new_pool
from verdict import verdict


def stop(node: subprocess.Popen[str]) -> None:
    node.terminate()
    node.send_signal(signal.SIGCONT)
    assert node.wait() == 0, (node.returncode, pool.logs())


pool, listen = new_pool(nodes=0, replicas=1, token=TOKEN), free_address()
old, client, other = pool.add_node("n", listen=listen), pool.client(), pool.client(namespace="other")
removed, cleared = save(client, "removed", 5, MIB), save(other, "cleared", 5, MIB)
if "control" in sys.argv:
    stop(old)
else:
    old.send_signal(signal.SIGSTOP)  # It stands for the time that a large memory takes to save.
new = pool.add_node("n")
objects = save(client, "new", 20, MIB)
if "late" not in sys.argv:
    stop(old)
assert all(client.remove(key) for key in removed) and other.clear()
assert not missing(client, objects)
stop(new)
if "late" in sys.argv:
    stop(old)
if "rebuild" in sys.argv:
    pool.kill("meta-a")
    pool.start("up", "--detach").wait()
pool.add_node("n", listen=listen)
back = 10 - len(missing(client, removed) + missing(other, cleared))
lost = missing(client, objects)
print(
    *(line for _, lines in pool.logs() for line in lines if "memory" in line and "serving" not in line),
    sep="\n",
)
verdict(lost or back, f"{len(lost)} of {len(objects)} objects are gone, and {back} removed ones are back")
