"""A metadata server that missed a restore of etcd returns after the release, and saved objects miss again.

m0 is paused while etcd is restored. The hold is released, and every object is read. m0 then wakes, writes
back what it remembers, and exits. Nothing was ever removed. Meanwhile callers look keys up, and put those
that miss. Passes if no key misses, and none gets a second winner. With `control`, m0 wakes before the
release. With `cut`, m1 has just lost its link to etcd, so that more keys are struck.
"""

import json
import signal
import subprocess
import sys
import tempfile
import threading
import time
from typing import Any

import kvtarn
from harness import Valve, run, start, wait_until
from verdict import verdict

ETCD, METAS = "127.0.0.1:2379", ["127.0.0.1:7001", "127.0.0.1:7002", "127.0.0.1:7003"]
ADDRESS = "--address=" + ",".join(METAS)
QUIET: dict[str, Any] = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
folder = tempfile.mkdtemp()
links = [Valve(ETCD) for _ in METAS]
misses: list[float] = []
done = threading.Event()


def etcdctl(*words: str) -> None:
    subprocess.run(["etcdctl", f"--endpoints={ETCD}", "--dial-timeout=30s", *words], check=True, **QUIET)


def status() -> Any:
    return json.loads(run("status", "--json", ADDRESS, code=None).stdout or "{}")


def is_healthy() -> bool:
    now = status()
    return bool(now.get("nodes")) and not now["problems"] and all(meta["leads"] > 15 for meta in now["meta"])


def start_meta(i: int) -> subprocess.Popen[str]:
    flags = [f"--name=m{i}", f"--listen={METAS[i]}", "--replicas=1", f"--etcd={links[i].address}"]
    return start("meta", *flags, **QUIET)


def wake_m0() -> None:
    metas[0].send_signal(signal.SIGCONT)
    metas[0].wait(120)


def engine(prompt: list[str]) -> None:
    while not done.is_set():
        result = client.start_lookup(prompt).result()
        if result.stopped_by == "miss":
            misses.append(time.monotonic())
            client.put(prompt[result.count], b"later")


etcd = subprocess.Popen(["etcd", f"--data-dir={folder}/first"], **QUIET)
start("node", "--name=n", "--listen=127.0.0.1:7101", ADDRESS, "--memory=64MiB", **QUIET)
metas = [start_meta(i) for i in range(3)]
wait_until(is_healthy, "the pool")
client = kvtarn.Client(",".join(METAS), timeout=20)
keys = [f"key{i}" for i in range(256)]
etcdctl("snapshot", "save", f"{folder}/backup")
assert all(client.put(key, b"first").value == "stored" for key in keys)
run("clear", "another", ADDRESS)  # So that the restore loses something.

etcd.kill()
etcd.wait()
metas[0].send_signal(signal.SIGSTOP)
etcdctl("snapshot", "restore", f"{folder}/backup", f"--data-dir={folder}/second")
subprocess.Popen(["etcd", f"--data-dir={folder}/second"], **QUIET)
for i in (1, 2):  # As a supervisor would.
    metas[i].wait(120)
    metas[i] = start_meta(i)
time.sleep(22)  # The rebuild.
if "control" in sys.argv:
    wake_m0()
# A paused server is unfenced, so this takes effect and is not confirmed.
assert (run("clear", "another", ADDRESS, code=None).returncode == 0) == ("control" in sys.argv)
run("release", ADDRESS)
wait_until(lambda: all(client.get(key) == b"first" for key in keys), "the release")

engines = [threading.Thread(target=engine, args=(keys[i::8],)) for i in range(8)]
for thread in engines:
    thread.start()
time.sleep(3)
assert not misses
if "cut" in sys.argv:
    links[1].hold(sent=0)
if "control" not in sys.argv:
    wake_m0()
time.sleep(8)
done.set()
for thread in engines:
    thread.join()
replaced = sum(client.get(key) != b"first" for key in keys)
span = max(misses) - min(misses) if misses else 0
verdict(
    misses or replaced,
    f"{len(misses)} lookups of saved and leased keys missed, over {span:.3f} s;"
    f" {replaced} of {len(keys)} objects were replaced by a second winner",
)
