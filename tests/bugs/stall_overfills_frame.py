"""After a stall, a metadata server sends a client all its held answers in one frame, which is too long.

A sole server's rounds wait for etcd, which is paused. One connection meanwhile looks up 300,000 keys. Passes
if no frame of the answers is over 32 MiB, at which a client hangs up and loses them all.
"""

import contextlib
import time

from harness import MIB, wait_until
from harness.wire import Line, Message, framed, key_of
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=6, memory="128MiB")
client, keys = pool.client(), [str(i) for i in range(250)]
wait_until(lambda: all(each.cached for each in client.publish(keys, [bytes(MIB)] * len(keys))), "the Puts")
lookups = [{"tag": 1, "key": key_of(key, "default"), "term_us": 250_000} for key in keys]
flood, lengths = framed(Message(lookups_under_way=True, lookups=lookups)) * 100, []

with Line(pool.address, namespace="default") as line:
    with pool.paused(*pool.names("etcd")):
        for _ in range(12):
            line.send_bytes(flood)
            time.sleep(0.06)
    line.socket.settimeout(3)
    with contextlib.suppress(TimeoutError):
        while True:
            lengths.append(len(line.receive_frame()))
verdict(
    max(lengths) > 32 * MIB, f"the longest frame has {max(lengths) / MIB:.1f} of {sum(lengths) / MIB:.1f} MiB"
)
