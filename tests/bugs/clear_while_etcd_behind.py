"""A Clear that is confirmed after etcd has come back with an older disk removes nothing.

The metadata server stops, and its supervisor starts it again. It logs that etcd is behind, but still takes
Clears. A Clear's cutoff is the next version of the old record, which is below the generation of the objects
that were put since the backup. So the documented recovery brings them all back, although the Clear came
after the restore, and etcd has kept it.
Passes if the Clear is not confirmed, or if nothing that it cleared can be read. With the argument `control`,
the Clear comes after the recovery.
With `away`, every node is paused until the Clear has returned. With `bystander` too, a new node that knows nothing is present
meanwhile, and `status` must say that etcd is behind once the others are back.
"""

import json
import shutil
import signal
import subprocess
import sys
import tempfile
import time

import kvtarn
from harness import KIB, missing, run, save, start, wait_until
from harness.holds import release_hold
from verdict import verdict

ETCD, META = "--etcd=http://127.0.0.1:2379", "127.0.0.1:7001"
quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
folder = tempfile.mkdtemp()


def start_etcd():
    return subprocess.Popen(["etcd", f"--data-dir={folder}/etcd"], **quiet)


def start_meta():
    return start("meta", "--name=m", f"--listen={META}", ETCD, **quiet)


def stop(process):
    process.terminate()
    process.wait()


def problems():
    return json.loads(
        run("status", "--json", f"--address={META}", code=None).stdout or '{"problems": ["no answer"]}'
    )["problems"]


def put_back_old_disk():
    stop(etcd)
    shutil.rmtree(f"{folder}/etcd")
    shutil.copytree(f"{folder}/backup", f"{folder}/etcd")
    return start_etcd()


etcd, meta = start_etcd(), start_meta()
nodes = [
    start(
        "node",
        f"--name=n{i}",
        f"--listen=127.0.0.1:{7100 + i}",
        f"--address={META}",
        "--memory=64MiB",
        **quiet,
    )
    for i in range(3)
]
wait_until(lambda: not problems(), "a healthy pool")
stop(etcd)
shutil.copytree(f"{folder}/etcd", f"{folder}/backup")
etcd = start_etcd()
client = kvtarn.Client(META, "chat/model", timeout=3, threads=2)
wait_until(lambda: not problems(), "a healthy pool")

for _ in range(10):  # Any changes to the record would do, so long as the last is a Clear of this namespace.
    assert client.clear()
objects = save(client, "k", 100, 16 * KIB)
if "away" in sys.argv:
    for node in nodes:
        node.send_signal(signal.SIGSTOP)
etcd = put_back_old_disk()
if meta.wait(timeout=30) not in (0, 2):  # As the packaged unit does.
    time.sleep(1)
    meta = start_meta()
if "bystander" in sys.argv:
    start("node", "--name=new", "--listen=127.0.0.1:7199", f"--address={META}", "--memory=64MiB", **quiet)
time.sleep(20 if "away" in sys.argv else 7)
print("status says:", problems())
if "control" not in sys.argv and not client.clear():
    verdict(False, "the Clear was not confirmed")
for node in nodes:
    node.send_signal(signal.SIGCONT)
if "bystander" in sys.argv:
    wait_until(lambda: "etcd may have lost writes" in str(problems()), "the pool to notice the loss")
stop(meta)
run("recover", ETCD)
meta = start_meta()
release_hold(META)
wait_until(lambda: not problems(), "a healthy pool")
assert "control" not in sys.argv or client.clear()
back = len(objects) - len(missing(client, objects))
verdict(back, f"{back} of {len(objects)} objects can be read after a confirmed Clear")
