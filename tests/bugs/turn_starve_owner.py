"""A token that may only read a namespace still stops every restore of its tenant, by its owner or by any
other reader.

The half of the turns is for a tenant, and the tenant is that of the namespace, not of the token.
Passes if the victim's restores are whole, and within 10 times their normal wait (medians).
With `control` the victim is of another tenant, as in turn_starve.py.
"""

import collections
import multiprocessing
import select
import sys
import time

from harness import KIB, MIB, payload, save
from lib import TOKEN, NodeMessage, Raw, judge_restores, key_of, new_pool, tenant, time_restores
from verdict import verdict

SHARED, SIZE, overdue_s = "shared/prompt", 128 * KIB, 3600
OWNER = "chat" if "control" in sys.argv else "shared"
pool = new_pool(nodes=6, memory="256MiB", token=TOKEN)
victim, keys = tenant(pool, OWNER, timeout=5), [f"c{i}" for i in range(8)]
victim.publish(keys, [payload(key, 4 * MIB) for key in keys])
save(pool.client(namespace=SHARED), "p", 1, MIB)
token, key = pool.token("--read=shared/*"), key_of("p-0", SHARED)
locations = Raw(pool.address, token, SHARED).locations([key])[0]


def ask(line, *receipt):
    read = dict(key=key, replica=line.where.replica, length=SIZE, due_us=-overdue_s * 10**6)
    line.put(*receipt, NodeMessage(read=read))


def attack():
    """On each node, 20 connections, of which 12 at any time owe a receipt."""
    poll, lines, owing = select.epoll(), {}, collections.defaultdict(collections.deque)
    for where in list(locations) * 20:
        line = Raw(where.node, token, SHARED, NodeMessage)
        line.where, lines[line.socket.fileno()] = where, line
        poll.register(line.socket, select.EPOLLIN)
        ask(line)
    while True:
        for fd, _ in poll.poll():
            line = lines[fd]
            if line.get().read_answer.status != 1:  # Not OK
                ask(line)
                continue
            line.receive_exactly(SIZE)
            (queue := owing[line.where.node]).append(line)
            if len(queue) > 12:
                ask(queue.popleft(), NodeMessage(receipt={}))


normal = time_restores(victim, keys, 4 * MIB)
(attacker := multiprocessing.get_context("fork").Process(target=attack)).start()
time.sleep(1)
attacked = time_restores(victim, keys, 4 * MIB)
assert attacker.is_alive(), "the attacker gave up; if the nodes now hang up on it, make it connect again"
print("problems:", pool.status()["problems"])
verdict(*judge_restores(normal, attacked))
