"""A node that dies early in its drain is taken for empty by every metadata server that starts afterwards.

So a Remove is confirmed without etcd although that node missed it, and after a power cut the object is back.
With `control` the node is not being drained; with `same` no metadata server restarts. Both refuse the Removes.
With `ssd` no node dies and no server restarts: n0's drive does not open, n0 is drained, and the drive is mended later.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import kvtarn
from harness import KIB, run, save, start, wait_until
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
            sizes = ["--memory=4MiB", "--ssd=64MiB", "--ssd-writes-per-day=0"]
            running[name] = start("node", f"--name={name}", *where, *sizes, **QUIET)


def kill(*names):
    for name in names:
        running[name].kill()
        running.pop(name).wait()


def status():
    answer = run("status", "--json", f"--address={ADDRESS}", code=None).stdout
    return json.loads(answer or '{"ready": false}')


def whole():
    s = status()
    if not s["ready"] or any(node["unattached_shards"] for node in s["nodes"]):
        return False
    return {each["name"] for each in s["nodes"] + s["meta"] if each["up"]} == set(running) - {"etcd"}


begin("etcd", *METAS, *NODES)
wait_until(whole, "the pool")
# Three copies have nowhere to go, so that the drain lasts as one of a real node does.
client = kvtarn.Client(ADDRESS, timeout=20, replicas=2 if "ssd" in sys.argv else 3)
objects = save(client, "key", 60, 128 * KIB)
save(client, "filler", 100, 128 * KIB)  # The others go to SSD.

if "ssd" in sys.argv:
    held = next(node["replicas"] for node in status()["nodes"] if node["name"] == "n0")
    kill("n0")
    os.rename(f"{folder}/n0", f"{folder}/out")
    open(f"{folder}/n0", "w").close()
    begin("n0")
    wait_until(lambda: whole() and not status()["under_replicated"], "the repair", timeout=120)
    assert any(node["ssd_failed"] for node in status()["nodes"])
    if "control" not in sys.argv:
        run("drain", "n0", f"--address={ADDRESS}")
else:
    if "control" not in sys.argv:
        drain = start("drain", "n0", f"--address={ADDRESS}", **QUIET)
        wait_until(lambda: any(node["draining"] for node in status()["nodes"]), "the drain")
        time.sleep(1)
        drain.kill()
    held = next(node["replicas"] for node in status()["nodes"] if node["name"] == "n0")
    assert held > 20, held
    kill("n0")
    time.sleep(16)  # It is given up.

    if "same" not in sys.argv:  # An ordinary restart, with the gate's leave.
        run("status", "--may-restart=m0", "--wait=60s", f"--address={ADDRESS}")
        running["m0"].terminate()
        running["m0"].wait()
        begin("m0")
        wait_until(lambda: whole() and all(meta["leads"] for meta in status()["meta"]), "m0's return")
time.sleep(5)

kill("etcd")
with ThreadPoolExecutor(20) as threads:
    answers = threads.map(lambda key: client.remove(key, timeout=5), objects)
    removed = [key for key, confirmed in zip(objects, answers, strict=True) if confirmed]

kill(*running)  # The power fails. No disk loses anything.
if "ssd" in sys.argv:
    os.remove(f"{folder}/n0")
    os.rename(f"{folder}/out", f"{folder}/n0")
begin("etcd")
run("recover", "--etcd=http://127.0.0.1:2379")
begin(*METAS, *NODES)
wait_until(lambda: status()["ready"] and sum(node["up"] for node in status()["nodes"]) == 3, "the pool", 120)
run("release", f"--address={ADDRESS}")
time.sleep(3)
back = [key for key in removed if client.get(key) == objects[key]]
verdict(
    bool(back), f"n0 had {held} replicas; {len(removed)} Removes were confirmed, and {len(back)} came back"
)
