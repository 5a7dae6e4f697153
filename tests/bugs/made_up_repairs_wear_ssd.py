"""A narrow token makes the SSDs write without limit, whatever their write budget, by giving the pool things
to repair.

It claims two copies, writes one, and publishes with a seal that it has made up for the other. The pool makes
that copy again, and whatever a repair pushes out of memory is written on loan, which has no bound. Half of
everybody's allowance pays that back.

Passes if no node writes more than three buckets, of which the budget allows two. With `control`, both copies
are written.
"""

import sys
import time

from harness import MIB
from lib import TOKEN, Key, Message, NodeLine, Raw, key_of, new_pool
from verdict import verdict

EVIL, SSD_MIB, DATA = "evil/model", 256, bytes(2 * MIB)
BUCKET_MIB, MIB_PER_HOUR = SSD_MIB // 16, 3 * SSD_MIB / 24
pool = new_pool(
    nodes=2, memory="32MiB", ssd=f"{SSD_MIB}MiB", node_flag=["--ssd-writes-per-day=3"], token=TOKEN
)
pool.run("quota", "evil/*", "128MiB")
token = pool.token("--write=evil/*")
meta = Raw(pool.address, token, EVIL)
sessions: dict[str, int] = {}
nodes = {node.listen: NodeLine(node.listen, token, EVIL) for node in pool.servers("node")}

end, number = time.monotonic() + 20, 0
while time.monotonic() < end:
    number += 1
    key = Key(name_space=key_of("", EVIL).name_space, low=number)
    meta.put(Message(claims=[dict(key=key, size_bytes=len(DATA), replicas=2)]))
    if not (ticket := meta.until("claim_answers")[0]).targets:
        continue
    cheats = "control" not in sys.argv and len(sessions) == 2
    for target in ticket.targets[cheats:]:
        sessions[target.node] = nodes[target.node].write(DATA, object=ticket.object, target=target).session
    seals = [dict(replica=target.replica, session=sessions[target.node]) for target in ticket.targets]
    meta.put(Message(publishes=[dict(object=ticket.object, seals=seals)]))
    meta.until("publish_answers")
    time.sleep(0.02)

stats = pool.status()["nodes"]
written, loan = (max(node[name] for node in stats) // MIB for name in ("ssd_bytes_written", "ssd_loan_bytes"))
verdict(
    written > 3 * BUCKET_MIB,
    f"after {number} Puts in 20 s a node has written {written} MiB, where two buckets are {2 * BUCKET_MIB}; "
    f"its loan of {loan} MiB takes half of the allowance for {2 * loan / MIB_PER_HOUR:.0f} hours",
)
