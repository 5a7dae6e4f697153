"""A node that is restarted with one more drive, and twice the --ssd as docs/ssd.md says, erases much of its first drive.

LimitsFor divides the number of replicas that SSDs may list by the number of drives, so a new, empty drive halves the
limit of the full one. SsdStore::Opened erases the rows beyond it. A full 2 TB drive of the brief's node lists 1.85
million, and the limit for each of two is 1.56 million. Here the node is small, and so are the objects.
Passes if every object is still there. With `control`, --ssd is doubled and no drive is added.
"""

import json
import subprocess
import sys
import tempfile
import time

import kvtarn
from harness import payload, run, start, wait_until
from verdict import verdict

META, COUNT = "127.0.0.1:7001", 90_000
folder, quiet = tempfile.mkdtemp(), dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def run_status():
    return json.loads(run("status", "--json", f"--address={META}", code=None).stdout or "{}")


def healthy():
    status = run_status()
    return not status.get("problems", 1) and all(node["up"] for node in status["nodes"])


def start_node(ssd, *drives):
    flags = [f"--ssd={ssd}", "--ssd-writes-per-day=0", *(f"--dir={folder}/{drive}" for drive in drives)]
    node = start("node", "--name=n", f"--address={META}", "--memory=16MiB", "--threads=1", *flags, **quiet)
    wait_until(healthy, "a healthy pool")
    return node


def listed(keys):
    batches = [keys[at : at + 1000] for at in range(0, len(keys), 1000)]
    return [
        key
        for some in batches
        for key, found in zip(some, client.start_lookup(some).result().found, strict=True)
        if found
    ]


subprocess.Popen(["etcd", f"--data-dir={folder}/etcd"], **quiet)
start("meta", "--name=m", f"--listen={META}", "--etcd=http://127.0.0.1:2379", "--replicas=1", **quiet)
node = start_node("512MiB", "a")
client = kvtarn.Client(META, timeout=30, threads=1)
keys = [f"k{i}" for i in range(COUNT)]
for at in range(0, COUNT, 200):
    client.publish(keys[at : at + 200], [payload(key, 4000) for key in keys[at : at + 200]])
time.sleep(2)
held = listed(keys)
assert len(held) > 70_000, len(held)
node.terminate()
node.wait()
node = start_node("1GiB", "a") if "control" in sys.argv else start_node("1GiB", "a", "b")
time.sleep(2)
kept = len(listed(held))
verdict(kept < len(held), f"the restart kept {kept} of {len(held)} objects; status is healthy: {healthy()}")
