"""Restores are offered at three times what the nodes' links carry. The links then carry restores that do not
end.

docs/transfers.md says that work which cannot end in time is turned away early, so that the link carries work
that will end. A node that lets in more than it can finish in the time that is left breaks that promise.

Passes if whole restores get at least half of the links in the surge. Arguments: the clients (2) and the nodes
(1).
"""

import json
import sys

from lib import new_pool
from verdict import verdict

clients, nodes = map(int, sys.argv[1:] or (2, 1))
RATE = 30_000_000
capacity = nodes * RATE * 8 / 1e9
pool = new_pool(
    nodes=nodes, replicas=1, memory="128MiB", node_flag=[f"--max-rate={RATE}"], meta_flag=["--no-fan-out"]
)
with open(trace := pool.dir / "trace", "w") as file:
    for i in range(1000):
        ids = [i % 8 * 4 + chunk for chunk in range(4)]
        print(json.dumps({"timestamp": i, "hash_ids": ids, "chunk_bytes": 1_500_000}), file=file)
load = [
    "--load",
    capacity / 2,
    "--surge=6",
    "--seconds=50",
    "--timeout=2",
    "--clients",
    clients,
    "--buffers=96MB",
]
report = json.loads(pool.run("bench", "replay", trace, *load, "--json").stdout)
surge = report["surge"]
assert surge["offered_gbit_per_s"] > 2.8 * capacity, surge
share = surge["goodput_gbit_per_s"] / capacity
verdict(
    share < 0.5,
    f"whole restores got {share:.0%} of the links; they ended as {report['restores']['stopped_by']}",
)
