"""A node whose --ssd is as large as its drive takes 98% of the free space at every start, until its catalogue
cannot grow.

The first start leaves 2% for the catalogue. After two restarts 16 MiB are left, whatever the size of the
drive, which is enough for 85,000 replicas. From then on the SSD takes nothing, objects are evicted with the
SSD mostly empty, and `status` shows no problem. No row can be deleted either, so every Remove of an object on
that SSD fails. (`--ssd 2TB` on a 2 TB drive: 38 GiB are left after the first start, and a full catalogue of 1
MiB pieces takes 270 MiB.)

Passes if no object is evicted and every Remove is confirmed. restarts_fill_disk [RESTARTS=2]; 0 is the
control.
"""

import shutil
import subprocess
import sys

from harness import KIB, MIB
from lib import new_pool
from verdict import verdict

NODE, COUNT, BATCH = "store-a", 120_000, 1000
pool = new_pool(nodes=1, replicas=1, memory="32MiB")
(drive := pool.dir / "drive").mkdir()
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1500m", "tmpfs", drive], check=True)
pool.kill(NODE)
node = None
for start in range(1 + int(sys.argv[1] if sys.argv[1:] else 2)):
    if node:
        node.terminate()
        node.wait()
    node = pool.add_node(NODE, "--ssd=1500MiB", listen=pool[NODE].listen, folder=drive)
    print(f"start {start + 1} leaves {shutil.disk_usage(drive).free / MIB:.1f} MiB free")

client, stored = pool.client(), []
for at in range(0, COUNT, BATCH):
    keys = [f"k{i}" for i in range(at, at + BATCH)]
    stored += [
        key
        for key, result in zip(keys, client.publish(keys, [bytes(4 * KIB)] * BATCH), strict=False)
        if result.value == "stored"
    ]
evicted = len(stored) - sum(
    sum(client.start_lookup(stored[at : at + BATCH]).result().found) for at in range(0, len(stored), BATCH)
)
unconfirmed = sum(not client.remove(key, timeout=2) for key in stored[:30])
status = pool.status()
used = status["nodes"][0]["ssd_used_bytes"] / status["nodes"][0]["ssd_bytes"]
print("problems:", status["problems"])
verdict(
    evicted or unconfirmed,
    f"{evicted} of {len(stored)} objects evicted with the SSD {used:.0%} full; {unconfirmed} of 30 Removes failed",
)
