"""A drive that takes no writes is never emptied if its replicas' successors have to share a rack.

Its node is alone in one of three racks, and the other four have room. A successor is made, freed as surplus,
and made again. Passes if the drive is given up within 75 s, and another node may then restart.
With `full`, the pool is full, and the last line says what that has evicted. With `drain`, the node is drained
instead. With `control`, its rack has a second node.
"""

import resource
import sys
import time

from harness import MIB, save, wait_until
from lib import new_pool
from verdict import verdict

SSD, COUNT = ("--ssd=48MiB", 130) if "full" in sys.argv else ("--ssd=256MiB", 50)
pool = new_pool(nodes=0, memory="16MiB")
node = pool.add_node("a0", "--rack=a", SSD)
for name in ["b0", "b1", "c0", "c1"] + ["a1"] * ("control" in sys.argv):
    pool.add_node(name, f"--rack={name[0]}", "--ssd=16MiB" if "full" in sys.argv else SSD)
client = pool.client()
objects = save(client, "k", COUNT, 2 * MIB)
pool.wait_healthy()


def listed() -> list[str]:
    return [key for key in objects if client.probe([key]).count]


if "drain" not in sys.argv:
    resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (0, 0))
assert all(client.remove(key) for key in listed()[: 2 if "full" in sys.argv else 10])  # Erasures are writes.
before, received, written = listed(), pool.total("payload_bytes_received"), pool.total("ssd_bytes_written")
if "drain" in sys.argv:
    pool.run("drain", "a0")
else:
    wait_until(lambda: pool.node_status("a0")["ssd_drives_in_doubt"], "the drive's writes to fail")
deadline = time.monotonic() + 75
while time.monotonic() < deadline and pool.node_status("a0")["ssd_used_bytes"]:
    time.sleep(15)
    print(
        f"copied {(pool.total('payload_bytes_received') - received) // MIB} MiB,",
        f"wrote {(pool.total('ssd_bytes_written') - written) // MIB} MiB to SSDs",
    )
time.sleep(5)
left = pool.node_status("a0")["ssd_used_bytes"] // MIB
gate = pool.run("status", "--may-restart=b0", code=None)
verdict(
    left or gate.returncode,
    f"the drive holds {left} MiB; {len(listed())} of {len(before)} objects are left; {gate.stdout.strip()}",
)
