"""A tenant takes its objects out of its quota for good, by pushing their namespace's name out of etcd.

A server that inherits objects learns whose they are from etcd, where a tenant's later names displace its
earlier ones. After the next restart of a leader they are nobody's: no quota counts or evicts them, and the
tenant can fill its quota again.
Passes if the nodes then hold no more of the tenant's bytes than twice its quota, after three such restarts.

With the argument `rebuild`, every process is restarted, so that the index is made again from the nodes' memory
images. With `ssd`, they are all killed, and it is made from the SSDs. These pass if the quota then counts
the objects that can have lasted.
"""

import contextlib
import itertools
import json
import signal
import sys
import tempfile
import time
from pathlib import Path

from harness import MIB, Pool
from harness.wire import namespace_id
from lib import TOKEN, Key, Message, Raw, quota
from raw_writer import put
from verdict import verdict

tiers = dict(memory="16MiB", ssd="256MiB") if "ssd" in sys.argv else dict(memory="256MiB")
pool = Pool(Path(tempfile.mkdtemp()), meta=3, nodes=3, token=TOKEN, **tiers)
pool.up()
pool.run("quota", "evil/*", "64MiB")
token = pool.token("--write=evil/*")
names = (name for name in (f"evil/{i:0500}" for i in itertools.count()) if namespace_id(name) % 64 == 0)


def store(leader, count, size):
    name = next(names)
    with contextlib.suppress(ConnectionError), Raw(leader, token, name) as meta:
        for i in range(count):
            put(meta, token, name, Key(name_space=namespace_id(name), low=i), bytes(size))


def store_and_displace():
    with Raw(pool.servers("meta")[0].listen, token, "evil/any") as line:
        line.put(Message(map_request={}))
        leader = line.get().map.shards[0].leader
    store(leader, 15, 4 * MIB)
    time.sleep(1)
    for _ in range(80):  # One key of etcd holds 65 such names.
        store(leader, 1, 1)
    time.sleep(4)
    return leader


if "rebuild" in sys.argv or "ssd" in sys.argv:
    store_and_displace()
    stop = signal.SIGKILL if "ssd" in sys.argv else signal.SIGTERM
    pool.kill(*pool.names("node"), number=stop)
    pool.kill(*pool.names("meta"))
    pool.up()
    held = pool.total("memory_used_bytes") + pool.total("ssd_used_bytes")
    assert held >= 12 * MIB, "some objects should have outlasted the restart"
    for _ in range(30):
        counted = json.loads(pool.run("quota", "--json").stdout)[0]["used_bytes"]
        held = pool.total("memory_used_bytes") + pool.total("ssd_used_bytes")
        if counted >= held:
            break
        time.sleep(1)
    verdict(counted < held, f"the nodes hold {held // MIB} MiB, and the quota counts {counted // MIB}")

for _ in range(3):
    leader = store_and_displace()
    pool.restart(next(meta.name for meta in pool.servers("meta") if meta.listen == leader))
    pool.wait_healthy()
    time.sleep(4)
held = pool.total("memory_used_bytes")
verdict(held > 128 * MIB, f"the nodes hold {held // MIB} MiB, and the quota shows: {quota(pool)}")
