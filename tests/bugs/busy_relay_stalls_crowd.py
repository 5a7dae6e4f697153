"""A crowd with a narrow token times out when its relays' servers are busy with restores of their own.

Ten servers each have a node and a link of 100 Mbit/s. Two hold the prompts. On two others an engine restores
prompts of its own, two at a time. The other six restore one prompt together, which takes a lone reader 1 s.

Passes if the crowd's restores are whole within 20 s. With `control`, all use the pool's token. With `idle`,
the two engines do nothing.
"""

import collections
import ctypes
import itertools
import os
import subprocess
import sys
import threading
import time

import kvtarn
import numpy
from greedy import FORK
from harness import BINARY, MIB, run, save, turn_near_copies_off, wait_until
from lib import TOKEN
from verdict import verdict

turn_near_copies_off("its repeated reads must go through relays")

META, SPACE, CHUNKS, SIZE, ROUNDS = "10.9.0.100:7001", "chat/model", 3, 4 * MIB, 5
HOLDERS, BUSY, READERS = range(1, 3), range(3, 5), range(5, 11)
SHAPE = "root tbf rate 100mbit burst 128k latency 50ms"


def shell(lines: str) -> None:
    subprocess.run(["sh", "-ec", lines], check=True)


def add_servers(*numbers: int) -> None:
    for n in numbers:
        shell(f"""ip netns add s{n}; ip link add s{n} type veth peer name eth0 netns s{n}
            ip link set s{n} master switch up; tc qdisc add dev s{n} {SHAPE}
            ip -n s{n} addr add 10.9.0.{n}/24 dev eth0; ip -n s{n} link set eth0 up
            ip -n s{n} link set lo up; tc -n s{n} qdisc add dev eth0 {SHAPE}""")
        flags = [f"--name=node-{n:02}", f"--listen=10.9.0.{n}:7100", f"--address={META}", f"--token={TOKEN}"]
        command = ["ip", "netns", "exec", f"s{n}", str(BINARY), "node", "--memory=1GiB", *flags]
        subprocess.Popen(command, stderr=subprocess.DEVNULL)

    def joined() -> bool:
        status = run("status", f"--address={META}", f"--token={TOKEN}", code=None).stdout
        return all(f"node-{n:02}" in status for n in numbers)

    wait_until(joined, "the nodes")
    time.sleep(3)


def client_on(server: int) -> kvtarn.Client:
    assert ctypes.CDLL(None).setns(os.open(f"/run/netns/s{server}", os.O_RDONLY), 0) == 0
    return kvtarn.Client(META, SPACE, token=token, threads=2)


def engine(server: int) -> None:
    client = client_on(server)

    def restore(some: list[list[str]]) -> None:
        buffers = numpy.zeros((CHUNKS, SIZE), numpy.uint8)
        for keys in itertools.cycle(some):
            client.restore(keys, buffers)

    threading.Thread(target=restore, args=(own[server][:2],)).start()
    restore(own[server][2:])


def reader(server: int) -> None:
    client, buffers = client_on(server), numpy.ones((CHUNKS, SIZE), numpy.uint8)
    client.lookup(["connect"])
    for keys in prompts:
        together.wait()
        began = time.monotonic()
        result = client.restore(keys, buffers, timeout=20)
        results.put(("whole" if result.count == CHUNKS else f"{result.stopped_by}", time.monotonic() - began))


shell("""mount -t tmpfs tmpfs /run; ip link add switch type bridge
    ip addr add 10.9.0.100/24 dev switch; ip link set switch address 02:00:00:00:00:01 up""")
subprocess.Popen(["etcd", "--data-dir=/dev/shm/etcd"], stderr=subprocess.DEVNULL)
meta = ["meta", "--name=meta", f"--listen={META}", f"--token={TOKEN}", "--etcd=http://127.0.0.1:2379"]
subprocess.Popen([BINARY, *meta], stderr=subprocess.DEVNULL)
token = TOKEN if "control" in sys.argv else run("token", f"--token={TOKEN}", "--write=chat/*").stdout.strip()
add_servers(*HOLDERS)
with kvtarn.Client(META, SPACE, token=token, timeout=30) as writer:
    prompts = [list(save(writer, f"hot{n}", CHUNKS, SIZE)) for n in range(ROUNDS)]
    add_servers(*BUSY, *READERS)
    own = {s: [list(save(writer, f"own{s}.{n}", CHUNKS, SIZE)) for n in range(4)] for s in BUSY}

together, results = FORK.Barrier(len(READERS) + 1), FORK.Queue()
for server in [*READERS, *([] if "idle" in sys.argv else BUSY)]:
    FORK.Process(target=engine if server in BUSY else reader, args=(server,), daemon=True).start()
ends: collections.Counter[str] = collections.Counter()
for _ in prompts:
    time.sleep(3)
    together.wait()
    crowd = sorted(results.get(timeout=60) for _ in READERS)
    print(" ", ", ".join(f"{end} {wait:.1f} s" for end, wait in crowd))
    ends.update(end for end, _ in crowd)
verdict(set(ends) != {"whole"}, f"the crowd's restores ended as {dict(ends)}")
