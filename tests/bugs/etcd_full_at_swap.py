"""If a failover's swap is the first write that a full etcd refuses, those shards are down until it has room.

etcd raises its alarm only when it refuses a write, so the backups have resigned before anybody knows. Here it
is filled to the brim by writes that it still takes. A metadata server is then paused until a swap has been
tried. The bug does not show if some other write comes first.
Passes if everything can be looked up within 10 s of its waking. With `control`, etcd is not filled.
"""

import base64
import json
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request

import kvtarn
from harness import KIB, pause, run, start, wait_until
from verdict import verdict

ETCD, QUOTA = "http://127.0.0.1:2379", 8 << 20
METAS = {f"m{i}": f"127.0.0.1:{7001 + i}" for i in range(3)}
ADDRESS = ",".join(METAS.values())
quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def status():
    answer = run("status", "--json", f"--address={ADDRESS}", code=None).stdout
    return json.loads(answer or '{"problems": ["no answer"]}')


def settled():
    """Healthy, and with the leaders spread, so that the servers have nothing more to write."""
    now = status()
    leads = [meta["leads"] for meta in now.get("meta", [])]
    return (
        not now["problems"] and len(leads) == len(METAS) and min(leads) > 0 and max(leads) - min(leads) <= 2
    )


def within(seconds, condition):
    give_up_at = time.monotonic() + seconds
    while not (met := condition()) and time.monotonic() < give_up_at:
        time.sleep(0.2)
    return met


def unreadable():
    return client.start_lookup(keys).result().found.count(False)


def ask_etcd(path, **request):
    """None if it refuses."""
    try:
        return json.load(urllib.request.urlopen(f"{ETCD}/v3/{path}", json.dumps(request).encode()))
    except OSError:
        return None


def alarmed():
    return "alarms" in (ask_etcd("maintenance/alarm") or {})


def fill_a_little():
    """True once etcd is full. It takes a write that seems to fit, and then grows by whole pages."""
    committed = ask_etcd("maintenance/hash")  # Or the size would lag.
    if not (now := committed and ask_etcd("maintenance/status")):
        return False
    if (room := QUOTA - int(now["dbSize"])) <= 0 or alarmed():
        return True
    value = base64.b64encode(bytes(min(room - KIB, 512 * KIB))).decode()
    ask_etcd("kv/put", key=base64.b64encode(b"other").decode(), value=value)
    return False


subprocess.Popen(["etcd", f"--data-dir={tempfile.mkdtemp()}", f"--quota-backend-bytes={QUOTA}"], **quiet)
metas = {
    name: start("meta", f"--name={name}", f"--listen={listen}", f"--etcd={ETCD}", **quiet)
    for name, listen in METAS.items()
}
for i in range(3):
    start(
        "node",
        f"--name=n{i}",
        f"--listen=127.0.0.1:{7100 + i}",
        f"--address={ADDRESS}",
        "--memory=64MiB",
        **quiet,
    )
wait_until(lambda: not status()["problems"], "a healthy pool")
within(15, settled)
client, keys = kvtarn.Client(ADDRESS, timeout=3, threads=2), [f"k{i}" for i in range(200)]
wait_until(
    lambda: client.publish(keys, [bytes(16 * KIB)] * len(keys)) and not unreadable(),
    "the objects to be stored",
)

if "control" not in sys.argv:
    wait_until(fill_a_little, "etcd to fill")
print(f"before the pause, {unreadable()} keys cannot be looked up; status: {status()['problems']}")

pause(metas["m0"].pid)
within(5, alarmed)
metas["m0"].send_signal(signal.SIGCONT)
down = 0 if within(10, lambda: not unreadable()) else unreadable()
verdict(down, f"after m0 woke, {down} of {len(keys)} keys stay out of reach; status: {status()['problems']}")
