"""etcd comes back with an older disk. The metadata servers stop, as R12 says, but only until their supervisor
starts them again.

The packaged unit does that after a second (Restart=on-failure), and a new process has seen nothing. It takes
the old record, calls every object whose generation is beyond that record "cleared", and has the nodes free
it, before anybody can run `kvtarn recover`.
Passes if, after the documented recovery, every saved object is there. With the argument `control`, nothing
restarts the servers.

With the argument `twice`, the operator does everything by the book: recovers, runs `recover` once more for
good measure, and later recovers from the same disk again. Epochs then go back, and the running nodes ignore
every leader. That passes if Puts are taken.
"""

import json
import shutil
import subprocess
import sys
import tempfile
import time

import kvtarn
from harness import KIB, missing, payload, run, save, start, wait_until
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
for i in range(3):
    start(
        "node",
        f"--name=n{i}",
        f"--listen=127.0.0.1:{7100 + i}",
        f"--address={META}",
        "--memory=64MiB",
        **quiet,
    )
wait_until(lambda: not problems(), "a healthy pool")
stop(etcd)
shutil.copytree(f"{folder}/etcd", f"{folder}/backup")
etcd = start_etcd()
client = kvtarn.Client(META, "chat/model", timeout=3, threads=2)
wait_until(lambda: not problems(), "a healthy pool")

if "twice" in sys.argv:
    stop(meta)
    run("recover", ETCD)
    if "control" not in sys.argv:
        run("recover", ETCD, code=None)  # Refusing is a fair answer.
    meta = start_meta()
    release_hold(META)
    wait_until(lambda: not problems(), "a healthy pool")
    objects = save(client, "k", 100, 16 * KIB)
    stop(meta)
    etcd = put_back_old_disk()
    run("recover", ETCD)
    meta = start_meta()
    time.sleep(40)
    run("release", f"--address={META}")
    result, lost = client.put("new", payload("new", KIB)).value, len(missing(client, objects))
    verdict(
        result != "stored" or lost,
        f"40 s after the recovery a Put is {result}, and {lost} of 100 objects miss; status: {problems()}",
    )

for _ in range(10):  # Any changes to the record would do, so long as one is a Clear of this namespace.
    assert client.clear()
objects = save(client, "k", 100, 16 * KIB)
etcd = put_back_old_disk()
print("the metadata server exited with", meta.wait(timeout=30))
if meta.returncode not in (0, 2) and "control" not in sys.argv:
    time.sleep(1)
    meta = start_meta()
time.sleep(20)  # The operator has been paged.
stop(meta)
run("recover", ETCD)
meta = start_meta()
release_hold(META)
wait_until(lambda: not problems(), "a healthy pool")
lost = len(missing(client, objects))
verdict(lost, f"after the documented recovery, {lost} of {len(objects)} saved objects are gone")
