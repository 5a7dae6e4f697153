"""In a full pool, one new node reaches the metadata servers and nobody else. Every repair is then sent to it,
fails, and is sent to it again.

A repair prefers a node with room, and nothing remembers a target that has failed. So after a death nothing is
ever repaired, though other nodes could take the pieces, and the next death loses data. Passes if the repair
ends within 45 s of its beginning. With the argument `control`, there is no such node. Needs Debian's
nftables.
"""

import subprocess
import sys
import time
from signal import SIGKILL

from harness import start
from racked import ADDRESS, RackedPool
from verdict import verdict

pool = RackedPool(7, 0, "32MiB")
pool.store(400)
if "control" not in sys.argv:
    rules = "meta skgid 4242 tcp dport 7100-7199 drop; tcp dport 7199 drop;"
    table = "table ip t { chain o { type filter hook output priority 0; %s }; }" % rules
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    start(
        "node",
        "--name=new",
        "--listen=127.0.0.1:7199",
        f"--address={ADDRESS}",
        "--memory=32MiB",
        group=4242,
        **pool.quiet,
    )
    time.sleep(3)
pool.end(SIGKILL, "n0")
time.sleep(14)
short = pool.status()["under_replicated"]
began = time.monotonic()
while (left := pool.status()["under_replicated"]) and time.monotonic() < began + 45:
    time.sleep(1)
verdict(
    left,
    f"{time.monotonic() - began:.0f} s into the repair, {left} objects are still short of a piece ({short} at first)",
)
