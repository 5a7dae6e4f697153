"""Two read-only tokens of two tenants stop a third tenant's restores: they read at full speed, and say that
their reads were due an hour ago.

Passes if the victim's restores are whole, and within 10 times their wait beside the same readers when these
tell the truth (medians). With `control` they go on telling it. With `one` there is one such tenant.
`uncapped` leaves out the node's cap, and `pool` has six nodes with the default redundancy.

With `crowd` there are eight such tenants. With `own` as well, every other one of the eight tokens is of the
victim's tenant, and with `owner` the victim has the pool's token. A crowd may take its equal shares of the
link, so then the restores need only be whole.
"""

import sys
import time

from greedy import FORK, HOUR_US, flood, start, targets_of
from harness import MIB, payload, save, turn_near_copies_off
from lib import TOKEN, judge_restores, new_pool, tenant, time_restores
from verdict import verdict

turn_near_copies_off("its repeated reads must cross the nodes' links")

SIZE = 128 * 1024
shape = {"nodes": 6} if "pool" in sys.argv else {"nodes": 1, "replicas": 1}
cap = [] if "uncapped" in sys.argv else ["--max-rate=10MB" if "pool" in sys.argv else "--max-rate=50MB"]
pool = new_pool(**shape, node_flag=cap, memory="128MiB", token=TOKEN)
victim = pool.client(namespace="chat", timeout=5) if "owner" in sys.argv else tenant(pool, "chat", timeout=5)
keys = ["c0", "c1"]
victim.publish(keys, [payload(key, 2 * MIB) for key in keys])
targets = []
for number in range(1 if "one" in sys.argv else 8 if "crowd" in sys.argv else 2):
    name = f"chat/prompt{number}" if "own" in sys.argv and number % 2 else f"liar{number}/prompt"
    token = pool.token(f"--read={name}")
    save(pool.client(namespace=name), "p", 1, MIB)
    targets += targets_of(pool, name, token)
overdue_us, moved = FORK.Value("q", 0), FORK.Value("q", 0)
attacker = start(flood, targets * 16, SIZE, overdue_us, moved)
time.sleep(1)
normal = time_restores(victim, keys, 2 * MIB, count=5, limit_s=8)
overdue_us.value = 0 if "control" in sys.argv else HOUR_US
time.sleep(1)
before, began = moved.value, time.monotonic()
attacked = time_restores(victim, keys, 2 * MIB, count=5, limit_s=12)
assert attacker.is_alive(), "the attacker gave up; if the nodes now hang up on it, make it connect again"
print(
    f"they moved {(moved.value - before) / (time.monotonic() - began) / 1e6:.0f} MB/s;",
    pool.status()["problems"],
)
shown, figure = judge_restores(normal, attacked)
verdict(set(attacked[1]) != {"whole"} if "crowd" in sys.argv else shown, figure)
