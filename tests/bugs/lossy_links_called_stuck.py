"""Where every link loses 20% of its packets, `status` says of sound nodes that they cannot move payload.

Passes if it names none for a minute. With `mild`, links lose 10%, and it passes if no piece is copied.
With `one`, only one link loses packets.
"""

import sys
import time

from harness import MIB
from linked import LinkedPool
from verdict import verdict

mild = "mild" in sys.argv
pool = LinkedPool(7, 0, "64MiB")
pool.save("k", 20, MIB)
for node in ["n0"] if "one" in sys.argv else pool.port:
    pool.lose(node, 10 if mild else 20)
named: set[str] = set()
end = time.monotonic() + 60
while time.monotonic() < end and (mild or not named):
    named |= {node["name"] for node in pool.status()["nodes"] if node.get("payload_stuck")}
    time.sleep(0.5)
repairs = pool.counter("repairs")
verdict(repairs if mild else named, f"{sorted(named)} were called stuck, and {repairs} pieces were copied")
