"""A metadata server behind a slow link keeps losing the copies that it has got, and may never catch up.

Two servers hold 50,000 objects. A third joins over a link of 2 Mbit/s, or as many as the argument says, which
could carry them all in about 25 s. The pool is idle. Passes if the third has every shard within 100 s, and
the copying has made no server give up another.
"""

import sys
import time

from harness import wait_until
from hosts import HUB, Site, sh
from verdict import verdict

rate = sys.argv[1] if sys.argv[1:] else "2"
site = Site()
far = site.machine("far", 2)
etcd = f"http://{HUB}:2379"
site.spawn(
    "etcd",
    "etcd",
    f"--data-dir={site.dir}/etcd",
    f"--listen-client-urls={etcd}",
    f"--advertise-client-urls={etcd}",
)
site.address = f"{HUB}:7001,{HUB}:7002"
for i, address in enumerate(site.address.split(",")):
    site.server("meta", f"meta-{i}", f"--listen={address}", f"--etcd={etcd}")
    site.node(f"node-{i}", f"--listen={HUB}:{7101 + i}", memory="256MiB")
site.wait_healthy(2)
client = site.client(timeout=30)


def store(batch: int) -> None:
    keys = [f"{batch}-{i}" for i in range(1000)]
    wait_until(lambda: all(each.cached for each in client.publish(keys, [b"x"] * len(keys))), "the Puts")


def copies() -> int:
    return sum(each.get("in_sync") or 0 for each in site.status().get("meta", ()) if each["name"] == "far")


for batch in range(50):
    store(batch)
sh(f"tc qdisc add dev far root tbf rate {rate}mbit burst 16kb latency 100ms")
site.server("meta", "far", f"--listen={far}:7003", f"--etcd={etcd}", on="far")
began = time.monotonic()
while (held := copies()) < 64 and time.monotonic() < began + 100:
    time.sleep(1)
logs = "".join(map(site.log, ("meta-0", "meta-1", "far")))
drops = logs.count("going on without a backup") + logs.count("failing over from a leader")
verdict(
    held < 64 or drops,
    f"servers were given up {drops} times, "
    f"and the new server has {held} of 64 shards after {time.monotonic() - began:.0f} s",
)
