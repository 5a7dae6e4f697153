"""At the brief's size and load, three metadata servers that once fall behind do not recover, even after the
load has ended.

docs/metadata.md says that an overloaded server takes no node for dead, and recovers as soon as the load
falls. `kvtarn bench meta` gives the load, from 1,800 stand-in nodes. Four real nodes, which are idle and have
cores to spare, join them as witnesses. Each server in turn is killed and started again, but only once all are
in sync. Then, or after 90 s out of sync, the stand-in clients are stopped.

A kill only hastens it: one run with none ended the same way. In one profile, of the server that had been left
with most shards, the deciding thread was mostly in Removals::Poll and Remind, which repeat every unanswered
FREE, and the network threads were waiting on a full inbox.

It takes up to ten minutes, and needs 32 cores, 40 GB of memory and nothing else running, so it is not in
cases.txt.
Passes if no witness is called absent, and within 90 s of the load's end every shard has all its copies and
answers a real client. With the argument `control`, the load is half the brief's, which is what the docs
advise for three servers. With `small` it needs four cores and five minutes: the pool and its load are
smaller, and the three servers share one core.
"""

import json
import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import kvtarn
from verdict import verdict

SMALL = sys.argv[1:] == ["small"]
NODES, OBJECTS, LEASES, DRIVERS = (600, 1_000_000, 20_000, 2) if SMALL else (1800, 30_000_000, 200_000, 8)
SHARE = 0.3 if SMALL else 0.5 if sys.argv[1:] == ["control"] else 1
CORES = sorted(os.sched_getaffinity(0))
SERVERS_CORES, OTHER_CORES = (CORES[:1], CORES[1:]) if SMALL else (CORES, CORES)
PROGRAM = os.environ.get("KVTARN_TEST_BINARY", "build/release/kvtarn")
WITNESSES, LOADED_S, RECOVERY_S = 4, 90, 90
began = time.monotonic()


def status():
    asked = subprocess.run([PROGRAM, "status", "--json", "--dir", folder], capture_output=True, text=True)
    return json.loads(asked.stdout) if asked.stdout.startswith("{") else {}


def logged(event, node):
    text = "".join(log.read_text(errors="replace") for log in folder.glob("meta-*/log"))
    return len(re.findall(rf"node is {event}.*node={node}", text))


def answered():
    """Of 64 lookups by a real client, of keys that nobody has put, how many are told so within 2 s."""
    with ThreadPoolExecutor(64) as threads:
        return sum(
            threads.map(
                lambda n: f"{client.restore([f'key {n}'], [bytearray(1)]).stopped_by}" == "miss", range(64)
            )
        )


def memory_gib(field):
    return int(re.search(rf"{field}: +(\d+)", Path("/proc/meminfo").read_text())[1]) / 2**20


def in_sync(seen):
    return seen.get("ready") and all(
        server["up"] and server["in_sync"] == seen["shards"] for server in seen["meta"]
    )


def confine(pid, cores):
    for thread in Path(f"/proc/{pid}/task").iterdir():
        os.sched_setaffinity(int(thread.name), cores)


def watch(phase, seconds, until=lambda seen: False):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        assert bench.poll() is None, "the load has ended by itself"
        assert memory_gib("MemAvailable") > memory_gib("MemTotal") / 3, "the machine is running out of memory"
        seen = status()
        print(
            f"{time.monotonic() - began:4.0f} s, {phase}: {answered()} of 64 lookups answered; all in sync: {bool(in_sync(seen))};",
            f"stand-ins called absent {logged('absent', 'stand-in')} times, and gone {logged('gone', 'stand-in')};",
            f"{memory_gib('MemAvailable'):.0f} GiB free",
        )
        if until(seen):
            return True
        time.sleep(4)
    return False


load = [f"--nodes={NODES}", f"--objects={OBJECTS}", f"--leases={LEASES}", "--seconds=3000"]
load += [f"--drivers={DRIVERS}", f"--lookups={120_000 * SHARE:.0f}", f"--puts={15_000 * SHARE:.0f}"]
bench = subprocess.Popen([PROGRAM, "bench", "meta", "--bare", "--plain-keys", *load])
time.sleep(8)
(folder,) = Path(os.environ["TMPDIR"]).glob("kvtarn-bench-*")
pool = json.loads((folder / "pool.json").read_text())
client = kvtarn.Client(pool["address"], namespace="witness", timeout=2)
assert watch("loading", 300, lambda seen: in_sync(seen) and seen["objects"] >= 0.99 * OBJECTS), (
    "the pool was never loaded"
)
for n in range(WITNESSES):
    flags = [
        f"--address={pool['address']}",
        f"--name=witness-{n}",
        f"--listen=127.0.0.1:{7101 + n}",
        "--memory=16MiB",
        "--log-level=error",
    ]
    subprocess.Popen(["nice", "-n", "-15", PROGRAM, "node", *flags])
watch("steady", 25)
assert sum(node["name"].startswith("witness") for node in status()["nodes"]) == WITNESSES, (
    "the witnesses did not join"
)

# The benchmark's last children are its drivers: one for clients, one for nodes, and so on.
children = sorted(
    int(pid) for pid in Path(f"/proc/{bench.pid}/task/{bench.pid}/children").read_text().split()
)
for pid in children[-2 * DRIVERS :]:
    confine(pid, OTHER_CORES)
for process in pool["processes"]:
    confine(process["pid"], SERVERS_CORES if process["name"].startswith("meta") else OTHER_CORES)
watch("steady", 10 if SMALL else 0)

kills = 0
for name in ("meta-a", "meta-b", "meta-c"):
    processes = json.loads((folder / "pool.json").read_text())["processes"]
    os.kill(next(process["pid"] for process in processes if process["name"] == name), signal.SIGKILL)
    kills += 1
    time.sleep(5)
    on_its_cores = ["taskset", "-c", ",".join(map(str, SERVERS_CORES))]
    subprocess.Popen([*on_its_cores, PROGRAM, "restart", name, "--dir", folder], stdout=subprocess.DEVNULL)
    watch("loaded", 30)
    if not watch("loaded", LOADED_S - 30, in_sync):
        break

for pid in children[-2 * DRIVERS :: 2]:
    os.kill(pid, signal.SIGSTOP)
load_ended = time.monotonic()
recovered = watch("no load", RECOVERY_S, in_sync)
absent, answers = logged("absent", "witness"), answered()
verdict(
    absent or not recovered or answers < 64,
    f"after {kills} kills, and {time.monotonic() - load_ended:.0f} s with no load, {answers} of 64 lookups are answered, and all in sync: {recovered};"
    f" real nodes were called absent {absent} times",
)
