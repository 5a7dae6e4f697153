"""A Put that replaces a whole run leaves a bar for all its members but one, though the run is freed. Those
fill the room for members' bars for good. From then on, a Put of one member destroys all its neighbours.

Objects are held by `kvtarn recover`, and 600 prompts of 16 chunks are put again. All lie on one of the 64
shards, to save time. After the release, another prompt is saved. Its node is away until it is given up, its
first chunk is put again, and the node returns. Passes if its other 15 chunks are read. With `control`,
nothing is put under the hold. With `removes`, there is no hold, but 8,000 of the keys are removed. With
`partly`, each prompt's last chunk is not put again, so the bars are needed, and the room is truly full.
"""

import itertools
import json
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import kvtarn
from harness import run, start, wait_until
from verdict import verdict

ETCD, META = "--etcd=http://127.0.0.1:2379", "127.0.0.1:7001"
quiet: dict[str, Any] = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def start_meta() -> subprocess.Popen[str]:
    return start("meta", "--name=m", f"--listen={META}", "--replicas=1", ETCD, **quiet)


def start_node(i: int) -> subprocess.Popen[str]:
    flags = f"--listen=127.0.0.1:{7101 + i}", f"--address={META}", "--memory=256MiB"
    return start("node", f"--name=n{i}", *flags, **quiet)


def status() -> dict[str, Any]:
    return dict(json.loads(run("status", "--json", f"--address={META}", code=None).stdout or "{}"))


def serves(nodes: int) -> object:
    now = status()
    return now.get("ready") and sum(n["up"] and not n["unattached_shards"] for n in now["nodes"]) == nodes


def put(keys: list[bytes]) -> None:
    assert {each.value for each in client.publish(keys, [b"first"] * len(keys))} == {"stored"}


groups = (kvtarn.group_keys(f"{n}/{i}" for i in range(32))[16:] for n in itertools.count())
victim, *prompts = itertools.islice((keys for keys in groups if keys[0][16] % 64 == 0), 601)
subprocess.Popen(["etcd", f"--data-dir={tempfile.mkdtemp()}"], **quiet)
meta, node = start_meta(), start_node(0)
wait_until(lambda: serves(1), "the pool")
client = kvtarn.Client(META, timeout=30)
for keys in prompts:
    put(keys)
if "removes" in sys.argv:
    with ThreadPoolExecutor(32) as threads:
        assert all(threads.map(client.remove, itertools.chain(*prompts[:500])))
else:
    meta.terminate()
    meta.wait()
    run("recover", ETCD)
    start_meta()
    wait_until(lambda: serves(1) and client.put("any", b"any").cached, "the rebuild")
    for keys in [] if "control" in sys.argv else prompts:
        put(keys[:-1] if "partly" in sys.argv else keys)
    run("release", f"--address={META}")
bars = status()["meta"][0]["counters"]["bars"]

put(victim)
start_node(1)
wait_until(lambda: serves(2), "the second node")
node.send_signal(signal.SIGSTOP)
wait_until(lambda: client.probe([victim[0]]).stopped_by == "miss", "the node to be given up", 120)
assert client.put(victim[0], b"later").value == "stored"
node.send_signal(signal.SIGCONT)
wait_until(lambda: serves(2) and client.get(prompts[-1][0]), "the node's return")
time.sleep(3)
lost = sum(client.get(key) is None for key in victim[1:])
if "partly" in sys.argv:
    assert all(client.get(keys[-1]) for keys in prompts)
evictions = status()["meta"][0]["counters"]["evictions"]
verdict(lost, f"{bars} bars; {lost} of 15 neighbours are gone; {evictions} evictions are counted")
