"""One of a node's four drives hangs for a few seconds, and objects are evicted although every SSD has room.

For the 3 s until it counts as slow, demotions go on being sent to it, and fill the node's one window. Writers
queue, while the other drives' writes make the SSD seem alive, so the node calls it "behind". The hung drive's
wait then has every demotion skipped, also to the three idle drives, and each skipped piece takes its object
with it.
Passes if no object is evicted. With `control`, no drive hangs.
"""

import subprocess
import sys
import time

import numpy
from harness import MIB
from lib import new_pool
from verdict import verdict

PUTS_PER_S = 100
pool = new_pool(nodes=6, memory="32MiB", ssd="600MiB")
image, drive = pool.dir / "image", pool.dir / "drive"
script = f"truncate -s 300M {image}; mkfs.ext4 -q {image}; mkdir {drive}; mount -o loop {image} {drive}"
subprocess.run(["sh", "-ec", script], check=True)
pool.add_node(
    "node", "--ssd=600MiB", *(f"--dir={pool.dir}/sound-{i}" for i in range(3)), folder=drive / "kvtarn"
)
client, chunk = pool.client(), numpy.ones((1, MIB), numpy.uint8)

calls, began = [], time.monotonic()
for i in range(9 * PUTS_PER_S):
    time.sleep(max(0, began + i / PUTS_PER_S - time.monotonic()))
    calls.append(client.start_publish([f"k-{i}"], chunk))
    if i == 3 * PUTS_PER_S and "control" not in sys.argv:
        subprocess.Popen(["sh", "-c", f"fsfreeze -f {drive}; sleep 5; fsfreeze -u {drive}"])
for call in calls:
    call.result()
(drive / "thawed").touch()
status = pool.status()
evicted = status["meta"][0]["counters"]["evictions"]
fullest = max(node["ssd_used_bytes"] / node["ssd_bytes"] for node in status["nodes"])
verdict(
    evicted,
    f"{evicted} of {evicted + status['objects']} objects were evicted; the fullest SSD is {fullest:.0%} full",
)
