"""Servers in racks, as network namespaces. Each has a capped link, and each rack a capped uplink."""

import ctypes
import json
import subprocess
from dataclasses import dataclass

# Whatever runs under this has a network of its own, and takes its processes with it when it ends.
ISOLATE = ["unshare", "--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]
MTU = 9000
SPINE_ADDRESS = "10.1.0.1"
_CLONE_NEWNET = 0x40000000


def _shell(script: str) -> str:
    return subprocess.run(["sh", "-e"], input=script, text=True, check=True, stdout=subprocess.PIPE).stdout


def _cap(bytes_per_s: float, queue_bytes: float) -> str:
    burst = max(32768, bytes_per_s / 1000)
    return f"root tbf rate {bytes_per_s:.0f}bps burst {burst:.0f} limit {queue_bytes:.0f}"


def server_address(server: int) -> str:
    return f"10.1.1.{server + 1}"


def meta_address(index: int) -> str:
    return f"10.1.2.{index + 1}"


def entering(host: str) -> list[str]:
    """The start of a command that runs on that host."""
    return ["nsenter", f"--net=/run/netns/{host}"]


def move_to(host: str) -> None:
    with open(f"/run/netns/{host}") as space:
        assert ctypes.CDLL(None).setns(space.fileno(), _CLONE_NEWNET) == 0


@dataclass(frozen=True)
class Fabric:
    servers: int
    racks: int
    link_bytes_per_s: float
    uplink_bytes_per_s: float
    queue_s: float  # Of an uplink.

    @property
    def capacity(self) -> float:
        """The bytes a second between random servers that fill the uplinks. Some stay in their rack."""
        return self.racks * self.uplink_bytes_per_s / (1 - 1 / self.racks)

    def build(self, metas: int) -> None:
        """For a process with a network of its own. The uplinks have no cap yet."""
        script = f"""
            mount -t tmpfs none /run
            ip link set lo up
            ip link add spine up mtu {MTU} type bridge
            ip address add {SPINE_ADDRESS}/16 dev spine
        """
        for rack in range(self.racks):
            script += f"""
                ip link add rack{rack} up type bridge
                ip link add out{rack} mtu {MTU} type veth peer in{rack} mtu {MTU}
                ip link set out{rack} master rack{rack} up
                ip link set in{rack} master spine up
            """
        for server in range(self.servers):
            host, cap = f"server{server}", _cap(self.link_bytes_per_s, 1e6)
            script += self._host(host, server_address(server), server % self.racks)
            script += f"tc qdisc add dev {host} {cap}; tc -n {host} qdisc add dev eth0 {cap}\n"
        _shell(script + "".join(self._host(f"meta{i}", meta_address(i), i) for i in range(metas)))

    @staticmethod
    def _host(name: str, address: str, rack: int) -> str:
        """Reno is the one choice that any namespace may make. A burst must fit a cap's bucket."""
        return f"""
            ip netns add {name}
            ip link add {name} mtu {MTU} type veth peer eth0 mtu {MTU} netns {name}
            ip link set {name} master rack{rack} up
            ip -n {name} link set lo up
            ip -n {name} address add {address}/16 dev eth0
            ip -n {name} link set eth0 gso_max_segs 2 up
            {" ".join(entering(name))} sh -c 'echo reno >/proc/sys/net/ipv4/tcp_congestion_control'
        """

    def cap_uplinks(self) -> None:
        cap = _cap(self.uplink_bytes_per_s, self.uplink_bytes_per_s * self.queue_s)
        _shell("\n".join(f"tc qdisc add dev {device} {cap}" for device in self._uplinks()))

    def _uplinks(self) -> list[str]:
        return [f"{way}{rack}" for way in ("out", "in") for rack in range(self.racks)]

    def carried(self) -> dict[str, int]:
        """So far: by all uplinks and by the busiest, and the packets to and from the metadata servers."""
        queues = [each for each in json.loads(_shell("tc -s -j qdisc")) if each["dev"] in self._uplinks()]
        metas = [each["stats64"] for each in json.loads(_shell("ip -s -j link")) if "meta" in each["ifname"]]
        totals = {name: sum(queue[name] for queue in queues) for name in ("bytes", "packets", "drops")}
        totals["meta_packets"] = sum(each[way]["packets"] for each in metas for way in ("rx", "tx"))
        return totals | {queue["dev"]: queue["bytes"] for queue in queues}
