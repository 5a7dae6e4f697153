"""Each Clear leaves four copies of the pool's record in etcd's memory and in its log on disk, and compaction
frees none of them.

A swap carries the record twice, a Clear takes two swaps, and etcd keeps its last 100,000 requests. The record
grows with each namespace that is cleared, so the cost grows with their square, at any pace. operations.md
says "a few megabytes with thousands of namespaces"; the chart asks for 256 MiB of memory and a volume of 4
GiB.
Passes if, after 1,000 namespaces have been cleared and etcd compacted, no member has grown by 100 MiB.
"""

import time
import uuid
from pathlib import Path

import kvtarn
from harness import etcd
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=2)
members = pool.servers("etcd")


def memory_mib(member):
    return int(Path(f"/proc/{member.pid}/status").read_text().partition("RssAnon:")[2].split()[0]) >> 10


def log_mib(member):
    return sum(len(path.read_bytes().rstrip(b"\0")) for path in member.dir.rglob("*.wal")) >> 20


before, cleared, end = [memory_mib(member) for member in members], 0, time.monotonic() + 100
while cleared < 1000 and time.monotonic() < end:
    with kvtarn.Client(pool.address, f"{uuid.uuid4()}/model", threads=1) as client:
        cleared += client.clear()
revision = etcd.call(members[0], "kv/range", key="AA==")["header"]["revision"]
etcd.call(members[0], "kv/compaction", revision=revision, physical=True)
time.sleep(10)
grown = max(memory_mib(member) - earlier for member, earlier in zip(members, before, strict=False))
verdict(
    grown >= 100,
    f"after {cleared} Clears, a member has {grown} MiB more in memory, and a log of {log_mib(members[0])} MiB on disk",
)
