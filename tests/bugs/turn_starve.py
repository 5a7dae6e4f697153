"""A read-only token stops another tenant's restores: its reads say that they were due an hour ago, and it
sits on its turns.

Passes if the victim's restores are whole, and within 10 times their normal wait (medians).
With `0` it only sits on its turns. With `two` it has two tokens of one tenant, and with `tenants` of two.
With `tokens` the two are of the victim's own tenant. `crowd` adds ten more, of that tenant or of others.
"""

import collections
import contextlib
import multiprocessing
import select
import sys
import time

from harness import KIB, MIB, payload, save
from lib import TOKEN, NodeMessage, Raw, judge_restores, key_of, new_pool, tenant, time_restores
from verdict import verdict

SHARED, SIZE, overdue_s = "shared/prompt", 128 * KIB, 0 if "0" in sys.argv else 3600
pool = new_pool(nodes=6, memory="256MiB", token=TOKEN)
victim, keys = (
    tenant(pool, "shared" if "tokens" in sys.argv else "chat", timeout=5),
    [f"c{i}" for i in range(8)],
)
victim.publish(keys, [payload(key, 4 * MIB) for key in keys])
readers = [(SHARED, pool.token("--read=shared/*"))]  # Each has a namespace and a token.
if "two" in sys.argv:
    readers.append((SHARED, pool.token("--write=shared/*")))
if "tokens" in sys.argv:
    readers.append(("shared/other", pool.token("--read=shared/other")))
if "crowd" in sys.argv:
    names = [f"shared/more{i}" if "tokens" in sys.argv else f"more{i}/prompt" for i in range(10)]
    readers += [(name, pool.token(f"--read={name}")) for name in names]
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

    def connect(name, token, where):
        line = Raw(where.node, token, name, NodeMessage)
        line.where, line.key, lines[line.socket.fileno()] = where, key_of("p-0", name), line
        line.name, line.token = name, token
        poll.register(line.socket, select.EPOLLIN)
        ask(line)

    def serve(line, queue):
        if line.get().read_answer.status != 1:  # Not OK
            return ask(line)
        line.receive_exactly(SIZE)
        queue.append(line)
        if len(queue) > 12:
            with contextlib.suppress(OSError):  # The next poll finds that connection closed.
                ask(queue.popleft(), NodeMessage(receipt={}))

    for target in targets * 20:
        connect(*target)
    connected.set()
    while True:
        for fd, _ in poll.poll():
            line = lines[fd]
            try:
                serve(line, owing[line.where.node, line.token])
            except (
                OSError,
                EOFError,
            ):  # On a busy machine it owes a receipt for so long that a node hangs up.
                line.socket.close()
                connect(line.name, line.token, line.where)


normal = time_restores(victim, keys, 4 * MIB)
connected = multiprocessing.get_context("fork").Event()
(attacker := multiprocessing.get_context("fork").Process(target=attack)).start()
assert connected.wait(60)
time.sleep(1)
attacked = time_restores(victim, keys, 4 * MIB)
assert attacker.is_alive(), "the attacker gave up"
print("problems:", pool.status()["problems"])
verdict(*judge_restores(normal, attacked))
