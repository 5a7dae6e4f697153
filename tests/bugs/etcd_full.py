"""etcd has reached its quota, so it answers reads and refuses writes. The metadata servers take that for a
healthy etcd.

`status` reports nothing, and the gate lets a metadata server restart, which stops the whole pool.
Passes if `status` or the gate objects, or if everything stays readable.

With the argument `pause`, a metadata server is paused for a second instead. Its backups resign for a swap
that cannot be written, and its shards stay down after it has woken. That passes if everything is readable 10
s later. With `control`, etcd is not filled.
"""

import base64
import json
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request

import kvtarn
from harness import KIB, run, save, start, wait_until
from verdict import verdict

ETCD = "http://127.0.0.1:2379"
METAS = {f"m{i}": f"127.0.0.1:{7001 + i}" for i in range(3)}
ADDRESS = "--address=" + ",".join(METAS.values())
quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def start_meta(name):
    return start("meta", f"--name={name}", f"--listen={METAS[name]}", f"--etcd={ETCD}", **quiet)


def problems():
    return json.loads(run("status", "--json", ADDRESS, code=None).stdout or '{"problems": ["no answer"]}')[
        "problems"
    ]


def fill_etcd():
    """With old revisions of one key, as happens to an etcd that is never compacted."""
    put = {"key": base64.b64encode(b"other").decode(), "value": base64.b64encode(bytes(256 * KIB)).decode()}
    for _ in range(1000):
        try:
            urllib.request.urlopen(f"{ETCD}/v3/kv/put", json.dumps(put).encode())
        except urllib.error.HTTPError as error:
            if b"space exceeded" in error.read():
                return
    raise AssertionError("etcd did not fill")


def unreadable():
    return client.start_lookup(keys).result().found.count(False)


subprocess.Popen(["etcd", f"--data-dir={tempfile.mkdtemp()}", f"--quota-backend-bytes={8 << 20}"], **quiet)
metas = {name: start_meta(name) for name in METAS}
for i in range(3):
    start("node", f"--name=n{i}", f"--listen=127.0.0.1:{7100 + i}", ADDRESS, "--memory=64MiB", **quiet)
wait_until(lambda: not problems(), "a healthy pool")
time.sleep(5)  # The shards' leaders even out.
client = kvtarn.Client(",".join(METAS.values()), timeout=3, threads=2)
keys = list(save(client, "k", 200, 16 * KIB))
if "control" not in sys.argv:
    fill_etcd()
time.sleep(5)
assert unreadable() == 0

if "pause" in sys.argv:
    metas["m0"].send_signal(signal.SIGSTOP)
    time.sleep(1)
    metas["m0"].send_signal(signal.SIGCONT)
    time.sleep(10)
    down = unreadable()
    verdict(down, f"10 s after m0 woke, {down} of {len(keys)} keys cannot be looked up; status: {problems()}")

seen, gate = problems(), run("status", "--may-restart", "m0", ADDRESS, code=None)
print(f"status: {seen}; the gate: {(gate.stdout + gate.stderr).strip()}")
if seen or gate.returncode:
    verdict(False, "the operator was warned")
metas["m0"].terminate()
metas["m0"].wait()
start_meta("m0")
time.sleep(15)
down = unreadable()
verdict(
    down,
    f"status was healthy and the gate said yes; 15 s after the restart, {down} of {len(keys)} keys cannot be looked up",
)
