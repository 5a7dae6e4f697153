"""A publish of 16,384 small objects swamps its own link with claims, and is not stored.

It claims every key at once, and repeats and renews each claim four times a second or more. Once a round of
those takes longer than a claim's term, the claims lapse and are made again. Only the client's link is slow.
Passes if all are stored within 30 s. With `control`, they go in calls of 1,024, in the same 30 s.
"""

import collections
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness import Pool
from verdict import verdict

LINK = """ip link set lo mtu 9000
tc qdisc add dev lo root handle 1: htb default 1
tc class add dev lo parent 1: classid 1:1 htb rate 100gbit quantum 65536
tc class add dev lo parent 1: classid 1:2 htb rate 10mbit burst 128k quantum 65536
tc class add dev lo parent 1: classid 1:3 htb rate 10mbit burst 128k quantum 65536"""
RULES = """table ip t {
chain c {
type filter hook output priority 0
meta skgid 1234 ct mark set 1
ct mark 1 ct direction original meta priority set 1:2
ct mark 1 ct direction reply meta priority set 1:3
}
}
"""
pool = Pool(Path(tempfile.mkdtemp()), nodes=6, memory="512MiB")
pool.up()
subprocess.run(["sh", "-ec", LINK], check=True)
subprocess.run(["nft", "-f", "-"], input=RULES, text=True, check=True)
os.setegid(1234)
client, keys = pool.client(timeout=30), [f"k{i}" for i in range(16384)]
step = 1024 if "control" in sys.argv else len(keys)
began, ends = time.monotonic(), collections.Counter()
for at in range(0, len(keys), step):
    ends.update(result.name for result in client.publish(keys[at : at + step], [bytes(32)] * step))
took = time.monotonic() - began
os.setegid(0)
lapsed = sum(server["counters"]["claims_lapsed"] for server in pool.status()["meta"])
verdict(set(ends) != {"STORED"} or took > 30.5, f"{dict(ends)} in {took:.0f} s; {lapsed} claims lapsed")
