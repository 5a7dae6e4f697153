"""Wall clocks that were wrong do harm when all metadata servers restart.

Passes if 20 objects are read while they are young, and not after.

ahead    The only machine once starts 40 days ahead. With its clock right, it gets an age and restarts.
stepped  Its clock goes back an hour while the servers run, and is set right while they are stopped.
jumped   Five machines' clocks jump 20 s ahead, objects are put, and an outage sets the clocks right.
first    One machine of five is an hour fast. It starts long before the rest, and is given a Put meanwhile.
rack     The same machine is alone in its rack, and is given no Put.
pair     Two of five are an hour fast, and are among the three that start first.
control  With any of them: no clock is ever wrong.
"""

import json
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import kvtarn
from harness import BINARY, run, wait_until
from verdict import verdict

METAS = {f"m{i}": f"127.0.0.1:{7001 + i}" for i in range(3)}
NODES = {f"n{i}": f"127.0.0.1:{7101 + i}" for i in range(5)}
ADDRESS = ",".join(METAS.values())
QUIET: dict[str, Any] = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
KEYS = [f"key-{i}" for i in range(20)]
SHIM = """
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static volatile long* shift;
__attribute__((constructor)) static void map(void) {
  shift = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_FILE"), O_RDONLY), 0);
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (clock == CLOCK_REALTIME && shift) time->tv_sec += *shift;
  return result;
}
"""
case = sys.argv[1]
machines = range(5 if case in ("jumped", "first", "rack", "pair") else 1)
folder = Path(tempfile.mkdtemp())
processes: dict[str, subprocess.Popen[Any]] = {}


def set_clocks(wrong_by_s: int, which: range = machines) -> None:
    for machine in which:
        with open(folder / f"clock-{machine}", "r+b") as file:
            file.write((0 if "control" in sys.argv else wrong_by_s).to_bytes(8, sys.byteorder, signed=True))


def start(*names: str) -> None:
    for name in names:
        machine = int(name[1:]) % len(machines)
        if name in METAS:
            words = ["meta", f"--listen={METAS[name]}", "--etcd=127.0.0.1:2379", "--replicas=1"]
        else:
            words = ["node", f"--listen={NODES[name]}", f"--address={ADDRESS}", "--memory=16MiB"]
            words.append(f"--memory-dir={folder}/{name}")
            words += [f"--rack={'b' if machine == 0 else 'a'}"] * (case == "rack")
        script = (
            f"mount --bind {folder}/boot-{machine} /proc/sys/kernel/random/boot_id && "
            f'LD_PRELOAD={folder}/clock.so CLOCK_FILE={folder}/clock-{machine} exec "$@"'
        )
        command = ["unshare", "--mount", "sh", "-c", script, "-", str(BINARY), *words, f"--name={name}"]
        processes[name] = subprocess.Popen(command, **QUIET)


def kill_metadata() -> None:
    for name in METAS:
        processes[name].kill()
        processes[name].wait()


def is_ready() -> bool:
    now = json.loads(run("status", "--json", f"--address={ADDRESS}", code=None).stdout or "{}")
    return bool(now.get("ready")) and sum(each["up"] for each in now["nodes"]) == len(NODES)


subprocess.run(
    ["cc", "-shared", "-fPIC", "-xc", "-", "-o", folder / "clock.so"], input=SHIM, text=True, check=True
)
for each in machines:
    (folder / f"boot-{each}").write_text(Path("/proc/sys/kernel/random/uuid").read_text())
    (folder / f"clock-{each}").write_bytes(bytes(8))
subprocess.Popen(["etcd", f"--data-dir={folder}/etcd"], **QUIET)
set_clocks(40 * 86400 if case == "ahead" else 0)
start(*METAS, *NODES)
wait_until(is_ready, "the pool")
time.sleep(3)
if case == "ahead":
    kill_metadata()
    set_clocks(0)
    start(*METAS)
    time.sleep(40)
run("max-age", "*", "40s" if case == "jumped" else "30m", f"--address={ADDRESS}")
if case == "jumped":
    set_clocks(20)
    time.sleep(4)
client = kvtarn.Client(ADDRESS, timeout=5, near_copies=False)  # What the pool itself has is the question.
assert {client.put(key, b"x").value for key in KEYS} == {"stored"}
stored = time.monotonic()
if case == "stepped":
    set_clocks(-3600)
    time.sleep(4)
kill_metadata()
set_clocks(0)
if case in ("first", "rack", "pair"):
    for name in NODES:
        processes[name].terminate()
        processes[name].wait()
if case == "pair":
    set_clocks(3600, range(2))
    start(*METAS, *list(NODES)[:3])
    time.sleep(15)
    start(*list(NODES)[3:])
elif case in ("first", "rack"):
    set_clocks(3600, range(1))
    start("m0", "n0")
    if case == "first":
        wait_until(lambda: client.put(f"new-{time.monotonic()}", b"x").value == "stored", "a Put", 90)
    else:
        time.sleep(30)
    start(*list(METAS)[1:], *list(NODES)[1:])
else:
    time.sleep(25 if case == "jumped" else 0)
    start(*METAS)
wait_until(is_ready, "the pool")
time.sleep(max(5, stored + 45 - time.monotonic()) if case == "jumped" else 15)
read = sum(client.restore([key], [bytearray(1)]).count for key in KEYS)
if case == "pair":  # Where the clocks leave a doubt, an object is rightly unavailable.
    nodes = json.loads(run("status", "--json", f"--address={ADDRESS}", code=None).stdout)["nodes"]
    kept = sum(node["replicas"] for node in nodes)
    verdict(kept != len(KEYS), f"{kept} of 20 are kept")
verdict(
    read != (0 if case == "jumped" else len(KEYS)), f"{read} of 20 read at {time.monotonic() - stored:.0f} s"
)
