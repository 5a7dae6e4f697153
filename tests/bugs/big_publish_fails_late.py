"""With the metadata servers refusing connections, a publish of over 1,024 keys takes twice the promised 1.2 s.

Passes if it ends within 2.35 s, which is short of twice that. With `control` it has 1,024 keys.
"""

import sys
import time

from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=2)
client, count = pool.client(timeout=30), 1024 if "control" in sys.argv else 2048
client.put("first", b"x")
pool.kill(*pool.names("meta"))
began = time.monotonic()
client.publish([f"k{i}" for i in range(count)], [b"x"] * count)
took = time.monotonic() - began
verdict(took > 2.35, f"it ended after {took:.2f} s")
