"""Four read-only tokens that lie about their due times, and ask for 2 MiB in each turn, stop another tenant's
restores. The rotation shares out turns, not bytes, and an honest reader's turn is a sixteenth of theirs.

Passes if the victim's restores are whole. With `control` they ask for 128 KiB in each turn. With `two` there
are two such tokens, and the victim restores 16 MiB, which a sixth of the link carries in two seconds.

With `small` each token reads 127 KiB at a time on 48 connections. Such reads need no turn. That is still open.
"""

import multiprocessing
import sys
import time

from harness import MIB, payload, save
from lib import TOKEN, NodeMessage, Raw, key_of, new_pool, tenant, time_restores
from verdict import verdict

SIZE = 128 * 1024 if "control" in sys.argv else 2 * MIB
CONNECTIONS, RECEIPT = 8, [NodeMessage(receipt={})]
if "small" in sys.argv:
    SIZE, CONNECTIONS, RECEIPT = 127 * 1024, 48, []
LIARS, CHUNK = (2, 8 * MIB) if "two" in sys.argv else (4, 2 * MIB)
pool = new_pool(nodes=1, replicas=1, node_flag=["--max-rate=50MB"], memory="256MiB", token=TOKEN)
victim, keys = tenant(pool, "chat", timeout=5), ["c0", "c1"]
victim.publish(keys, [payload(key, CHUNK) for key in keys])
targets = []
for name in [f"liar{n}/prompt" for n in range(LIARS)]:
    token = pool.token(f"--read={name}")
    save(pool.client(namespace=name), "p", 1, SIZE)
    targets += [
        (name, token, at) for at in Raw(pool.address, token, name).locations([key_of("p-0", name)])[0]
    ]
fork = multiprocessing.get_context("fork")
moved = fork.Value("q", 0)


def read_on(name, token, where):
    line = Raw(where.node, token, name, NodeMessage)
    line.socket.settimeout(None)
    due_us = -3600 * 10**6
    read = NodeMessage(read=dict(key=key_of("p-0", name), replica=where.replica, length=SIZE, due_us=due_us))
    line.put(read)
    while True:
        if line.get().read_answer.status != 1:  # Not OK
            line.put(read)
            continue
        left = SIZE
        while left:
            assert (got := len(line.socket.recv(min(left, MIB)))), "the node hung up"
            left -= got
            moved.value += got
        line.put(*RECEIPT, read)


normal = time_restores(victim, keys, CHUNK, count=3)
attackers = [fork.Process(target=read_on, args=target, daemon=True) for target in targets * CONNECTIONS]
for attacker in attackers:
    attacker.start()
time.sleep(1)
before, began = moved.value, time.monotonic()
attacked = time_restores(victim, keys, CHUNK, count=5, limit_s=11)
rate = (moved.value - before) / (time.monotonic() - began) / 1e6
alive = sum(attacker.is_alive() for attacker in attackers)
verdict(set(attacked[1]) != {"whole"}, f"{normal} became {attacked}; {alive} readers moved {rate:.0f} MB/s")
