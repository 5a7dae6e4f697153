"""A rebuild's grace period runs out while its leader is paused. The leader then calls saved objects missing,
and lets Puts replace them.

No node fails, and every one is still to give its inventory. Here the pause outlasts the whole 12 s. In a
large pool, whose rebuild is prolonged by 3 s at a time, a pause of 3 s does the same.
Passes if no saved key is a "miss" ("unavailable" is fair), and no second Put of one is told "stored". With
the argument `control`, the pause ends within the grace period.
"""

import collections
import signal
import subprocess
import sys
import time

from harness import start
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=16)
client = pool.client()
keys = [f"k{i}" for i in range(200_000)]
for at in range(0, len(keys), 1000):
    assert {result.value for result in client.publish(keys[at : at + 1000], [b"saved"] * 1000)} == {"stored"}

old = pool.servers("meta")[0]
pool.kill(old.name)
etcd = ",".join(member.listen for member in pool.servers("etcd"))
meta = start(
    "meta", f"--name={old.name}", f"--listen={old.listen}", f"--etcd={etcd}", stdout=subprocess.DEVNULL
)
assert any("rebuilding it from the nodes" in line for line in meta.stderr)
meta.send_signal(signal.SIGSTOP)
time.sleep(3 if "control" in sys.argv else 12.5)
meta.send_signal(signal.SIGCONT)

ends, at, end = collections.Counter(), 0, time.monotonic() + 4
while time.monotonic() < end and at < len(keys):
    ends[str(client.start_lookup(keys[at : at + 1]).result().stopped_by)] += 1
    ends.update(result.value for result in client.publish(keys[at : at + 16], [b"other"] * 16))
    at += 16
time.sleep(12)
replaced = sum(client.get(key) != b"saved" for key in keys[: min(at, 5000)])
print(dict(ends))
verdict(
    ends["miss"] or ends["stored"],
    f"{ends['miss']} lookups of saved keys missed, {ends['stored']} second Puts were stored, and {replaced} saved objects are gone",
)
