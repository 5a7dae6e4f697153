"""One tenant's crowd stops another tenant's restores on the servers that relay for it.

Ten servers each have a node and a link of 100 Mbit/s. Two hold the crowd's prompts, and six restore them. On
the other two an engine restores prompts of its own, and two ranks of another tenant restore 1 MiB that a
crowd reads, and so through their own node.

Passes if the ranks' restores are whole within 10 s. With `control`, the crowd has the pool's token.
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
from lib import TOKEN, Raw, key_of
from verdict import verdict

turn_near_copies_off("its repeated reads must go through relays")

META, SPACE, CHUNKS, SIZE, ROUNDS = "10.9.0.100:7001", "chat/model", 3, 4 * MIB, 3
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


def client_on(server: int, space: str = SPACE) -> kvtarn.Client:
    assert ctypes.CDLL(None).setns(os.open(f"/run/netns/s{server}", os.O_RDONLY), 0) == 0
    return kvtarn.Client(META, space, token=token if space == SPACE else others, threads=2)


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
        client.restore(keys, buffers, timeout=15)
        together.wait()


def ranks(server: int) -> None:
    clients = [client_on(server, "other/model") for _ in range(2)]
    meta = Raw(META, others, "other/model")
    for key in itertools.cycle(theirs[server]):
        meta.join_crowd(key_of(key, "other/model"), f"node-{server:02}")
        began = time.monotonic()
        for call in [client.start_restore([key], [bytearray(MIB)], timeout=10) for client in clients]:
            end = call.result().stopped_by or "whole"
            results.put((f"{end}", time.monotonic() - began))
        time.sleep(0.5)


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
others = run("token", f"--token={TOKEN}", "--write=other/*").stdout.strip()
with kvtarn.Client(META, "other/model", token=others, timeout=30) as writer:
    theirs = {s: list(save(writer, f"theirs{s}", 16, MIB)) for s in BUSY}

together, results = FORK.Barrier(len(READERS) + 1), FORK.Queue()
roles = (reader, READERS), (engine, BUSY), (ranks, BUSY)
workers = [FORK.Process(target=work, args=(s,), daemon=True) for work, servers in roles for s in servers]
for worker in workers:
    worker.start()
for _ in prompts:
    time.sleep(3)
    together.wait()
    together.wait()
time.sleep(3)
assert all(worker.is_alive() for worker in workers[-len(BUSY) :]), "the ranks were not sent through a relay"
restores = [results.get() for _ in range(results.qsize())]
ends, longest = collections.Counter(end for end, _ in restores), max(wait for _, wait in restores)
verdict(set(ends) != {"whole"}, f"the ranks' restores ended as {dict(ends)}, in up to {longest:.1f} s")
