"""A replay that makes its own fleet (bench/fleet.h), as it looks from outside, through /proc.

This asks nothing of the benchmark but its flags and its report, so it measures older builds in the same way.
"""

import contextlib
import ctypes
import http.client
import json
import signal
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from slicing import Request, cold_prompts

FULL = 0.95
MOST_FILLS = 12
POLL_S = 0.05
READING_EVERY_S = 1
HEADER_BYTES = 66  # Of Ethernet, IP and TCP.
# A client leaves its link's files in /dev/shm.
WITH_OWN_SHM = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "-"]
# With this, a node's callers seem to be on its own server.
AS_IF_LOCAL = """table ip fill {{ chain arrivals {{
    type nat hook input priority 100; tcp dport {port} snat to {host};
}}; }}"""


class RunFailed(Exception):
    pass


@dataclass(frozen=True)
class Reading:
    """Counters, so many seconds into the replay.

    The replay's own `traffic` will not do: it asks each node, which on these links can take nine seconds.
    """

    at_s: float
    meta_packets: int  # From the servers. Those among the metadata servers and etcd are left out.
    sent_bytes: int  # The nodes' payload, by their heartbeats.
    loopback_bytes: int  # Payload that stayed within a server.


def output_of(*command: str, given: str = "") -> str:
    ran = subprocess.run(command, input=given, capture_output=True, text=True, check=False)
    if ran.returncode != 0:
        raise RunFailed(f"{' '.join(command)}: {ran.stderr.strip()[-500:]}")
    return ran.stdout


def beside(pid: int, *command: str, given: str = "") -> str:
    """Runs the command in that process's network."""
    return output_of("nsenter", f"--net=/proc/{pid}/ns/net", *command, given=given)


def status_page(pid: int, address: str, token: str) -> dict[str, Any] | None:
    """None if the metadata server with that pid gives none."""

    def fetch() -> dict[str, Any] | None:
        with open(f"/proc/{pid}/ns/net") as network:
            if ctypes.CDLL(None).setns(network.fileno(), 0) != 0:
                raise RunFailed("cannot enter the fleet's switch, which takes root")
        with (
            contextlib.suppress(OSError, http.client.HTTPException),
            contextlib.closing(http.client.HTTPConnection(address, timeout=2)) as connection,
        ):
            connection.request("GET", "/status.json", headers={"Authorization": f"Bearer {token}"})
            if (reply := connection.getresponse()).status == 200:
                return dict(json.load(reply))
        return None

    with ThreadPoolExecutor(1) as thread:  # Which stays in that network until it ends.
        return thread.submit(fetch).result()


def loopback(pid: int) -> tuple[int, int]:
    """The bytes and the packets of that process's loopback device."""
    words = Path(f"/proc/{pid}/net/dev").read_text().partition(" lo:")[2].split()
    return int(words[0]), int(words[1])


def delivered_packets(pid: int) -> int:
    names, counts = (line.split() for line in Path(f"/proc/{pid}/net/snmp").read_text().splitlines()[:2])
    return int(counts[names.index("InDelivers")])


