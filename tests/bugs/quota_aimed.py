"""A tenant that never exceeds its quota of a quarter empties the pool, one node after another.

Its claims avoid every node but one, so all of its quota lands there. That node evicts the victim's pieces,
and with each the whole object. The pool is never more than two thirds full. Passes if the victim loses
nothing.
"""

import contextlib
import time

from harness import MIB, missing, save
from lib import TOKEN, Raw, key_of, new_pool, quota, tenant
from raw_writer import put
from verdict import verdict

EVIL = "evil/model"
pool = new_pool(nodes=6, memory="128MiB", token=TOKEN)
pool.run("quota", "evil/*", "192MiB")
token, victim = pool.token("--write=evil/*"), tenant(pool, "chat")
objects, nodes = save(victim, "v", 60, 4 * MIB), [node.listen for node in pool.servers("node")]


def write(aimed):
    """One small object at a time, at a pace that leaves the quota and the heartbeats time to act."""
    with contextlib.suppress(ConnectionError), Raw(pool.address, token, EVIL) as meta:
        for node in nodes:
            others = [other for other in nodes if other != node and aimed]
            for i in range(36):
                put(meta, token, EVIL, key_of(f"{aimed}{node}-{i}", EVIL), bytes(4 * MIB), avoid_nodes=others)
                time.sleep(0.05)
    print("the quota shows:", quota(pool))


write(aimed=False)
assert not missing(victim, objects), "the same Puts cost the victim nothing if the pool places them"
time.sleep(2)
write(aimed=True)
lost = len(missing(victim, objects))
verdict(lost, f"the victim lost {lost} of {len(objects)} objects")
