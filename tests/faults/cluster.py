"""A pool and its clients, each started by itself as docs/operations.md describes, on a
host of its own."""

import contextlib
import json
import os
import secrets
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass, replace
from pathlib import Path

import audit
from harness import BINARY, wait_until
from history import FaultLog, rack_of

ETCDS = ["etcd-a", "etcd-b", "etcd-c"]
METAS = ["meta-a", "meta-b", "meta-c"]
NODES = [f"store-{letter}" for letter in "abcde"]
CLIENTS = ["client-a", "client-b", "client-c"]
# These use near copies. The others read nothing but pieces, so that no near copy hides a loss.
NEAR = CLIENTS[:2]
AUDITOR = "client-audit"
RANKS = ["client-rank-a", "client-rank-b", "client-rank-c"]  # They share buffers, on the auditor's host.
SERVERS = ETCDS + METAS + NODES
_HERE = Path(__file__).parent
_ROOMY_S = 150


@dataclass(frozen=True)
class Shape:
    memory: str
    ssd: str
    prompts_per_s: float
    full: bool = True
    has_budget: bool = False  # Its SSDs have the default write budget. So it evicts long before it is full.
    has_ailing_drives: bool = False  # They lag, fill and fail, and the nodes of one rack have none.
    # Clients also hint, wait and share buffers; packets are lost; and etcd is restored.
    is_harsh: bool = False
    nodes_in_a_rack: int = 1  # There are five racks, which are labelled only if this is more than 1.
    threads: int = 2  # That move bytes, in each node and client. 0 leaves that to them.
    acts: tuple[str, ...] = ()  # What an operator does to it, in place of the nemesis. The first comes first.

    @property
    def racks(self) -> list[list[str]]:
        if self.nodes_in_a_rack == 1:
            return [[name] for name in NODES]
        return [[f"{name}{i + 1}" for i in range(self.nodes_in_a_rack)] for name in NODES]

    @property
    def nodes(self) -> list[str]:
        return [name for rack in self.racks for name in rack]

    @property
    def servers(self) -> list[str]:
        return ETCDS + METAS + self.nodes

    @property
    def clients(self) -> list[str]:
        return CLIENTS + RANKS * self.is_harsh

    def lasting(self, seconds: float) -> "Shape":
        """In a long run, a pool that must not fill gets the same number of prompts, spread more thinly."""
        if self.full or seconds <= _ROOMY_S:
            return self
        return replace(self, prompts_per_s=self.prompts_per_s * _ROOMY_S / seconds)


SHAPES = {
    # It turns over in about the length of a lease, so eviction always presses on readers.
    "memory": Shape(memory="48MiB", ssd="", prompts_per_s=30),
    "ssd": Shape(memory="32MiB", ssd="96MiB", prompts_per_s=25),
    # Nothing may be evicted, so every object must outlast the faults that spare enough of its replicas.
    "roomy": Shape(memory="512MiB", ssd="", prompts_per_s=2, full=False),
    # The same, with nodes enough for the most pieces, racks that fail whole, and no setting tuned.
    "racks": Shape(memory="256MiB", ssd="", prompts_per_s=2, full=False, nodes_in_a_rack=2, threads=0),
}
OPERATED = {
    # It begins with no labels, and may evict nothing, even with a rack drained and another destroyed.
    "operated": Shape(
        memory="384MiB",
        ssd="",
        prompts_per_s=1,
        full=False,
        nodes_in_a_rack=2,
        acts=(
            "label",
            "relabel",
            "ask_each",
            "drain_node",
            "drain_rack",
            "retire",
            "retire_dead",
            "cut_off",
            "outstay",
        ),
    ),
    "rolled": Shape(
        memory="32MiB",
        ssd="64MiB",
        prompts_per_s=4,
        nodes_in_a_rack=2,
        acts=("roll", "ask_each", "drain_rack", "retire"),
    ),
}

SPACIOUS = {
    # Its memory overflows to SSD, and nothing may be evicted, whatever becomes of the drives.
    "shelved": Shape(memory="48MiB", ssd="512MiB", prompts_per_s=2, full=False),
    "budget": Shape(memory="32MiB", ssd="256MiB", prompts_per_s=8, has_budget=True),
    "ailing": Shape(
        memory="16MiB", ssd="384MiB", prompts_per_s=2, full=False, nodes_in_a_rack=2, has_ailing_drives=True
    ),
}

HARSH = {"harsh": Shape(memory="32MiB", ssd="96MiB", prompts_per_s=15, is_harsh=True)}

