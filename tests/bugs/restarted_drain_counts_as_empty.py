"""A node that restarts in mid-drain, and dies again before it has read its SSD, is taken for empty.

Its first heartbeats count no replicas, and the metadata servers resume its drain from them. So Removes are
confirmed without etcd although that node missed them, and after a power cut the objects are back.
The node here has 30,000 replicas, which take it a moment to read; one of 2 TB takes 5 s or more.
With `control` the node dies only after it has read its SSD, and the Removes are refused.
"""

import json
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import kvtarn
from harness import KIB, payload, run, start, wait_until
from verdict import verdict

METAS = {f"m{i}": f"127.0.0.1:{7001 + i}" for i in range(3)}
ADDRESS = ",".join(METAS.values())
NODES = ["n0", "n1", "n2"]
QUIET = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
folder, running = tempfile.mkdtemp(), {}


def begin(*names):
    for name in names:
        if name == "etcd":
            running[name] = subprocess.Popen(["etcd", f"--data-dir={folder}/etcd"], **QUIET)
        elif name in METAS:
            where = [f"--listen={METAS[name]}", "--etcd=http://127.0.0.1:2379"]
            running[name] = start("meta", f"--name={name}", *where, "--shards=6", **QUIET)
        else:
            where = [f"--listen=127.0.0.1:710{name[1]}", f"--address={ADDRESS}", f"--dir={folder}/{name}"]
            sizes = ["--memory=16MiB", "--ssd=512MiB", "--ssd-writes-per-day=0"]
            running[name] = start("node", f"--name={name}", *where, *sizes, **QUIET)


def kill(*names):
    for name in names:
        running[name].kill()
        running.pop(name).wait()


def status():
    answer = run("status", "--json", f"--address={ADDRESS}", code=None).stdout
    return json.loads(answer or '{"ready": false}')


def n0():
    return next(node for node in status()["nodes"] if node["name"] == "n0")


def whole():
    s = status()
    return s["ready"] and sum(node["up"] and not node["unattached_shards"] for node in s["nodes"]) == 3


begin("etcd", *METAS, *NODES)
wait_until(whole, "the pool")
# Three copies have nowhere to go, so that the drain lasts as one of a real node does.
client = kvtarn.Client(ADDRESS, timeout=20, replicas=3)
keys = [f"k{i}" for i in range(30_000)]
for at in range(0, len(keys), 250):
    some = keys[at : at + 250]
    assert {r.value for r in client.publish(some, [payload(key, 4 * KIB) for key in some])} == {"stored"}
drain = start("drain", "n0", f"--address={ADDRESS}", **QUIET)
wait_until(lambda: n0()["draining"], "the drain")
time.sleep(1)
drain.kill()

for _ in range(5):
    kill("n0")
    wait_until(lambda: not n0()["up"], "n0's death")
    begin("n0")
    while not n0()["up"]:
        pass
    if "control" in sys.argv:
        wait_until(whole, "n0's return")
        time.sleep(1)
    running["n0"].kill()
    if "control" in sys.argv or n0()["replicas"] == 0:
        break
time.sleep(3)
counted = n0()["replicas"]

kill("etcd")
with ThreadPoolExecutor(20) as threads:
    answers = threads.map(lambda key: client.remove(key, timeout=5), keys[:40])
    removed = [key for key, confirmed in zip(keys, answers, strict=False) if confirmed]

kill(*running)  # The power fails. No disk loses anything.
begin("etcd")
run("recover", "--etcd=http://127.0.0.1:2379")
begin(*METAS, *NODES)
wait_until(whole, "the pool", 120)
run("release", f"--address={ADDRESS}")
time.sleep(3)
back = [key for key in removed if client.get(key) == payload(key, 4 * KIB)]
verdict(
    back, f"n0 last counted {counted} replicas; {len(removed)} Removes were confirmed, {len(back)} came back"
)
