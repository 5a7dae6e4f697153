"""After `kvtarn recover`, a tenant whose limit never changed can have every Put refused until the operator sets it again.

A tenant that writes at its limit is above it, by the margin and by what is being evicted. The rebuild adopts all that, the limit is in doubt and
evicts nothing, and so no claim is ever granted. That doubt has been taken out
again (journal/bugs/recovery-restores-small-quota.md). Passes if a Put is stored within 20 s. With `control`, the tenant is idle when the servers are stopped.
"""

import json
import subprocess
import sys
import tempfile
import threading
import time

import kvtarn
from harness import KIB, run, start, wait_until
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
    flags = [f"--name=n{i}", f"--listen=127.0.0.1:{7100 + i}", f"--address={ADDRESS}", "--memory=256MiB"]
    start("node", *flags, **quiet)
wait_until(lambda: not problems(), "a healthy pool")
run("quota", "chat/*", "40MiB", f"--address={ADDRESS}")
done = threading.Event()


def write():
    """Saves prompts, and restores each once."""
    with kvtarn.Client(ADDRESS, "chat/model", timeout=2) as writer:
        while not done.is_set():
            keys = [f"{time.monotonic()}-{i}" for i in range(16)]
            writer.publish(keys, [bytes(1024 * KIB)] * len(keys))
            if "reads" in sys.argv:
                writer.restore(keys, [bytearray(1024 * KIB) for _ in keys])


writer = threading.Thread(target=write)
writer.start()
time.sleep(5)
if "control" in sys.argv:
    done.set()
    time.sleep(15)
stop(*metas)
done.set()
writer.join()
run("recover", ETCD)
metas = start_metas()
release_hold(ADDRESS)
wait_until(lambda: not problems(), "a healthy pool")
time.sleep(5)
with kvtarn.Client(ADDRESS, "chat/model", timeout=5) as client:
    results = [client.put(f"new{i}", b"x").value for i in range(4)]
usage = run("quota", f"--address={ADDRESS}").stdout.split("\n")[1]
verdict("stored" not in results, f"Puts: {results}; {usage}; problems: {problems()}")
