"""A tenant that never exceeds its quota of a quarter empties the pool, one node after another.

Its claims avoid every node but one, so all of its quota lands there. That node evicts the victim's pieces,
and with each the whole object. The pool is never more than two thirds full. Passes if the victim loses
nothing.

With the argument `full`, the victim has filled most nodes past seven eighths, where the pool stops steering Puts,
and the quota is a thirty-second of the pool. That passes if the victim loses no more than the quota's size.
"""

import contextlib
import sys
import time

from harness import MIB, missing, save
from lib import TOKEN, Raw, key_of, new_pool, quota, tenant
from raw_writer import put
from verdict import verdict

EVIL, FULL = "evil/model", "full" in sys.argv
SIZE = MIB if FULL else 4 * MIB
pool = new_pool(nodes=6, memory="128MiB", token=TOKEN)
pool.run("quota", "evil/*", "24MiB" if FULL else "192MiB")
token, victim = pool.token("--write=evil/*"), tenant(pool, "chat")
objects, nodes = save(victim, "v", 60, 4 * MIB), [node.listen for node in pool.servers("node")]
while FULL and pool.total("memory_used_bytes") < 0.9 * 6 * 128 * MIB:
    objects |= save(victim, f"more-{len(objects)}", 2, 4 * MIB)
    time.sleep(0.1)


def write(aimed):
    """One small object at a time, at a pace that leaves the quota and the heartbeats time to act."""
    with contextlib.suppress(ConnectionError), Raw(pool.address, token, EVIL) as meta:
        for node in nodes:
            others = [other for other in nodes if other != node and aimed]
            for i in range(36):
                put(meta, token, EVIL, key_of(f"{aimed}{node}-{i}", EVIL), bytes(SIZE), avoid_nodes=others)
                time.sleep(0.05)
    print("the quota shows:", quota(pool))


write(aimed=False)
if FULL:
    for key in missing(victim, objects):
        del objects[key]
assert not missing(victim, objects), "the same Puts cost the victim nothing if the pool places them"
time.sleep(2)
write(aimed=True)
lost = len(missing(victim, objects))
verdict(lost * 4 > (24 if FULL else 0), f"the victim lost {lost} of {len(objects)} objects")
