"""Does harm to a cluster, and writes it down. Each role has a thread of its own, so faults overlap."""

import contextlib
import json
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from cluster import CLIENTS, ETCDS, METAS, NODES, SERVERS, Cluster

# Mean seconds of peace between one role's faults.
_PEACE_S = {"meta": 5, "store": 6, "etcd": 10, "client": 6, "links": 4}
_CRAWL_MBIT_PER_S = 100
_CONGESTED_MBIT_PER_S = 200


class Nemesis:
    def __init__(self, cluster: Cluster, seed: int, slow_links: bool) -> None:
        self._cluster = cluster
        self._threads = ThreadPoolExecutor(
            len(_PEACE_S)
        )  # A process on loopback dies with its parent thread.
        roles = [role for role in _PEACE_S if slow_links or role != "links"]
        self._lanes = [_Lane(cluster, random.Random(f"{seed}/{role}"), role) for role in roles]
        self._dice = random.Random(seed)

    def run(self, seconds: float) -> None:
        """Returns with everything running. About once in two minutes, every server or index dies at once."""
        acts = 1 + max(1, round(seconds / 120))
        for act in range(acts):
            if act:
                self._lanes[0].kill(self._dice.choice([METAS, SERVERS]))
            end = time.time() + seconds / acts
            for future in [self._threads.submit(lane.run, end) for lane in self._lanes]:
                future.result()


