"""If one metadata server loses etcd some seconds before the others do, its shards stop for the whole outage.

Its backups resign to take over 3 s after it has noticed, in the belief that they still have etcd. Their swaps
get no answer, so they stay resigned. All three servers run, and reach each other, the nodes and the client.
Passes if every key can be looked up 15 s into the outage. With `control`, all lose etcd at the same moment.
Needs Debian's nftables.
"""

import json
import subprocess
import sys
import tempfile
import time
from datetime import datetime
from pathlib import Path
from typing import Any

import kvtarn
from harness import run, start, wait_until
from verdict import verdict

PORTS = 7001, 7002, 7003
ADDRESS = ",".join(f"127.0.0.1:{port}" for port in PORTS)
quiet: dict[str, Any] = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
log = Path(tempfile.mkdtemp()) / "log"


def status() -> dict:
    return json.loads(run("status", "--json", f"--address={ADDRESS}", code=None).stdout or "{}")


def is_even() -> bool:
    now = status()
    return now.get("problems") == [] and [server["leads"] >= 21 for server in now["meta"]] == [True] * 3


etcd = subprocess.Popen(["etcd", f"--data-dir={tempfile.mkdtemp()}"], **quiet)
for port in PORTS:  # A server's group id is its port.
    flags = f"--name=m{port}", f"--listen=127.0.0.1:{port}", "--etcd=127.0.0.1:2379"
    start("meta", *flags, group=port, stderr=log.open("a"))
    flags = f"--listen=127.0.0.1:{port + 100}", f"--address={ADDRESS}", "--memory=32MiB"
    start("node", f"--name=n{port}", *flags, **quiet)
wait_until(is_even, "a healthy pool")
client = kvtarn.Client(ADDRESS, "chat/model")
keys = [str(i) for i in range(300)]
wait_until(lambda: all(each.cached for each in client.publish(keys, [b"x"] * len(keys))), "the Puts")

log.write_text("")
if "control" not in sys.argv:
    rule = "meta skgid 7001 tcp dport 2379 drop"
    table = f"table ip t {{ chain o {{ type filter hook output priority 0; {rule}; }}; }}"
    subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
    wait_until(lambda: "etcd does not answer" in log.read_text(), "the first server to notice")
    line = next(line for line in log.read_text().splitlines() if "etcd does not answer" in line)
    time.sleep(datetime.fromisoformat(line.split()[0].removeprefix("time=")).timestamp() + 2.95 - time.time())
etcd.kill()
time.sleep(15)

result = client.start_lookup(keys).result()
puts = client.publish([f"new-{key}" for key in keys], [b"x"] * len(keys))
print(log.read_text(), status()["problems"])
failing, refused = result.found.count(False), sum(not each.cached for each in puts)
verdict(failing, f"{failing} of 300 saved keys fail ({result.stopped_by}), and {refused} of 300 Puts")
