"""A read-only token stops every other tenant's reads from SSD, for as long as it likes, at a few bytes a
second.

It opens reads of its own object, so that the drive fetches them into its buffers. It pulls one byte of each,
and sends the start of a next frame behind that. The rest of that frame comes a byte at a time. It hardly uses
the link, so no fair order there would help.

Passes if the victim's restores are whole, and within 10 times their normal wait (medians).
"""

import contextlib
import struct
import threading
import time

from harness import KIB, MIB, payload, save
from lib import (
    TOKEN,
    NodeLine,
    NodeMessage,
    Raw,
    framed,
    judge_restores,
    key_of,
    new_pool,
    tenant,
    time_restores,
)
from verdict import verdict

SHARED, STRETCH, HOARDERS = "shared/prompt", 512 * KIB, 110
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


def hoard(node, key, replica, offset):
    line = NodeLine(node, token, SHARED)
    read = line.numbered(key=key, replica=replica, offset=offset, length=STRETCH, job=dict(kind="REPAIR"))
    request = NodeMessage(reads=[read], pulls=[dict(flow=read["flow"], until=1)])
    line.send_bytes(framed(request) + struct.pack("<I", 200))
    return line


def trickle():
    for _ in range(60):
        time.sleep(1)
        for line in list(lines):
            with contextlib.suppress(OSError):  # Hanging up on it is a fair answer.
                line.socket.sendall(b"\0")


normal = time_restores(victim, keys[:8], 4 * MIB, count=1)  # Once only, or they would be promoted.
threading.Thread(target=trickle, daemon=True).start()
for node, some in ranges.items():
    for each in some[:HOARDERS]:
        lines.append(hoard(node, *each))
        time.sleep(0.002)
time.sleep(8)
waits, ends = [], {}
for at in range(8, 40, 8):
    wait, end = time_restores(victim, keys[at : at + 8], 4 * MIB, count=1)
    waits.append(wait)
    ends |= {how: ends.get(how, 0) + 1 for how in end}
print("problems:", pool.status()["problems"])
verdict(*judge_restores(normal, (sorted(waits)[1], ends)))