class _Lane:
    def __init__(self, cluster: Cluster, dice: random.Random, role: str) -> None:
        self._cluster, self._dice, self._role = cluster, dice, role
        self._names = {"meta": METAS, "store": NODES, "etcd": ETCDS, "client": CLIENTS, "links": NODES}[role]
        self._kinds = [self.kill, self._pause]
        if role in ("meta", "store"):
            self._kinds.append(self._stop)
        if role == "etcd":
            self._kinds.append(self._replace)
        if role == "store":
            self._kinds += [self._stop, self._spoil]
        if role == "store" and cluster.shape.ssd:
            self._kinds += [self._wipe, self._rewind, self._tear, self._rot]
        if cluster.network.can_cut:
            self._kinds += [self._cut, self._cut, self._link]
        if cluster.network.can_cut and role == "meta":
            self._kinds += [self._strand, self._strand]
        if role == "links":
            self._kinds = [self._crawl, self._crawl, self._congest]
        self._deck = []

    def run(self, end: float) -> None:
        while time.time() + (peace := self._dice.uniform(0, 2 * _PEACE_S[self._role])) < end:
            time.sleep(peace)
            self._deck = self._deck or self._dice.sample(self._kinds, len(self._kinds))
            self._deck.pop()(self._dice.sample(self._names, 1 if self._dice.random() < 0.8 else 2))
        time.sleep(max(0, end - time.time()))

    def _hold(self) -> None:
        """Around each timeout that matters: failover, absence, and now and then a node's grace period."""
        beyond_grace = self._role == "store" and self._dice.random() < 0.15
        time.sleep(15 if beyond_grace else 10 ** self._dice.uniform(-0.8, 0.8))

    @contextlib.contextmanager
    def _fault(self, kind: str, targets: list[str]):
        begin = time.time()
        try:
            yield
        finally:
            with open(self._cluster.folder / "nemesis.faults", "a") as log:
                log.write(
                    json.dumps({"kind": kind, "targets": targets, "begin": begin, "end": time.time()}) + "\n"
                )

    @contextlib.contextmanager
    def _down(self, kind: str, names: list[str]):
        with self._fault(kind, names):
            self._cluster.end(SIGTERM if kind == "stop" else SIGKILL, *names)
            yield
            self._hold()
            self._cluster.start(*names)

    def kill(self, names: list[str]) -> None:
        with self._down("kill", names):
            pass

    def _stop(self, names: list[str]) -> None:
        with self._down("stop", names):
            pass

    def _spoil(self, names: list[str]) -> None:
        """A node is asked to stop, and is then killed half-way, or has the memory that it kept damaged."""
        with self._fault("kill", names[:1]):
            if self._dice.random() < 0.4:
                self._cluster.end(SIGTERM, names[0], kill_after=self._dice.uniform(0, 0.1))
            else:
                self._cluster.end(SIGTERM, names[0])
                files = sorted(self._cluster.kept_memory(names[0]).glob("*"))
                for path in self._dice.sample(files, min(1, len(files))):
                    with open(path, "r+b") as file:
                        file.seek(self._dice.randint(0, path.stat().st_size))
                        file.write(b"spoilt") if self._dice.random() < 0.5 else file.truncate()
            self._hold()
            self._cluster.start(names[0])

    def _pause(self, names: list[str]) -> None:
        with self._fault("pause", names):
            self._cluster.send_signal(SIGSTOP, *names)
            self._hold()
            self._cluster.send_signal(SIGCONT, *names)

    def _cut(self, names: list[str]) -> None:
        outward, inward = [(name, None) for name in names], [(None, name) for name in names]
        links = self._dice.choice([outward, inward, outward + inward])
        with self._fault("cut", names), self._cluster.network.dropping(links):
            self._hold()

    def _link(self, names: list[str]) -> None:
        """Only one pair is cut, in one direction."""
        peers = {"meta": METAS + ETCDS, "store": METAS, "etcd": ETCDS, "client": METAS + NODES}[self._role]
        pair = [names[0], self._dice.choice([peer for peer in peers if peer != names[0]])]
        link = tuple(self._dice.sample(pair, 2))
        # What a client cannot reach is no excuse for the others.
        with (
            self._fault("link", pair[:1] if self._role == "client" else pair),
            self._cluster.network.dropping([link]),
        ):
            self._hold()

    def _strand(self, names: list[str]) -> None:
        """The servers keep their peers and etcd. That excuses nothing, so it lasts longer than a call."""
        callers = self._dice.choice([CLIENTS, NODES, CLIENTS + NODES, self._dice.sample(CLIENTS + NODES, 3)])
        outward = [(name, caller) for name in names for caller in callers]
        inward = [(caller, name) for name, caller in outward]
        links = self._dice.choice([outward, inward, outward + inward])
        with self._fault("strand", names), self._cluster.network.dropping(links):
            time.sleep(self._dice.uniform(6, 10))

    def _crawl(self, names: list[str]) -> None:
        self._slow(names[:1], _CRAWL_MBIT_PER_S)

    def _congest(self, _: list[str]) -> None:
        self._slow(SERVERS + CLIENTS, _CONGESTED_MBIT_PER_S)

    def _slow(self, names: list[str], mbit_per_s: int) -> None:
        with self._fault("slow", names), self._cluster.network.capped(names, mbit_per_s):
            time.sleep(self._dice.uniform(10, 30))

    def _replace(self, names: list[str]) -> None:
        with self._fault("wipe", names[:1]):
            self._cluster.end(SIGKILL, names[0])
            self._cluster.replace_etcd(names[0])

    def _drive(self, node: str) -> Path:
        drive = self._dice.choice(self._cluster.drives(node))
        drive.mkdir(exist_ok=True)  # The node may have yet to make it.
        return drive

    def _wipe(self, names: list[str]) -> None:
        with self._down("wipe", names[:1]):
            shutil.rmtree(self._drive(names[0]))

    def _rewind(self, names: list[str]) -> None:
        """The disk goes back to an image that was taken while the node ran."""
        disk = self._drive(names[0])
        image = disk.with_suffix(".image")
        with self._fault("pause", names[:1]):
            self._cluster.send_signal(SIGSTOP, names[0])
            subprocess.run(["cp", "--archive", disk, image], check=True)
            self._cluster.send_signal(SIGCONT, names[0])
        time.sleep(3)
        with self._down("rewind", names[:1]):
            shutil.rmtree(disk)
            image.rename(disk)

    def _tear(self, names: list[str]) -> None:
        """The node restarts on a copy whose catalogue and payload were taken seconds apart, while it ran.

        The damage counts as a fault only until `kvtarn status` has nothing more to say against the node.
        """
        disk = self._drive(names[0])
        image = disk.with_suffix(".image")
        old = self._dice.choice(["segment*", "segment*", "catalogue*"])
        image.mkdir()
        with self._fault("pause", names[:1]):
            self._cluster.send_signal(SIGSTOP, names[0])
            for path in disk.glob(old):
                shutil.copy(path, image)
            self._cluster.send_signal(SIGCONT, names[0])
        time.sleep(3)
        with self._fault("torn", names[:1]):
            with self._down("rewind" if old == "catalogue*" else "kill", names[:1]):
                for path in disk.glob(old):
                    path.unlink()
                for path in image.iterdir():
                    path.rename(disk / path.name)
                image.rmdir()
            self._cluster.wait_trusted(names[0])

    def _rot(self, names: list[str]) -> None:
        """Changes a byte in every few hundred kilobytes of the largest file."""
        path = max(self._drive(names[0]).iterdir(), key=lambda path: path.stat().st_size, default=None)
        if not path:
            return
        with self._fault("rot", names[:1]), open(path, "r+b", buffering=0) as file:
            for offset in range(self._dice.randrange(1, 1 << 18), path.stat().st_size, 1 << 18):
                file.seek(offset)
                file.write(self._dice.randbytes(1))
