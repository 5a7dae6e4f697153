"""One user of a metadata server's machine, with no token and no privilege, still gets the pool token's
rights.

A login that names the server's advertised address is checked against its caller's end only if PeerIsThisHost,
which is false for a connection from one of the machine's addresses to another. The server has the settings of
deploy/systemd/meta.toml. While it restarts, the user binds its port, takes a call of a node, lets the port
go, and passes that login to the server itself, from 10.0.0.1 to 127.0.0.1. With `running` nothing restarts:
the server listens on 10.0.0.1 and advertises a name with an IPv6 address too, where its port is free, and the
login is passed on from a second address of the machine, as Docker's bridge is. With `control` it is passed on
from the address that it goes to. Passes if the user cannot then clear every tenant.
"""

import contextlib
import os
import socket
import subprocess
import sys
import tempfile
import time

import kvtarn
from harness import KIB, missing, run, save, start, wait_until
from harness.wire import Line, frame
from lib import TOKEN, Message
from verdict import verdict

RUNNING, ADDRESS = "running" in sys.argv, "meta-1.example.net:7001"
folder, quiet = tempfile.mkdtemp(), dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
with open(f"{folder}/hosts", "w") as hosts:
    hosts.write(
        "127.0.0.1 localhost\n10.0.0.1 meta-1.example.net\n" + "fd00::1 meta-1.example.net\n" * RUNNING
    )
subprocess.run(["mount", "--bind", hosts.name, "/etc/hosts"], check=True)  # In this run's own namespaces.
for own in ("10.0.0.1/32", "172.17.0.1/32", "fd00::1/128"):
    subprocess.run(["ip", "address", "add", own, "dev", "lo"], check=True)
with open(f"{folder}/token", "w") as token:
    token.write(TOKEN)
token_flag = f"--token-file={token.name}"
subprocess.Popen(["etcd", f"--data-dir={folder}/etcd"], **quiet)


def start_meta():
    where = [f"--listen={'10.0.0.1' if RUNNING else '0.0.0.0'}:7001", f"--advertise={ADDRESS}"]
    return start("meta", "--name=meta-1", *where, "--etcd=http://127.0.0.1:2379", token_flag, **quiet)


def line_on(connection):
    connection.settimeout(30)
    return Line.over(connection)


def squat():
    os.setgroups([]), os.setgid(4242), os.setuid(4242)
    host, family = ("::", socket.AF_INET6) if RUNNING else ("0.0.0.0", socket.AF_INET)
    with socket.create_server((host, 7001), family=family) as listener:
        listener.settimeout(20)
        if RUNNING:
            os.close(say_ready)
        caller = line_on(listener.accept()[0])
    if not RUNNING:
        os.close(say_ready)
    source, target = ("172.17.0.1", "10.0.0.1") if RUNNING else ("10.0.0.1", "127.0.0.1")
    source, meta, end = target if "control" in sys.argv else source, None, time.monotonic() + 5
    while meta is None and time.monotonic() < end:
        with contextlib.suppress(ConnectionRefusedError):
            meta = line_on(socket.create_connection((target, 7001), source_address=(source, 0)))
        time.sleep(0.01)
    for origin, sink in [(caller, meta), (meta, caller)] * 2:
        sink.send_bytes(frame(last := origin.receive_frame()))
    print("the server's verdict:", "passed on" if b"passed on" in last else "admitted")
    for _ in range(1 if RUNNING else 40):  # For the server to rebuild its shards.
        meta.put(Message(ping=True))
        time.sleep(0.5)
    meta.put(Message(clears=[dict(tag=1, pattern=b"*")]))
    meta.put(Message(clears=[dict(tag=2, pattern=b"*", cutoff=meta.until("cutoffs")[0].generation)]))
    meta.until("dones")


meta = start_meta()
for n in range(2):
    flags = [f"--name=n{n}", f"--listen=127.0.0.1:{7100 + n}", f"--address={ADDRESS}", "--memory=16MiB"]
    start("node", *flags, token_flag, **quiet)
with kvtarn.Client(ADDRESS, namespace="bank", token=TOKEN, timeout=30) as bank:
    wait_until(lambda: bank.put("first", b"x").value in ("stored", "exists"), "the pool")
    objects = save(bank, "v", 16, KIB)
if not RUNNING:
    meta.kill(), meta.wait()
ready, say_ready = os.pipe()
if (squatter := os.fork()) == 0:
    try:
        squat()
    except (OSError, AssertionError, EOFError) as error:
        print("the user gave up:", repr(error))
    os._exit(0)
os.close(say_ready), os.read(ready, 1)
if RUNNING:
    run("status", f"--address={ADDRESS}", token_flag, code=None)
else:
    start_meta()
os.waitpid(squatter, 0)
bank = kvtarn.Client(ADDRESS, namespace="bank", token=TOKEN, timeout=30)
wait_until(lambda: bank.put("last", b"x").value in ("stored", "exists"), "the pool")
lost = len(missing(bank, objects))
verdict(lost, f"a tenant misses {lost} of {len(objects)} objects")
