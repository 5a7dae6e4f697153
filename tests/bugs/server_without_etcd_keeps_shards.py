"""A metadata server that is cut off from etcd alone keeps its shards, so a third of all Removes fail.

Everything else reaches everything. Passes if, within 15 s, 30 Removes in a row and a Clear are confirmed, and
no other key is lost. With `two`, two servers lose etcd and each other, which stalls their shards altogether,
though the third server reaches everything. With `control`, nothing is cut. Needs Debian's nftables.
"""

import json
import subprocess
import sys
import tempfile
import time
from typing import Any

import kvtarn
from harness import run, start, wait_until
from verdict import verdict

PORTS = 7001, 7002, 7003
ADDRESS = ",".join(f"127.0.0.1:{port}" for port in PORTS)
quiet: dict[str, Any] = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def is_even() -> bool:
    now = json.loads(run("status", "--json", f"--address={ADDRESS}", code=None).stdout or "{}")
    return now.get("problems") == [] and [server["leads"] >= 21 for server in now["meta"]] == [True] * 3


def cut(*links: tuple[int, int]) -> None:
    """A server's group id is its port."""
    rules = "".join(f"meta skgid {a} tcp dport {b} drop; " for a, b in links)
    table = f"flush ruleset; table ip t {{ chain o {{ type filter hook output priority 0; {rules}}}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)


subprocess.Popen(["etcd", f"--data-dir={tempfile.mkdtemp()}"], **quiet)
for port in PORTS:
    start(
        "meta", f"--name=m{port}", f"--listen=127.0.0.1:{port}", "--etcd=127.0.0.1:2379", group=port, **quiet
    )
    flags = f"--listen=127.0.0.1:{port + 100}", f"--address={ADDRESS}", "--memory=32MiB"
    start("node", f"--name=n{port}", *flags, **quiet)
wait_until(is_even, "a healthy pool")
client, other = (kvtarn.Client(ADDRESS, name, timeout=2) for name in ("chat/model", "batch/job"))
keys = [str(i) for i in range(200)]
wait_until(lambda: all(each.cached for each in client.publish(keys, [b"x"] * len(keys))), "the Puts")

if "two" in sys.argv:
    cut((7001, 2379), (7002, 2379), (7001, 7002), (7002, 7001))
elif "control" not in sys.argv:
    cut((7001, 2379))
began = time.monotonic()
while not (all(client.remove(key) for key in keys[170:]) and other.clear()):
    if time.monotonic() > began + 15:
        verdict(True, "Removes or Clears still fail 15 s after the cut")
took = time.monotonic() - began
cut()
wait_until(is_even, "the shards to be dealt out again")
assert client.start_lookup(keys, timeout=30).result().found == [True] * 170 + [False] * 30
verdict(False, f"every call was confirmed {took:.1f} s after the cut")
