"""An address for each process and, where namespaces are allowed, a router that can drop and slow packets."""

import contextlib
import json
import os
import random
import subprocess
from collections.abc import Iterator
from pathlib import Path

# Whatever runs under this has a network of its own, and takes its processes with it when it ends.
ISOLATE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
if os.geteuid() != 0:
    ISOLATE.append("--map-root-user")
ROUTER = "router"  # In a link: the process that made the network, and its children.
_CAP = "tbf rate {}mbit burst 128k latency 100ms"
_PREPARE = """
    mount -t tmpfs none /run
    mkdir /run/kvtarn-links  # So a client finds a node, as a pod would.
    ip link set lo up
    echo 1 >/proc/sys/net/ipv4/ip_forward
"""


def _shell(script: str) -> None:
    subprocess.run(["sh", "-e"], input=script, text=True, check=True)  # It may be too long for an argument.


def namespaces_are_allowed(*, firewall: bool = False) -> bool:
    trial = f"""{_PREPARE}
        ip netns add x
        ip link add x type veth peer eth0 netns x
        ip rule add to 10.0.0.1 iif x blackhole
    """
    trial += "iptables -w -A INPUT -j DROP" * firewall
    return subprocess.run([*ISOLATE, "sh", "-ec", trial], capture_output=True).returncode == 0


class _OneMachine:
    """Each process has a host, and so a link, of its own."""

    token = None

    def here(self, names: list[str]) -> list[str]:
        return names

    def beside(self, names: list[str]) -> list[str]:
        return names


class Loopback(_OneMachine):
    can_cut = False

    def __init__(self, names: list[str]) -> None:
        block = ".".join(str(random.SystemRandom().randrange(1, 255)) for _ in range(2))
        self.hosts = {name: f"127.{block}.{i + 1}" for i, name in enumerate(names)}

    def enter(self, name: str) -> list[str]:
        return []


class Routed(_OneMachine):
    """For a process that runs under ISOLATE. It is the router, and so can always reach every host."""

    can_cut = True

    def __init__(self, names: list[str]) -> None:
        assert Path("/proc/net/route").read_text().count("\n") <= 1, "this network is not our own"
        self.hosts = {name: f"10.0.{i}.2" for i, name in enumerate(names)}
        _shell(_PREPARE)
        for i, name in enumerate(names):
            _shell(f"""
                ip netns add {name}
                ip link add {name} type veth peer eth0 netns {name}
                ip address add 10.0.{i}.1/24 dev {name}
                ip link set {name} up
                ip -n {name} address add 10.0.{i}.2/24 dev eth0
                ip -n {name} link set lo up
                ip -n {name} link set eth0 up
                ip -n {name} route add default via 10.0.{i}.1
            """)

    def enter(self, name: str) -> list[str]:
        """The start of a command that runs on that host."""
        return ["nsenter", f"--net=/run/netns/{name}"]

    @contextlib.contextmanager
    def dropping(self, links: list[tuple[str | None, str | None]]):
        """Silently loses what each pair's first sends to its second. None is everybody."""
        rules = []
        for sender, receiver in links:
            if ROUTER in (sender, receiver):
                rules.append(self._router_rule(sender, receiver))
                continue
            sender, receiver = (self.hosts.get(name, "10.0.0.0/16") for name in (sender, receiver))
            rules += [
                f"ip rule {{rule}} from {sender} to {receiver} iif {name} blackhole"
                for name, host in self.hosts.items()
                if sender in (host, "10.0.0.0/16")
            ]
        _shell("\n".join(rule.format(rule="add", filter="-A") for rule in rules))
        try:
            yield
        finally:
            _shell("\n".join(rule.format(rule="del", filter="-D") for rule in rules))

    def _router_rule(self, sender: str, receiver: str) -> str:
        """Routing cannot lose these silently, so the receiver's firewall does."""
        source, where = (
            (self.hosts[sender], [])
            if receiver == ROUTER
            else (self.hosts[receiver][:-1] + "1", self.enter(receiver))
        )
        return " ".join([*where, f"iptables -w {{filter}} INPUT -s {source} -j DROP"])

    @contextlib.contextmanager
    def losing_payload(self, names: list[str], spared: list[str]) -> Iterator[None]:
        """These hosts lose large packets, as behind a wrong MTU, except among themselves and the spared."""
        rules = []
        for chain, end in ("INPUT", "-s"), ("OUTPUT", "-d"):
            rules += [f"{chain} {end} {self.hosts[name]} -j ACCEPT" for name in names + spared]
            rules.append(f"{chain} -m length --length 1450: -j DROP")

        def apply(verb: str) -> None:
            hosts = [" ".join(self.enter(name)) for name in names]
            _shell("\n".join(f"{host} iptables -w {verb} {rule}" for host in hosts for rule in rules))

        apply("-A")
        try:
            yield
        finally:
            apply("-D")

    @contextlib.contextmanager
    def losing(self, name: str | None, share: float) -> Iterator[None]:
        """Loses that share of a host's packets, each way and at random. None is every host."""
        ways = [f"-i {name}", f"-o {name}"] if name else [""]
        rules = [f"FORWARD {way} -m statistic --mode random --probability {share} -j DROP" for way in ways]
        _shell("\n".join(f"iptables -w -A {rule}" for rule in rules))
        try:
            yield
        finally:
            _shell("\n".join(f"iptables -w -D {rule}" for rule in rules))

    @contextlib.contextmanager
    def capped(self, names: list[str], mbit_per_s: int):
        """Caps these hosts' links each way. A packet that would wait over 100 ms is lost."""

        def on_both_ends(verb: str, queue: str = "") -> None:
            for name in names:
                _shell(f"""
                    tc qdisc {verb} dev {name} root {queue}
                    tc -n {name} qdisc {verb} dev eth0 root {queue}
                """)

        on_both_ends("add", _CAP.format(mbit_per_s))
        try:
            yield
        finally:
            on_both_ends("del")


