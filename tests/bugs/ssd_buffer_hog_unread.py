"""A read-only token stops every other tenant's reads from SSD, by asking for short ranges and not taking the
answers.

Once the socket is full, the answers wait in the node, and each holds one of the drive's buffers.

Passes if the victim's restores are whole, and within 10 times their normal wait. `control` has no attacker.
With `crowd` there are eight tokens, each of another tenant, and with `tokens` eight of the victim's own.
"""

import socket
import sys
import threading
import time
from collections import Counter

from harness import KIB, MIB, payload, save
from lib import TOKEN, NodeLine, Raw, judge_restores, key_of, new_pool, tenant, time_restores
from verdict import verdict

STRETCH, LENGTH = 512 * KIB, 120 * KIB
NAMES = ["shared/prompt"]
if "crowd" in sys.argv:
    NAMES = [f"shared{i}/prompt" for i in range(8)]
if "tokens" in sys.argv:
    NAMES = [f"chat/prompt{i}" for i in range(8)]
pool = new_pool(nodes=6, memory="64MiB", ssd="512MiB", token=TOKEN)
victim, keys = tenant(pool, "chat", timeout=5), [f"c{i}" for i in range(64)]
assert all(victim.put(key, payload(key, 4 * MIB)).value == "stored" for key in keys)
shared = {}
for space in NAMES:
    owner = pool.client(namespace=space)
    shared[space] = [key_of(name, space) for name in save(owner, "p", 20 // len(NAMES), 16 * MIB)]
save(owner, "filler", 80, 4 * MIB)  # Pushes all that onto the SSDs.
lines, ranges = [], {}
for space in NAMES:
    token = pool.token(f"--read={space}")
    finder = Raw(pool.address, token, space)
    for key in shared[space]:
        for where in finder.locations([key])[0]:
            ranges.setdefault((where.node, token, space), []).extend(
                (key, where.replica, at) for at in range(0, 4 * MIB, STRETCH)
            )


def hoard(caller, key, replica, offset):
    line = NodeLine(*caller)
    line.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    read = dict(key=key, replica=replica, offset=offset, length=LENGTH, job=dict(kind="REPAIR"))
    reads = [line.numbered(**read) for _ in range(100)]
    line.tell(reads=reads, pulls=[dict(flow=read["flow"], until=LENGTH) for read in reads])
    lines.append(line)


def hoard_all():
    """A connection that takes nothing is cut off after a while, so new ones follow."""
    while True:
        for caller, some in ranges.items():
            for each in some[:110]:
                hoard(caller, *each)
        time.sleep(3)


def time_four(some):
    """The second shortest wait, and the ends. Each key is read once only, or it would be promoted."""
    timed = [time_restores(victim, some[at : at + 8], 4 * MIB, count=1) for at in range(0, 32, 8)]
    print("waits in ms:", [round(wait) for wait, _ in timed])
    return sorted(wait for wait, _ in timed)[1], dict(Counter(how for _, end in timed for how in end))


time.sleep(2)  # For the demotions to end.
normal = time_four(keys[:32])
if "control" not in sys.argv:
    threading.Thread(target=hoard_all, daemon=True).start()
time.sleep(8)
attacked = time_four(keys[32:])
print("problems:", pool.status()["problems"], "shed by the drives:", pool.total("ssd_reads_shed"))
assert set(attacked[1]) == {"whole"}, attacked  # That much is fixed, even where the slowdown is open.
verdict(*judge_restores(normal, attacked))
