"""Makes a machine the switch of a rack, whose servers are namespaces behind capped links.

Other machines see only this one's address. Each server has a port for its node, and one for plain sockets.
"""

import argparse
import contextlib
import subprocess
from collections.abc import Iterator
from pathlib import Path

from programs import shell
from schedule import ETCD_PEER_PORT, ETCD_PORT, META_PORT, MOST_NODES

NODE_PORT, SOCKETS_PORT = 7401, 7701  # Of the first server.
_INSIDE = "172.29"
_LINKS = "29"  # A group of devices.
_BURST_BYTES = 140_000  # As in bench/fleet.cc.


@contextlib.contextmanager
def _table(name: str, chains: str) -> Iterator[None]:
    shell(f"nft 'add table ip {name}; delete table ip {name}; table ip {name} {{\n{chains}\n}}'")
    try:
        yield
    finally:
        shell(f"nft delete table ip {name}")


def silenced() -> contextlib.AbstractContextManager[None]:
    """Meanwhile the pool hears nothing from this machine, not even that a connection has closed."""
    ports = f"{{ {ETCD_PORT}, {ETCD_PEER_PORT}, {META_PORT}, {NODE_PORT}-{NODE_PORT + MOST_NODES} }}"
    rules = f"tcp sport {ports} drop; tcp dport {ports} drop;"
    return _table("kvtarn_lost", f"chain leaving {{ type filter hook postrouting priority 0; {rules} }}")


def forwarding(host: str, servers: int) -> contextlib.AbstractContextManager[None]:
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    # An earlier run's namespaces outlive it while their closed sockets have bytes to send.
    subprocess.run(["ip", "link", "delete", "group", _LINKS], capture_output=True, check=False)
    ports = ", ".join(
        f"{first + n}: {_INSIDE}.{n}.2" for first in (NODE_PORT, SOCKETS_PORT) for n in range(servers)
    )
    inward = f"ip daddr {host} dnat to tcp dport map {{ {ports} }}"
    return _table(
        "kvtarn_rack",
        f"""chain arriving {{ type nat hook prerouting priority -100; {inward}; }}
            chain own {{ type nat hook output priority -100; {inward}; }}
            chain leaving {{ type nat hook postrouting priority 100
                oifname "port*" ip saddr {{ {_INSIDE}.0.0/16, {host} }} masquerade
                ip saddr {_INSIDE}.0.0/16 ip protocol tcp snat to {host}:32768-60999; }}""",
    )


class Server:
    """A network and a /dev/shm, which last as long as this process."""

    def __init__(self, number: int, args: argparse.Namespace) -> None:
        hold = "mount -nt tmpfs tmpfs /dev/shm && ip link set lo up && echo && exec sleep infinity"
        command = ["setpriv", "--pdeathsig=KILL", "unshare", "--net", "--mount", "sh", "-c", hold]
        self._holder = subprocess.Popen(command, stdout=subprocess.PIPE)
        if not (self._holder.stdout and self._holder.stdout.readline()):
            raise RuntimeError("cannot make a server's namespaces")
        self.pid, self._number, self._mtu = self._holder.pid, number, args.mtu
        self.enter = ["nsenter", f"--target={self.pid}", "--net", "--mount", "--wd=."]
        self._plug("eth0", number, ["default"])
        cap = f"root tbf rate {args.link}gbit burst {_BURST_BYTES} limit {args.queue}"
        shell(f"tc qdisc add dev port{number} {cap}")
        shell(f"tc qdisc add dev eth0 {cap}", self.enter)

    def own_ports(self, host: str) -> None:
        """A connection to one of its own ports then crosses no link, and has one address at both ends."""
        rules = "\n".join(
            f"ip rule add iif lo to {host} ipproto tcp {match} {first + self._number} table 7"
            for first in (NODE_PORT, SOCKETS_PORT)
            for match in ("dport", f"from {host} sport")
        )
        script = f"""
            echo 1 >/proc/sys/net/ipv4/conf/all/accept_local
            ip address add {host}/32 dev lo
            ip route del local {host} table local
            ip route add local {host} dev lo table 7
            {rules}
        """
        shell(script, self.enter)

    def bypass_link(self, hosts: list[str]) -> None:
        self._plug("eth1", self._number + 1, hosts)

    def _plug(self, device: str, port: int, destinations: list[str]) -> None:
        shell(f"""
            ip link add port{port} up mtu {self._mtu} type veth peer {device} mtu {self._mtu} netns {self.pid}
            ip link set port{port} group {_LINKS}
            ip address add {_INSIDE}.{port}.1/24 dev port{port}
        """)
        lines = [f"ip address add {_INSIDE}.{port}.2/24 dev {device}", f"ip link set {device} up"]
        lines += [f"ip route add {where} via {_INSIDE}.{port}.1" for where in destinations]
        shell("\n".join(lines), self.enter)
