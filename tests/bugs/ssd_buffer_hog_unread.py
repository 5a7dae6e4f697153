"""A read-only token stops every other tenant's reads from SSD, by asking for short ranges and not taking the
answers.

Once the socket is full, the answers wait in Flush, and each connection holds one of the drive's
96 staging buffers. Short reads take no turn on the link.

Passes if the victim's restores are whole, and within 10 times their normal wait. `control` has no attacker.
"""

import socket
import sys
import threading
import time

from harness import KIB, MIB, payload, save
from lib import TOKEN, NodeMessage, Raw, framed, judge_restores, key_of, new_pool, tenant, time_restores
from verdict import verdict

SHARED, STRETCH, LENGTH = "shared/prompt", 512 * KIB, 120 * KIB
pool = new_pool(nodes=6, memory="64MiB", ssd="512MiB", token=TOKEN)
victim, keys = tenant(pool, "chat", timeout=5), [f"c{i}" for i in range(40)]
assert all(victim.put(key, payload(key, 4 * MIB)).value == "stored" for key in keys)
owner = pool.client(namespace=SHARED)
shared = [key_of(name, SHARED) for name in save(owner, "p", 20, 16 * MIB)]
save(owner, "filler", 80, 4 * MIB)  # Pushes all that onto the SSDs.
token = pool.token("--read=shared/*")
finder, lines, ranges = Raw(pool.address, token, SHARED), [], {}
for key in shared:
    for where in finder.locations([key])[0]:
        ranges.setdefault(where.node, []).extend(
            (key, where.replica, at) for at in range(0, 4 * MIB, STRETCH)
        )


def hoard(node, some):
    line = Raw(node, token, SHARED, NodeMessage)
    line.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    reads = [
        NodeMessage(read=dict(key=key, replica=replica, offset=offset, length=LENGTH, background=True))
        for key, replica, offset in some
    ]
    line.socket.sendall(framed(*reads) * 100)
    lines.append(line)


def hoard_all():
    """A connection that takes nothing is cut off after a while, so new ones follow."""
    while True:
        for node, some in ranges.items():
            for each in some[:110]:
                hoard(node, [each])
        time.sleep(3)


normal = time_restores(victim, keys[:8], 4 * MIB, count=1)  # Once only, or they would be promoted.
if "control" not in sys.argv:
    threading.Thread(target=hoard_all, daemon=True).start()
time.sleep(8)
waits, ends = [], {}
for at in range(8, 40, 8):
    wait, end = time_restores(victim, keys[at : at + 8], 4 * MIB, count=1)
    waits.append(wait)
    ends |= {how: ends.get(how, 0) + 1 for how in end}
print("problems:", pool.status()["problems"])
verdict(*judge_restores(normal, (sorted(waits)[1], ends)))