# It is run only when it is named.
LARGE = {"hundred": Shape(memory="48MiB", ssd="", prompts_per_s=60, nodes_in_a_rack=20, threads=1)}


class Cluster:
    """Evidence goes to `folder`."""

    def __init__(
        self,
        folder: Path,
        shape: Shape,
        network,
        seed: int,
        *,
        disks: Path | None = None,
    ) -> None:
        self.folder, self.shape, self.network = folder, shape, network
        self.faults = FaultLog(folder)
        is_labelled = shape.nodes_in_a_rack > 1 and "label" not in shape.acts
        self.labels = {name: rack_of(name) for name in shape.nodes if is_labelled}  # For a node's next start.
        self._disks = disks or folder / "disks"
        self._seed = seed
        self._running: dict[str, subprocess.Popen] = {}
        self.address = ",".join(f"{network.hosts[name]}:7001" for name in METAS)
        os.environ["KVTARN_TOKEN"] = network.token or secrets.token_hex(16)
        self._ailing_drive = self._disks / "ailing_drive.so"
        if shape.has_ailing_drives:
            self._disks.mkdir(mode=0o700, parents=True, exist_ok=True)
            flags = ["-std=c++20", "-shared", "-fPIC", "-o", self._ailing_drive]
            subprocess.run(["c++", *flags, _HERE / "ailing_drive.cc"], check=True)

    def disk(self, name: str) -> Path:
        return self._disks / name

    def drives(self, name: str) -> list[Path]:
        """A node's SSDs. Some nodes have one, and some two."""
        return [self.disk(name) / f"drive-{i}" for i in range(1 + self.shape.nodes.index(name) % 2)]

    @contextlib.contextmanager
    def ailing(self, ailment: str, names: list[str]) -> Iterator[None]:
        """Meanwhile, those nodes' drives "lag", "fill" or "fail"."""
        switches = [self.disk(name).with_suffix(f".{ailment}") for name in names]
        for switch in switches:
            switch.touch()
        yield
        for switch in switches:
            switch.unlink()

    def kept_memory(self, name: str) -> Path:
        return self.disk(name).with_suffix(".memory")

    def start(self, *names: str, flags: tuple[str, ...] = ()) -> None:
        for name in names:
            self.disk(name).mkdir(mode=0o700, parents=True, exist_ok=True)
            command = ["setpriv", "--pdeathsig=KILL"] * (not self.network.can_cut)
            command += self.network.enter(_host_of(name))
            if self.shape.has_ailing_drives and name in self.shape.nodes:
                command += ["env", f"LD_PRELOAD={self._ailing_drive}", f"AILMENTS={self.disk(name)}"]
                command += [f"ASAN_OPTIONS=verify_asan_link_order=0:{os.environ.get('ASAN_OPTIONS', '')}"]
            with open(self.folder / f"{name}.log", "a") as log:
                words = map(str, [*command, *self._command(name), *flags])
                self._running[name] = subprocess.Popen(list(words), stdout=log, stderr=log)

    def send_signal(self, number: int, *names: str) -> None:
        for name in names:
            self._running[name].send_signal(number)

    def end(self, number: int, *names: str, timeout: float = 60, kill_after: float | None = None) -> None:
        """Fails if one had died by itself, or does not stop cleanly when asked to."""
        self.expect_running(*names)
        self.send_signal(number, *names)
        if kill_after is not None:
            time.sleep(kill_after)
            self.send_signal(number := signal.SIGKILL, *names)
        for name in names:
            code = self._running[name].wait(timeout)
            assert code in (0, -number), f"{name} exited with {code}"
            del self._running[name]

    def wait_ended(self, *names: str) -> None:
        """For those that must exit by themselves."""
        for name in names:
            self._running[name].wait(60)
            del self._running[name]

    def expect_running(self, *names: str) -> None:
        for name in names:
            assert self._running[name].poll() is None, f"{name} died by itself: {self._running[name].poll()}"

    def wait_ready(self) -> None:
        def ready() -> bool:
            pool = audit.status(BINARY, self.address)
            nodes = len(self.shape.nodes)
            return pool and not pool["problems"] and len(pool["nodes"]) == nodes and len(pool["meta"]) == 3

        wait_until(ready, "a ready pool", 120)

    def set_quota(self, size: str) -> None:
        """One for all the namespaces."""
        subprocess.run(
            [BINARY, "quota", "*", size, "--address", self.address], check=True, capture_output=True
        )

    def wait_trusted(self, node: str) -> None:
        """Until the node answers for itself, and `kvtarn status` names it in no problem."""

        def trusted() -> bool:
            pool = audit.status(BINARY, self.address) or {"nodes": []}
            is_up = any(one["name"] == node and one["up"] for one in pool["nodes"])
            return is_up and not any(node in problem for problem in pool["problems"])

        wait_until(trusted, f"{node} to have checked its disk", 120)

    def replace_etcd(self, name: str) -> None:
        """Brings back a stopped member whose disk cannot be trusted, as a learner first."""
        others = ",".join(self.url(other, 2379) for other in ETCDS if other != name)

        def etcdctl(*words: str) -> str | None:
            command = ["etcdctl", "--endpoints", others, "--write-out=json", "member", *words]
            result = subprocess.run(command, capture_output=True, text=True)
            return result.stdout if result.returncode == 0 else None

        def member() -> dict:
            members = json.loads(wait_until(lambda: etcdctl("list"), "etcd's members"))["members"]
            return next((m for m in members if m["peerURLs"] == [self.url(name, 2380)]), {})

        old = member()["ID"]
        wait_until(lambda: etcdctl("remove", f"{old:x}") or not member(), f"{name} to be removed")
        shutil.rmtree(self.disk(name))
        add = ("add", name, "--learner", "--peer-urls", self.url(name, 2380))
        wait_until(lambda: etcdctl(*add) or member(), f"{name} to be added")
        new = wait_until(lambda: (found := member().get("ID")) != old and found, f"{name} to be listed")

        def promoted() -> bool:
            if name not in self._running or self._running[name].poll() is not None:  # It asked a laggard.
                self.start(name, flags=("--initial-cluster-state=existing",))
            return etcdctl("promote", f"{new:x}") or not member().get("isLearner")

        wait_until(promoted, f"{name} to be promoted")

    def close(self) -> None:
        for process in self._running.values():
            process.send_signal(signal.SIGKILL)
            process.wait()
        shutil.rmtree(self._disks, ignore_errors=True)

    def url(self, name: str, port: int = 2379) -> str:
        return f"http://{self.network.hosts[name]}:{port}"

    def _command(self, name: str) -> list[object]:
        host = self.network.hosts[_host_of(name)]
        if name in ETCDS:
            settings = {
                "name": name,
                "data-dir": self.disk(name),
                "listen-client-urls": self.url(name, 2379),
                "advertise-client-urls": self.url(name, 2379),
                "listen-peer-urls": self.url(name, 2380),
                "initial-advertise-peer-urls": self.url(name, 2380),
                "initial-cluster": ",".join(f"{one}={self.url(one, 2380)}" for one in ETCDS),
                "heartbeat-interval": 30,
                "election-timeout": 300,
                "pre-vote": "true",
                "strict-reconfig-check": "false",
            }
            return ["etcd", *_flags(settings)]
        if name in METAS:
            etcd = ",".join(self.url(one, 2379) for one in ETCDS)
            return [
                BINARY,
                "meta",
                *_flags({"name": name, "listen": f"{host}:7001", "etcd": etcd, "log-level": "debug"}),
            ]
        settings = {"name": name, "address": self.address}
        if name in self.shape.nodes:
            port = 7101 + self.shape.nodes.index(name)
            settings |= {"listen": f"{host}:{port}", "memory": self.shape.memory}
            settings |= {"memory-dir": self.kept_memory(name), "threads": self.shape.threads}
            if name in self.labels:
                settings["rack"] = self.labels[name]
            if self.shape.ssd and not (self.shape.has_ailing_drives and name in self.shape.racks[0]):
                drives = ",".join(map(str, self.drives(name)))
                settings |= {"ssd": self.shape.ssd, "dir": drives}
            if self.shape.ssd and not self.shape.has_budget:
                settings["ssd-writes-per-day"] = 0
            return [BINARY, "node", *_flags(settings)]
        settings |= {"out": self.folder, "prompts": self.shape.prompts_per_s, "movers": self.shape.threads}
        if name == AUDITOR:
            return [sys.executable, _HERE / "audit.py", *_flags(settings | {"binary": BINARY})]
        settings["seed"] = f"{self._seed}/{name}"
        if self.shape.is_harsh:  # It has twice as many clients.
            settings["threads"] = 2
        more = ["--hints"] * self.shape.is_harsh + ["--share"] * (name in RANKS) + ["--near"] * (name in NEAR)
        return [sys.executable, _HERE / "load.py", *_flags(settings), *more]


def _host_of(name: str) -> str:
    return AUDITOR if name in RANKS else name


def _flags(settings: dict[str, object]) -> list[str]:
    return [f"--{name}={value}" for name, value in settings.items()]
