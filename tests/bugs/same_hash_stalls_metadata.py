"""A tenant within its quota stalls the metadata servers, by storing one key's digest in each of its 4,096
namespaces.

The index hashes a key without its namespace, so those records lie in one bucket. A few frames of lookups that
miss there keep a server from its heartbeats, and it is failed over. Then the same happens to its heir.
Passes if no shard fails over, and another tenant reads all its objects meanwhile. Refusing the tenant will
do.
"""

import contextlib
import sys
import tempfile
import time
from pathlib import Path

from harness import MIB, Pool, save, scrape
from harness.wire import namespace_id
from lib import TOKEN, Key, Message, Raw, framed, quota, tenant
from raw_writer import put
from verdict import verdict

COUNT, SECONDS = 4096, 15
CONTROL = "control" in sys.argv  # The same, but for digests that differ.


def key(namespace):
    return Key(name_space=namespace_id(namespace), high=0, low=namespace_id(namespace) if CONTROL else 0)


def failovers():
    return sum(scrape(meta.http, TOKEN)["kvtarn_meta_failovers_total"] for meta in pool.servers("meta"))


pool = Pool(Path(tempfile.mkdtemp()), meta=3, nodes=3, token=TOKEN)
pool.up()
pool.run("quota", "evil/*", "1GiB")
token, victim = pool.token("--write=evil/*"), tenant(pool, "chat", timeout=2)
objects = save(victim, "v", 64, MIB // 4)
with Raw(pool.servers("meta")[0].listen, token, "evil/0") as line:
    line.put(Message(map_request={}))
    leader = line.get().map.shards[0].leader
with contextlib.suppress(ConnectionError):  # Hanging up on the tenant is a fair answer.
    for i in range(COUNT):
        with Raw(leader, token, f"evil/{i}") as line:
            put(line, token, f"evil/{i}", key(f"evil/{i}"), b"x")
print("the quota shows:", quota(pool))

before, reader = failovers(), pool.token("--read=evil/*")
items = [dict(key=Key(name_space=namespace_id("evil/none")))] * 20_000
flood = framed(Message(lookups=items), Message(complaints=items))
began, failed, reads, longest, lines = time.monotonic(), 0, 0, 0, []
while (now := time.monotonic()) < began + SECONDS:
    if len(lines) < 3 * 2 * (now - began):  # Twice a second, to each server.
        for meta in pool.servers("meta"):
            with contextlib.suppress(OSError):
                lines.append(Raw(meta.listen, reader, "evil/none"))
                lines[-1].send_bytes(flood)
    name = list(objects)[reads % len(objects)]
    reads, asked = reads + 1, time.monotonic()
    failed += victim.get(name) != objects[name]
    longest = max(longest, time.monotonic() - asked)
time.sleep(2)
moved = failovers() - before
verdict(
    failed or moved,
    f"{moved:.0f} shards failed over in {SECONDS} s; {failed} of the victim's {reads} reads failed, the longest in {longest:.2f} s",
)
