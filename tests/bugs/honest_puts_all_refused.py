"""Honest tenants that together offer a link more than it carries within their timeout have every Put refused.

Each of 24 tenants puts 16 MiB once. The link carries fifteen of those within the timeout of 5 s. But a Put
that gets one turn because its token is owed bytes counts as begun, so all share the link, and none ends.
Passes if at least three are stored in each of two bursts. With `control` all use the pool's own token.
"""

import collections
import sys
from concurrent.futures import ThreadPoolExecutor

from harness import MIB, payload
from lib import TOKEN, new_pool, tenant
from verdict import verdict

TENANTS, DATA = 24, payload("x", 16 * MIB)
pool = new_pool(nodes=1, replicas=1, node_flag=["--max-rate=50MB"], memory="1GiB", token=TOKEN)
if "control" in sys.argv:
    clients = [pool.client(namespace=f"t{i}/model", timeout=5, replicas=1) for i in range(TENANTS)]
else:
    clients = [tenant(pool, f"t{i}", timeout=5, replicas=1) for i in range(TENANTS)]
assert clients[0].put("alone", DATA).value == "stored"


def burst(key):
    with ThreadPoolExecutor(TENANTS) as threads:
        return collections.Counter(threads.map(lambda client: client.put(key, DATA).value, clients))


ends = [burst("first"), burst("second")]
verdict(any(each["stored"] < 3 for each in ends), f"the bursts ended as {[dict(each) for each in ends]}")