class Machines:
    """One of several real machines, as root. Each sees to its own end of every link."""

    can_cut = True
    _CHAIN = "kvtarn-faults"
    _INBOUND = "kvtarn-in"  # A device through which what arrives is passed, since only senders have queues.

    def __init__(self, hosts: dict[str, str], own: str, token: str) -> None:
        self.hosts, self.token, self._own = hosts, token, own
        self._others = set(hosts.values()) - {own}
        route = subprocess.check_output(["ip", "-json", "route", "get", min(self._others)])
        self._device = json.loads(route)[0]["dev"]

    def __enter__(self) -> "Machines":
        self.__exit__()
        _shell(f"iptables -w -N {self._CHAIN}; iptables -w -I INPUT -j {self._CHAIN}")
        return self

    def __exit__(self, *_: object) -> None:
        undo = f"iptables -w -D INPUT -j {self._CHAIN}; iptables -w -F {self._CHAIN}"
        subprocess.run(f"{undo}; iptables -w -X {self._CHAIN}", shell=True, capture_output=True)
        self._uncap()

    def enter(self, name: str) -> list[str]:
        return []

    def here(self, names: list[str]) -> list[str]:
        """Those of them that run on this machine."""
        return [name for name in names if self.hosts[name] == self._own]

    def beside(self, names: list[str]) -> list[str]:
        """These, and all that share a machine with one."""
        return [name for name, host in self.hosts.items() if host in map(self.hosts.get, names)]

    @contextlib.contextmanager
    def dropping(self, links: list[tuple[str | None, str | None]]):
        senders = set()
        for sender, receiver in links:
            if receiver is None or self.here([receiver]):
                senders |= self._others & {self.hosts[sender]} if sender else self._others

        def rules(verb: str) -> None:
            _shell("\n".join(f"iptables -w {verb} {self._CHAIN} -s {host} -j DROP" for host in senders))

        rules("-A")
        try:
            yield
        finally:
            rules("-D")

    @contextlib.contextmanager
    def capped(self, names: list[str], mbit_per_s: int):
        """Caps this machine's link if any are named."""
        if names:
            _shell(f"""
                ip link add {self._INBOUND} up type ifb
                tc qdisc add dev {self._INBOUND} root {_CAP.format(mbit_per_s)}
                tc qdisc add dev {self._device} root {_CAP.format(mbit_per_s)}
                tc qdisc add dev {self._device} ingress
                tc filter add dev {self._device} ingress u32 match u32 0 0 \
                    action mirred egress redirect dev {self._INBOUND}
            """)
        try:
            yield
        finally:
            self._uncap()

    def _uncap(self) -> None:
        if Path("/sys/class/net", self._INBOUND).exists():
            undo = f"tc qdisc del dev {self._device} ingress; tc qdisc del dev {self._device} root"
            subprocess.run(f"{undo}; ip link del {self._INBOUND}", shell=True, capture_output=True)
