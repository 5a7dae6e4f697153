"""The restart gate says yes beside a node that is heard, and answers questions, but cannot move payload.

Each of four nodes has a machine of its own, on a network of jumbo frames. The first node has one fault:

  port      its switch port falls back to an MTU of 1,500 (the default)
  in, out   large packets are lost on their way to it, or from it
  error     the system call splice fails
  hang      that system call never returns
  splice    that system call is forbidden. The node then copies its bytes, so it must count as healthy
  vmsplice  the same for that one

Passes if the gate says no at once, `status` comes to name that node alone, the node itself may restart, and
all is well again once the fault is mended. No client is at work, so only the pool itself can notice.
"""

import ctypes
import errno
import json
import os
import platform
import struct
import subprocess
import sys
import tempfile
from typing import Any

import kvtarn
from harness import BINARY, MIB, missing, run, save, start, wait_until
from verdict import verdict

FAULT = sys.argv[1] if sys.argv[1:] else "port"
NODES = [f"gpu{number}" for number in range(4)]
ADDRESS, TOKEN = "10.77.0.1:7001", "the-pool-token-of-this-script"
POOL = [f"--address={ADDRESS}", f"--token={TOKEN}"]
QUIET: dict[str, Any] = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
SYSTEM_CALLS = {"x86_64": {"splice": 275, "vmsplice": 278}, "aarch64": {"splice": 76, "vmsplice": 75}}
SECCOMP = {"x86_64": 317, "aarch64": 277}


def sh(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


def filter_system_call() -> None:
    """In the node's process, before it starts. To hang, the call waits for a listener that never reads."""
    number = SYSTEM_CALLS[platform.machine()]["vmsplice" if FAULT == "vmsplice" else "splice"]
    error = errno.EIO if FAULT == "error" else errno.EPERM
    allow, notify, fail, new_listener = 0x7FFF0000, 0x7FC00000, 0x50000 | error, 8
    outcome, flags = (notify, new_listener) if FAULT == "hang" else (fail, 0)
    steps = [(0x20, 0, 0, 0), (0x15, 0, 1, number), (0x06, 0, 0, outcome), (0x06, 0, 0, allow)]
    code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
    program = struct.pack("HP", len(steps), ctypes.addressof(code))
    listener = ctypes.CDLL(None).syscall(SECCOMP[platform.machine()], 1, flags, program)
    assert listener >= 0
    if flags:
        os.set_inheritable(listener, True)


def start_node(name: str, *, filtered: bool = False) -> subprocess.Popen:
    flags = [f"--name={name}", f"--listen=10.77.0.1{name[-1]}:7101", "--memory=128MiB", *POOL]
    command = ["ip", "netns", "exec", name, str(BINARY), "node", *flags]
    return subprocess.Popen(
        command, preexec_fn=filter_system_call if filtered else None, close_fds=False, **QUIET
    )


def set_network(*, broken: bool) -> None:
    rule = f"iptables {'-A' if broken else '-D'} INPUT -m length --length 1501:65535 -j DROP"
    if FAULT == "port":
        sh(f"ip link set gpu0 mtu {1500 if broken else 9000}; ip link set hub mtu 9000")
    elif FAULT == "in":
        sh(f"ip netns exec gpu0 {rule}")
    elif FAULT == "out":
        for enter in ["", *(f"ip netns exec {name}" for name in NODES[1:])]:
            sh(f"{enter} {rule} -s 10.77.0.10")


def status() -> dict:
    return json.loads(run("status", "--json", *POOL).stdout)


def is_healthy() -> bool:
    return len((now := status())["nodes"]) == len(NODES) and not now["problems"]


def gate(name: str) -> str:
    return run("status", f"--may-restart={name}", "--no-reserve", *POOL, code=None).stdout.strip()


# Without gso_max_segs, packets would cross the bridge before they are cut into frames.
sh("""mount -t tmpfs tmpfs /run
    ip link add hub address 02:00:00:00:00:01 mtu 9000 gso_max_segs 1 type bridge
    ip addr add 10.77.0.1/24 dev hub
    ip link set hub up""")
for name in NODES:
    sh(f"""ip netns add {name}
        ip link add {name} mtu 9000 type veth peer name eth0 mtu 9000 netns {name}
        ip link set {name} master hub up
        ip -n {name} addr add 10.77.0.1{name[-1]}/24 dev eth0
        ip -n {name} link set eth0 gso_max_segs 1 up
        ip -n {name} link set lo up""")
subprocess.Popen(["etcd", f"--data-dir={tempfile.mkdtemp()}"], **QUIET)
start("meta", "--name=meta", f"--listen={ADDRESS}", f"--token={TOKEN}", "--etcd=127.0.0.1:2379", **QUIET)
is_filtered = FAULT in ("error", "splice", "hang", "vmsplice")
first, *_ = [start_node(name, filtered=is_filtered and name == "gpu0") for name in NODES]
wait_until(lambda: len(status()["nodes"]) == len(NODES), "the nodes to join")
wait_until(lambda: gate("gpu0" if is_filtered else "gpu1").startswith("Yes"), "the pool to settle")
wait_until(lambda: "yet to tell" not in gate("gpu1"), "the first node to attach")

if FAULT in ("splice", "vmsplice"):
    client = kvtarn.Client(ADDRESS, token=TOKEN, timeout=30)
    assert not missing(client, save(client, "key", 16, 4 * MIB))
    assert status()["nodes"][0]["payload_bytes_sent"] > MIB
    verdict(not (answer := gate("gpu1")).startswith("Yes"), f"the node serves, and the gate says: {answer}")

set_network(broken=True)
if not (answer := gate("gpu1")).startswith("No. gpu0 cannot move payload"):
    verdict(True, f"the gate says: {answer}")
problems = wait_until(lambda: status()["problems"], "the status to notice")
assert all(problem.startswith("gpu0: ") for problem in problems), problems
assert gate("gpu0").startswith("Yes")

set_network(broken=False)
if is_filtered:
    first.kill()
    first.wait()
    start_node("gpu0")
wait_until(lambda: is_healthy() and gate("gpu1").startswith("Yes"), "the pool to be healthy again")
verdict(False, f"the gate said: {answer} The status said: {problems}")
