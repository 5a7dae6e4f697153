"""Three etcd members are named by host name, as in the Helm chart. They restart one at a time, and each comes
back at a new address, as a pod does.

etcd never loses its quorum. 5 s after the last member is back, a metadata server is killed. It passes if
every metadata server reaches etcd by then, and restores are whole again within 5 s (promise 9). `control`
restarts the members at their old addresses. `descending` takes them in a StatefulSet's order. That shows it
only if the servers happen to try each member while it is away. The servers' HTTP library keeps a name's
address for 60 s, even if connecting to it fails.
"""

import sys
import time
import urllib.request

from harness.program import wait_until
from hosts import HUB, Site, prompt, publish, restore, sh
from verdict import verdict

site = Site()
hosts, addresses = site.dir / "hosts", {i: site.machine(f"pod{i}", 10 + i) for i in range(3)}


def write_names() -> None:
    with open(hosts, "r+") as file:  # In place, and always of one length.
        file.write("127.0.0.1 localhost\n" + "".join(f"{ip} etcd-{i}.test\n" for i, ip in addresses.items()))


def start_member(i: int, pod: str) -> None:
    cluster = ",".join(f"etcd-{n}=http://etcd-{n}.test:2380" for n in range(3))
    site.spawn(
        f"etcd-{i}",
        "etcd",
        f"--name=etcd-{i}",
        f"--data-dir={site.dir}/etcd-{i}",
        f"--initial-cluster={cluster}",
        f"--listen-client-urls=http://{addresses[i]}:2379",
        f"--listen-peer-urls=http://{addresses[i]}:2380",
        f"--advertise-client-urls=http://etcd-{i}.test:2379",
        f"--initial-advertise-peer-urls=http://etcd-{i}.test:2380",
        "--heartbeat-interval=30",
        "--election-timeout=300",
        "--pre-vote=true",
        on=pod,
    )


def is_healthy(i: int) -> bool:
    try:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        return b"true" in direct.open(f"http://etcd-{i}.test:2379/health", timeout=1).read()
    except OSError:
        return False


hosts.touch()
write_names()
(site.dir / "nsswitch").write_text("hosts: files\n")
sh(f"mount --bind {hosts} /etc/hosts; mount --bind {site.dir}/nsswitch /etc/nsswitch.conf")
for i in range(3):
    start_member(i, f"pod{i}")
site.address = ",".join(f"{HUB}:{7001 + i}" for i in range(3))
urls = ",".join(f"http://etcd-{i}.test:2379" for i in range(3))
for i in range(3):
    site.server("meta", f"meta-{i}", f"--listen={HUB}:{7001 + i}", f"--etcd={urls}")
    site.node(f"node-{i}", f"--listen={HUB}:{7101 + i}")
site.wait_healthy(3)
client, saved = site.client(), prompt(16)
assert publish(client, *saved)[0] == "stored"
time.sleep(65)  # So that nothing is left of the lookups at start-up.

began = time.monotonic()
for i in sorted(range(3), reverse="descending" in sys.argv):
    site.processes[f"etcd-{i}"].terminate()
    site.processes[f"etcd-{i}"].wait()
    time.sleep(2)
    pod = f"pod{i}"
    if "control" not in sys.argv:
        sh(f"ip link del {pod}")
        addresses[i] = site.machine(pod := f"new{i}", 20 + i)
        write_names()
    start_member(i, pod)
    wait_until(lambda: all(map(is_healthy, range(3))), "the member to return")
print(f"etcd was rolled in {time.monotonic() - began:.0f} s")
time.sleep(5)
wait_until(lambda: all(map(is_healthy, range(3))), "all of etcd")
print("problems:", problems := site.status()["problems"])

site.processes["meta-0"].kill()
began = time.monotonic()
wait_until(lambda: restore(client, *saved)[0] == "whole", "a whole restore", timeout=120)
outage = time.monotonic() - began
verdict(
    outage > 5 or bool(problems),
    f"with all of etcd healthy, status listed {len(problems)} problems, "
    f"and no restore was whole for {outage:.1f} s after one metadata server died",
)
