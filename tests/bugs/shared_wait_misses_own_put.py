"""A restore through shared buffers does not wait for a Put of its own client that has no claim yet.

A call claims about a thousand keys at a time, so while the nodes are paused its last key is unclaimed.
Passes if a shared restore waits for that key, as a plain one does.
"""

import time

from harness import MIB, PATIENCE_S
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=2, memory="64MiB")
client = pool.client(share_with="server", shared_bytes=MIB)
keys = [f"key-{n}" for n in range(1500)]
with pool.paused(*pool.names("node")):
    put = client.start_publish(keys, [b"state"] * len(keys))
    plain, shared = (
        client.start_restore(keys[-1:], [bytearray(5)], wait=PATIENCE_S, shared=way) for way in (False, True)
    )
    time.sleep(0.2)
assert put.result()[-1].cached and plain.result().count == 1
verdict(shared.result().count == 0, f"the shared restore gave {shared.result()}")
