"""One node is down, and one caller restores several chunks into the same buffer. The pool then drops them for
everybody.

Passes if a correct reader still finds every object.
"""

import contextlib
import time

from harness import MIB, missing, save
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=6, memory="256MiB")
client = pool.client(timeout=3)
objects = save(client, "v", 40, 4 * MIB)
pool.kill(pool.names("node")[0])
time.sleep(2)
assert not missing(client, objects), "one node's death should cost nothing"
with contextlib.suppress(ValueError):  # Refusing the call is a fair answer.
    result = pool.client(timeout=3).restore(
        list(objects), [bytearray(4 * MIB)] * len(objects), past_gaps=True
    )
    print("the restore into one buffer:", result.count, result.stopped_by)
time.sleep(18)  # Time for repair.
lost = len(missing(client, objects))
verdict(lost, f"a correct reader misses {lost} of {len(objects)} objects")
