"""Two honest tenants that overload a link with Puts have a third tenant's small Puts refused.

If Puts get no share of the link, a newcomer waits behind every Put that came before it, until its patience
ends. Nobody lies. Passes if all of the third's Puts are stored. With `control` the two offer little.
"""

import collections
import itertools
import sys
import time

from harness import MIB, payload, repeatedly
from lib import TOKEN, new_pool, tenant
from verdict import verdict

pool = new_pool(nodes=1, replicas=1, node_flag=["--max-rate=50MB"], memory="1GiB", token=TOKEN)
light, *heavy = (tenant(pool, name, timeout=5, replicas=1) for name in ("chat", "batch", "index"))
numbers, large, ends = itertools.count(), payload("x", 16 * MIB), collections.Counter()
steps = [lambda client=client: client.put(f"k{next(numbers)}", large) for client in heavy]
with repeatedly(*steps * (1 if "control" in sys.argv else 32)):
    time.sleep(2)
    for i in range(8):
        ends[light.put(f"small{i}", payload("y", MIB)).value] += 1
verdict(set(ends) != {"stored"}, f"the third tenant's Puts of 1 MiB ended as {dict(ends)}")
