"""Recovering etcd from an older disk brings back a smaller quota, which evicts as soon as the rebuild ends.

docs/operations.md says that no chunk is lost by a recovery, and to repeat any recent change of a quota. That needs running metadata
servers, and they enforce the old limit 12 s after they start. Here the operator repeats it 2 s after the pool is healthy.
Passes if every object is there. With `control`, the older disk has the larger quota too.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time

import kvtarn
from harness import KIB, missing, run, save, start, wait_until
from harness.holds import release_hold
from verdict import verdict

ETCD = "--etcd=http://127.0.0.1:2379"
METAS = {f"m{i}": f"127.0.0.1:{7001 + i}" for i in range(3)}
ADDRESS = ",".join(METAS.values())
quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
folder = tempfile.mkdtemp()


def start_etcd():
    return subprocess.Popen(["etcd", f"--data-dir={folder}/etcd"], **quiet)


def start_metas():
    return [start("meta", f"--name={name}", f"--listen={at}", ETCD, **quiet) for name, at in METAS.items()]


def stop(*processes):
    for process in processes:
        process.kill()
        process.wait()


def problems():
    said = run("status", "--json", f"--address={ADDRESS}", code=None).stdout
    return json.loads(said or '{"problems": ["no answer"]}')["problems"]


etcd, metas = start_etcd(), start_metas()
for i in range(3):
    flags = [f"--name=n{i}", f"--listen=127.0.0.1:{7100 + i}", f"--address={ADDRESS}", "--memory=64MiB"]
    start("node", *flags, **quiet)
wait_until(lambda: not problems(), "a healthy pool")
run("quota", "chat/*", "200MiB" if "control" in sys.argv else "20MiB", f"--address={ADDRESS}")
with kvtarn.Client(ADDRESS, "chat/model", timeout=20) as first:
    save(first, "first", 1, KIB)
    time.sleep(2)  # For etcd to have the namespace's name.
stop(etcd)
shutil.copytree(f"{folder}/etcd", f"{folder}/backup")
etcd = start_etcd()
client = kvtarn.Client(ADDRESS, "chat/model", timeout=20, threads=2)
wait_until(lambda: not problems(), "a healthy pool")

run("quota", "chat/*", "200MiB", f"--address={ADDRESS}")
objects = save(client, "k", 300, 200 * KIB)

stop(*metas, etcd)
shutil.rmtree(f"{folder}/etcd")
shutil.copytree(f"{folder}/backup", f"{folder}/etcd")
etcd = start_etcd()
run("recover", ETCD)
metas = start_metas()
release_hold(ADDRESS)
wait_until(lambda: not problems(), "a healthy pool")
time.sleep(2)
run("quota", "chat/*", "200MiB", f"--address={ADDRESS}")
lost = len(missing(client, objects))
verdict(lost, f"after the documented recovery, {lost} of {len(objects)} saved objects are gone")
