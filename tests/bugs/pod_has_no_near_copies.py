"""An engine in a pod has another network namespace and another user than its host's node.

Passes if it reads near copies through the folder that they share, also after the node was killed. With
`unmounted` there is no such folder, and it must read over the network and log nothing.
"""

import os
import sys
import time

import kvtarn
from harness import run, wait_until
from hosts import Site, prompt, publish, restore, sh
from verdict import verdict

MOUNTED = "unmounted" not in sys.argv
NOBODY = 65534
site = Site()
if MOUNTED:
    sh("mkdir -m 1777 /run/kvtarn-links")
site.start_metadata()
flags = {f"gpu{i}": [f"--listen={site.machine(f'gpu{i}', 10 + i)}:7101"] for i in range(3)}
for far in ("gpu1", "gpu2"):  # They stand for other hosts, but see the same folder.
    flags[far].append("--near-copies=false")
nodes = [site.node(name, *own, on=name) for name, own in flags.items()]
site.wait_healthy(3)
keys, state = prompt()
assert publish(site.client(near_copies=False), keys, state)[0] == "stored"
token = run("token", "--token-file", site.token_file, "--read=default").stdout.strip()

log = os.memfd_create("log")
if not MOUNTED:
    os.dup2(log, sys.stderr.fileno())
os.seteuid(NOBODY)
engine = kvtarn.Client(site.address, token=token)


def is_near() -> bool:
    before = engine.counters()["bytes_from_near_copies"]
    assert restore(engine, keys, state)[0] == "whole"
    return bool(engine.counters()["bytes_from_near_copies"] - before == state.size)


def comes_near(seconds: float) -> bool:
    end = time.monotonic() + seconds
    while not (near := is_near()) and time.monotonic() < end:
        time.sleep(0.1)
    return near


near = comes_near(30 if MOUNTED else 1)
os.seteuid(0)
if not MOUNTED:
    said = os.pread(log, 1000, 0)
    verdict(near or said, f"without the folder, near copies: {near}; the engine logged {said!r}")
nodes[0].kill()
nodes[0].wait()
wait_until(lambda: not is_near(), "the engine to do without its node")
site.node("gpu0", *flags["gpu0"], on="gpu0")
again = comes_near(30)
verdict(not (near and again), f"near copies at first: {near}; after the node's restart: {again}")
