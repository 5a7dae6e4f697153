"""A read-only token on another machine delays every restore on a victim's server by 2 s, by lying about its
due time.

It names that server's node as its own, and asks it for one byte of each of its objects, due an hour ago. The
node fetches the whole copies, and writes that due time in the server's link file. The victim's client, which
reads directly, then gives way.

The server's inbound link carries 400 Mbit/s. Passes if the victim's restores are whole, and within 10 times
their wait beside the same reader when it tells the truth (medians). With `control` it goes on telling it.
"""

import ctypes
import itertools
import json
import os
import subprocess
import sys
import threading
import time
from collections.abc import Sequence
from multiprocessing.sharedctypes import Synchronized
from multiprocessing.synchronize import Event

import kvtarn
from greedy import FORK, HOUR_US, start
from harness import BINARY, MIB, run, save, wait_until
from lib import TOKEN, NodeLine, Raw, judge_restores, key_of, time_restores
from verdict import verdict

META, LIAR, OBJECTS, AT_ONCE = "10.9.0.1:7001", "liar/model", 96, 8
STATUS = ["status", f"--address={META}", f"--token={TOKEN}"]
NETWORK = """mount -t tmpfs tmpfs /run; ip netns add home
    ip link add home type veth peer name eth0 netns home
    ip addr add 10.9.0.1/24 dev home; ip link set home up
    tc qdisc add dev home root tbf rate 400mbit burst 128k latency 50ms
    ip -n home addr add 10.9.0.2/24 dev eth0; ip -n home link set eth0 up; ip -n home link set lo up"""
subprocess.run(["sh", "-ec", NETWORK], check=True)


def serve(role: str, name: str, listen: str, *flags: str, under: Sequence[str] = ()) -> None:
    flags += (f"--name={name}", f"--listen={listen}", f"--token={TOKEN}")
    subprocess.Popen([*under, BINARY, role, *flags], stderr=subprocess.DEVNULL)


def node(name: str, listen: str, **options: Sequence[str]) -> None:
    serve("node", name, listen, f"--address={META}", "--memory=256MiB", **options)
    wait_until(lambda: name in run(*STATUS, code=None).stdout, name)


subprocess.Popen(["etcd", "--data-dir=/dev/shm/etcd"], stderr=subprocess.DEVNULL)
serve("meta", "meta", META, "--etcd=http://127.0.0.1:2379", "--replicas=1")
for number in range(6):
    node(f"holder-{number}", f"10.9.0.1:{7100 + number}")
time.sleep(2)
keys = list(save(kvtarn.Client(META, "chat/model", token=TOKEN, timeout=30), "c", 2, MIB))
save(kvtarn.Client(META, LIAR, token=TOKEN), "p", OBJECTS, MIB)
node("home-node", "10.9.0.2:7100", under=["ip", "netns", "exec", "home"])
liars, victims = (
    run("token", f"--token={TOKEN}", f"--read={name}/*").stdout.strip() for name in ("liar", "chat")
)


def ask(numbers: range, overdue_us: Synchronized) -> None:
    meta, relay = Raw(META, liars, LIAR), NodeLine("10.9.0.2:7100", liars, LIAR)
    for key in itertools.cycle(key_of(f"p-{number}", LIAR) for number in numbers):
        answer = meta.try_crowd(key, "home-node", tries=8)
        if answer is not None and (copy := answer.locations[0]).relay and copy.local:
            read = dict(
                key=key, replica=copy.replica, offset=MIB * 3 // 4, length=1, relay=True, plan=answer.plan
            )
            relay.read(job={"due_us": -overdue_us.value}, **read)
            reads.value += 1


def read(connected: Event, overdue_us: Synchronized) -> None:
    for first in range(AT_ONCE):
        threading.Thread(target=ask, args=(range(first, OBJECTS, AT_ONCE), overdue_us)).start()
    connected.set()
    time.sleep(600)


overdue_us, reads = FORK.Value("q", 0), FORK.Value("q", 0)
liar = start(read, overdue_us)
assert ctypes.CDLL(None).setns(os.open("/run/netns/home", os.O_RDONLY), 0) == 0
victim = kvtarn.Client(META, "chat/model", token=victims, local_node="none")
time.sleep(2)
normal = time_restores(victim, keys, MIB, count=9, limit_s=8)
overdue_us.value = 0 if "control" in sys.argv else HOUR_US
time.sleep(1)
reads_before = reads.value
attacked = time_restores(victim, keys, MIB, count=200, limit_s=10)
assert liar.is_alive()
assert reads.value > reads_before, "the liar got no copy"
print(reads.value - reads_before, "reads by the liar")
nodes = json.loads(run(*STATUS, "--json").stdout)["nodes"]
print(sum(each["payload_stuck"] for each in nodes), "sound nodes are called stuck")
verdict(*judge_restores(normal, attacked))
