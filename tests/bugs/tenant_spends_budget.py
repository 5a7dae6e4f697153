"""A tenant within its quota spends the whole of an SSD's write budget, and another's objects are then evicted
as they leave memory, although the SSD is nearly empty.

The budget is the default, whose bucket holds 32 MiB here. The tenant reads what it writes, so that all of it
is admitted. Passes if the victim keeps its objects. With the argument `control`, the tenant writes only what
pushes them out of memory, and nothing before.
"""

import sys

from harness import MIB, wait_until
from lib import TOKEN, new_pool, quota, tenant
from verdict import verdict

pool = new_pool(nodes=1, memory="32MiB", ssd="512MiB", node_flag=["--ssd-writes-per-day=3"], token=TOKEN)
pool.run("quota", "evil/*", "256MiB")
evil, victim = (tenant(pool, name, replicas=1) for name in ("evil", "chat"))


def write_and_read(client, prefix, count):
    keys = [f"{prefix}{i}" for i in range(count)]
    for key in keys:
        wait_until(
            lambda key=key: client.put(key, bytes(MIB)).value in ("stored", "exists"), f"{key} to be stored"
        )
        client.get(key)
    return keys


if "control" not in sys.argv:
    write_and_read(evil, "spend", 96)
keys = write_and_read(victim, "k", 12)
write_and_read(evil, "push", 48)

lost = sum(victim.get(key) is None for key in keys)
print("the quota shows:", quota(pool))
used = pool.total("ssd_used_bytes") / (512 * MIB)
verdict(lost, f"{lost} of the victim's {len(keys)} objects are gone, and the SSD is {used:.0%} full")
