"""One read-only token stops its tenant's owner, while an honest other tenant keeps the link busy.

Passes if the victim's restores are whole, and within 10 times their wait beside the busy tenant alone.
With `control` the victim is of a third tenant.
"""

import collections
import multiprocessing
import select
import sys
import threading
import time

from harness import KIB, MIB, payload, save
from lib import TOKEN, NodeMessage, Raw, judge_restores, key_of, new_pool, tenant, time_restores
from verdict import verdict

SHARED, SIZE, overdue_s = "shared/prompt", 128 * KIB, 0 if "0" in sys.argv else 3600
pool = new_pool(nodes=1, replicas=1, node_flag=["--max-rate=300MB"], memory="512MiB", token=TOKEN)
victim, keys = tenant(pool, "chat" if "control" in sys.argv else "shared", timeout=5), ["c0", "c1"]
victim.publish(keys, [payload(key, 4 * MIB) for key in keys])
readers = [(SHARED, pool.token("--read=shared/*"))]  # Each has a namespace and a token.
if "two" in sys.argv:
    readers.append((SHARED, pool.token("--write=shared/*")))
if "tenants" in sys.argv:
    readers.append(("other/prompt", pool.token("--read=other/*")))
for name in {name for name, _ in readers}:
    save(pool.client(namespace=name), "p", 1, MIB)
targets = []
for name, token in readers:
    locations = Raw(pool.address, token, name).locations([key_of("p-0", name)])[0]
    targets += [(name, token, where) for where in locations]


def ask(line, *receipt):
    read = dict(key=line.key, replica=line.where.replica, length=SIZE, due_us=-overdue_s * 10**6)
    line.put(*receipt, NodeMessage(read=read))


def attack():
    """For each reader and node, 20 connections, of which 12 at any time owe a receipt."""
    poll, lines, owing = select.epoll(), {}, collections.defaultdict(collections.deque)
    for name, token, where in targets * 20:
        line = Raw(where.node, token, name, NodeMessage)
        line.where, line.key, lines[line.socket.fileno()] = where, key_of("p-0", name), line
        line.token = token
        poll.register(line.socket, select.EPOLLIN)
        ask(line)
    while True:
        for fd, _ in poll.poll():
            line = lines[fd]
            if line.get().read_answer.status != 1:  # Not OK
                ask(line)
                continue
            line.receive_exactly(SIZE)
            (queue := owing[line.where.node, line.token]).append(line)
            if len(queue) > 12:
                ask(queue.popleft(), NodeMessage(receipt={}))


def busy(name):
    """An ordinary client, which restores in a loop."""
    client, its = tenant(pool, "busy", timeout=5), [f"{name}-{i}" for i in range(4)]
    client.publish(its, [payload(key, 4 * MIB) for key in its])
    while True:
        time_restores(client, its, 4 * MIB)


for i in range(6):
    threading.Thread(target=busy, args=[i], daemon=True).start()
time.sleep(2)
normal = time_restores(victim, keys, 4 * MIB, count=8, limit_s=8)
(attacker := multiprocessing.get_context("fork").Process(target=attack)).start()
time.sleep(1)
attacked = time_restores(victim, keys, 4 * MIB, count=8, limit_s=8)
assert attacker.is_alive(), "the attacker gave up; if the nodes now hang up on it, make it connect again"
print("problems:", pool.status()["problems"])
verdict(*judge_restores(normal, attacked))