class WatchedReplay:
    """Call `await_nodes`, perhaps `fill`, and then `watch`. The metadata servers are in the switch."""

    def __init__(self, binary: str, process: subprocess.Popen[bytes], servers: int) -> None:
        self.binary, self.process, self.servers = binary, process, servers
        self.commands: dict[int, list[str]] = {}  # Of the replay's children that are servers, by pid.
        self.forks = 0  # Its other children, nearly all of which are clients.

    def await_nodes(self) -> None:
        while len(self._pids("node")) < self.servers:
            self._look()

    def fill(self, shapes: list[Request], folder: Path) -> None:
        """Publishes cold prompts until the pool is full. The replay's clock waits for that.

        They are older than all of the replay's, so its ideal LRU would drop them first, and is as it was.
        """
        self.process.send_signal(signal.SIGSTOP)
        if self._has_begun():
            raise RunFailed("the replay began before the pool could be filled")
        with self._uncapped():
            for _ in range(MOST_FILLS):
                used, memory = self._memory()
                if used >= FULL * memory:
                    break
                # With its parity, a byte takes up to one and a half.
                self._publish(cold_prompts(shapes, max((memory - used) / 1.3, memory / 20)), folder)
            else:
                raise RunFailed(f"the pool fills only to {used / memory:.1%}")
        self.process.send_signal(signal.SIGCONT)

    def watch(self, token: str) -> list[Reading]:
        """Returns when the replay ends."""
        while not self._has_begun():
            self._look()
        began, readings = time.monotonic(), []
        switch, nodes = self._pids("meta")[0], self._pids("node")
        with contextlib.suppress(OSError):  # The servers end before the replay does.
            while self.process.poll() is None:
                if page := status_page(switch, self._flag(switch, "--http"), token):
                    sent = sum(node["sent"] for node in page["nodes"])
                    within = sum(size - HEADER_BYTES * packets for size, packets in map(loopback, nodes))
                    packets = delivered_packets(switch) - loopback(switch)[1]
                    readings.append(Reading(time.monotonic() - began, packets, sent, within))
                time.sleep(READING_EVERY_S)
        self.process.wait()
        if len(readings) < 2:
            raise RunFailed("the metadata servers gave no status")
        return readings

    def _look(self) -> None:
        time.sleep(POLL_S)
        if self.process.poll() is not None:
            raise RunFailed("the replay ended early")
        pid = self.process.pid
        others = set(map(int, Path(f"/proc/{pid}/task/{pid}/children").read_text().split()))
        others -= self.commands.keys()
        self.forks = len(others)
        for child in others:
            with contextlib.suppress(OSError):
                command = Path(f"/proc/{child}/cmdline").read_text().split("\0")
                if command[1:2] in (["node"], ["meta"]):
                    self.commands[child] = command

    def _has_begun(self) -> bool:
        """A replay forks its clients while it has one thread, and starts another with its clock."""
        return self.forks > self.servers and len(list(Path(f"/proc/{self.process.pid}/task").iterdir())) > 1

    def _pids(self, role: str) -> list[int]:
        return [pid for pid, command in self.commands.items() if command[1] == role]

    def _flag(self, pid: int, name: str) -> str:
        words = [part for word in self.commands[pid] for part in word.split("=", 1)]
        return words[words.index(name) + 1]

    def _call(self, *words: str) -> str:
        address = self._flag(self._pids("node")[0], "--address")
        command = [*WITH_OWN_SHM, self.binary, *words, f"--address={address}", "--json"]
        return beside(self._pids("meta")[0], *command)

    def _memory(self) -> tuple[int, int]:
        """What is in use and what there is, once every node has joined."""
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            time.sleep(0.5)
            with contextlib.suppress(RunFailed):
                nodes = json.loads(self._call("status"))["nodes"]
                if sum(node["up"] and not node["unattached_shards"] for node in nodes) == self.servers:
                    return sum(n["memory_used_bytes"] for n in nodes), sum(n["memory_bytes"] for n in nodes)
        raise RunFailed("the pool is not healthy")

    def _publish(self, prompts: Iterator[Request], folder: Path) -> None:
        trace = folder / "cold.jsonl"
        trace.write_text("".join(json.dumps(prompt) + "\n" for prompt in prompts))
        flags = "--link=100 --load=3 --scale=1 --memory=32MB --clients=3 --client-threads=1 --timeout=30s"
        self._call("bench", "replay", str(trace), *flags.split(), "--near-copies=false")

    @contextlib.contextmanager
    def _uncapped(self) -> Iterator[None]:
        """Lets the switch send to the nodes at any rate.

        A node remembers the best rate that its link has carried, but leaves out callers on its own
        server. So the switch must pass for one of those, or the run would begin with a false rate.
        """
        switch = self._pids("meta")[0]
        caps = self._caps(switch)
        for node in self._pids("node"):
            host, port = self._flag(node, "--listen").split(":")
            beside(node, "nft", AS_IF_LOCAL.format(host=host, port=port))
        beside(switch, "tc", "-batch", "-", given="".join(f"qdisc del dev {port} root\n" for port in caps))
        yield
        add = "qdisc add dev {} root handle 1: tbf rate {rate}bps burst {burst} limit {limit}\n"
        beside(
            switch, "tc", "-batch", "-", given="".join(add.format(port, **cap) for port, cap in caps.items())
        )
        for node in self._pids("node"):
            beside(node, "nft", "delete table ip fill")
        if self._caps(switch) != caps:
            raise RunFailed("the links are not as they were before the fill")

    def _caps(self, switch: int) -> dict[str, dict[str, int]]:
        queues = json.loads(beside(switch, "tc", "-raw", "-json", "qdisc", "show"))
        return {queue["dev"]: queue["options"] for queue in queues if queue["kind"] == "tbf"}
