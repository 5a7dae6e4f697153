"""Four read-only tokens that lie about their due times, and pull 2 MiB at a time, stop another tenant's
restores, because the node shares out reads and not bytes.

Passes if the victim's restores are whole. With `control` they pull 128 KiB at a time. With `two` there
are two such tokens, and the victim restores 16 MiB, which a sixth of the link carries in two seconds.

With `small` each token reads 127 KiB at a time on 48 connections, in case small reads are exempt.
"""

import sys
import time

from greedy import FORK, HOUR_US, flood, start, targets_of
from harness import MIB, payload, save, turn_near_copies_off
from lib import TOKEN, new_pool, tenant, time_restores
from verdict import verdict

turn_near_copies_off("its repeated reads must cross the nodes' links")

SIZE = 128 * 1024 if "control" in sys.argv else 2 * MIB
CONNECTIONS = 8
if "small" in sys.argv:
    SIZE, CONNECTIONS = 127 * 1024, 48
LIARS, CHUNK = (2, 8 * MIB) if "two" in sys.argv else (4, 2 * MIB)
pool = new_pool(nodes=1, replicas=1, node_flag=["--max-rate=50MB"], memory="256MiB", token=TOKEN)
victim, keys = tenant(pool, "chat", timeout=5), ["c0", "c1"]
victim.publish(keys, [payload(key, CHUNK) for key in keys])
targets = []
for name in [f"liar{n}/prompt" for n in range(LIARS)]:
    token = pool.token(f"--read={name}")
    save(pool.client(namespace=name), "p", 1, SIZE)
    targets += targets_of(pool, name, token)
overdue_us, moved = FORK.Value("q", HOUR_US), FORK.Value("q", 0)

normal = time_restores(victim, keys, CHUNK, count=3)
attackers = [start(flood, [target], SIZE, overdue_us, moved) for target in targets * CONNECTIONS]
time.sleep(1)
before, began = moved.value, time.monotonic()
attacked = time_restores(victim, keys, CHUNK, count=5, limit_s=11)
rate = (moved.value - before) / (time.monotonic() - began) / 1e6
alive = sum(attacker.is_alive() for attacker in attackers)
verdict(set(attacked[1]) != {"whole"}, f"{normal} became {attacked}; {alive} readers moved {rate:.0f} MB/s")
