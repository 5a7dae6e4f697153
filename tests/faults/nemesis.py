"""Does harm to a cluster, and writes it down. Each role has a thread of its own, so faults overlap.

On several machines each runs this with one seed, and harms only what is its own. They stay in step because
what happens, and when, follows from the seed alone.
"""

import contextlib
import random
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from cluster import CLIENTS, ETCDS, METAS, RANKS, Cluster
from restores import WAYS, restore_etcd

# Mean seconds of peace between one role's faults.
_PEACE_S = {"meta": 5, "store": 6, "etcd": 10, "client": 6, "links": 4, "drives": 2, "ranks": 3, "packets": 6}
_CRAWL_MBIT_PER_S = (50, 100, 200)
_CONGESTED_MBIT_PER_S = 200
_LOST_BY_ONE_HOST, _LOST_BY_ALL = 0.03, 0.005


class Nemesis:
    def __init__(self, cluster: Cluster, seed: int, slow_links: bool) -> None:
        self._cluster = cluster
        # A process on loopback dies with its parent thread.
        self._threads = ThreadPoolExecutor(len(_PEACE_S))
        optional = {"links": slow_links, "drives": cluster.shape.has_ailing_drives}
        optional |= {
            "ranks": cluster.shape.is_harsh,
            "packets": cluster.shape.is_harsh and cluster.network.can_cut,
        }
        roles = [role for role in _PEACE_S if optional.get(role, True)]
        self._lanes = [_Lane(cluster, random.Random(f"{seed}/{role}"), role) for role in roles]
        self._dice = random.Random(seed)

    def run(self, seconds: float, start: float = 0) -> float:
        """Returns when it was due to end, with everything running.

        About once in two minutes, every server or index dies at once. A harsh pool has etcd restored instead.
        """
        acts = 1 + max(1, round(seconds / 120))
        now = start
        for act in range(acts):
            for lane in self._lanes:
                lane.wait_until(now)
            first = self._lanes[0]
            if act and self._cluster.shape.is_harsh:
                restore_etcd(self._cluster, self._dice.choice(WAYS))
            elif act:
                first.strike(first.kill, self._dice.choice([METAS, self._cluster.shape.servers]))
            begin, end = first.now, first.now + seconds / acts
            futures = [self._threads.submit(lane.run, begin, end) for lane in self._lanes]
            now = max(future.result() for future in futures)
        return now


class _Lane:
    def __init__(self, cluster: Cluster, dice: random.Random, role: str) -> None:
        self._cluster, self._network, self._dice, self._role = cluster, cluster.network, dice, role
        self._nodes = nodes = cluster.shape.nodes
        self._names = {"meta": METAS, "etcd": ETCDS, "client": CLIENTS, "ranks": RANKS}.get(role, nodes)
        self._noise = random.Random(dice.random())  # For draws that depend on what one machine's files hold.
        self._is_alone = self._network.here(list(self._network.hosts)) == list(self._network.hosts)
        self._born = time.time()
        self._due = 0.0
        self._count = 0
        self._is_past = False

        self._kinds = [self.kill, self._pause]
        if role in ("meta", "store"):
            self._kinds.append(self._stop)
        if role == "etcd" and self._is_alone:
            self._kinds.append(self._replace)
        if role == "store":
            self._kinds += [self._stop, self._spoil]
        if role == "store" and cluster.shape.has_ailing_drives:
            self._kinds += [self._fail] * 4
        elif role == "store" and cluster.shape.ssd:
            self._kinds += [self._wipe, self._rewind, self._tear, self._rot]
        # Where etcd shares the metadata servers' machines, it shares their partitions.
        if self._network.can_cut and (role != "etcd" or self._is_alone):
            self._kinds += [self._cut, self._cut, self._link]
        if self._network.can_cut and role == "meta":
            self._kinds += [self._strand, self._strand]
        if self._network.can_cut and role == "store":
            self._kinds.append(self._split)
        if role == "links":
            self._kinds = [self._crawl, self._crawl, self._congest]
        if role == "drives":
            self._kinds = [self._lag, self._fill]
        if role == "ranks":
            self._kinds = [self.kill, self._pause]
        if role == "packets":
            self._kinds = [self._lose]
        self._deck = []

    @property
    def now(self) -> float:
        """Among several machines, the time by the plan, which one that is late must catch up with."""
        return time.time() if self._is_alone else self._due

    def wait_until(self, due: float) -> None:
        self._due = due
        time.sleep(max(0, due - time.time()))

    def run(self, begin: float, end: float) -> float:
        self.wait_until(begin)
        while (due := self.now + self._dice.uniform(0, 2 * _PEACE_S[self._role])) < end:
            self.wait_until(due)
            self._deck = self._deck or self._dice.sample(self._kinds, len(self._kinds))
            self.strike(self._deck.pop(), self._victims())
        self.wait_until(max(self.now, end))
        return self.now

    def strike(self, kind, names: list[str]) -> None:
        """A machine that has lost power goes through the faults that it missed, but only to draw the dice."""
        self._is_past = self.now < self._born
        self._count += 1
        kind(names)

    def _victims(self) -> list[str]:
        shape = self._cluster.shape
        if self._role == "store" and shape.nodes_in_a_rack > 1 and self._dice.random() < 0.5:
            return self._dice.choice(shape.racks)
        return self._dice.sample(self._names, 1 if self._dice.random() < 0.8 else 2)

    def _here(self, names: list[str]) -> list[str]:
        return [] if self._is_past else self._network.here(names)

    def _sleep(self, seconds: float) -> None:
        self.wait_until(self.now + seconds)

    def _hold(self) -> None:
        """Around each timeout that matters: failover, absence, and now and then a node's grace period."""
        beyond_grace = self._role == "store" and self._dice.random() < 0.15
        self._sleep(15 if beyond_grace else 10 ** self._dice.uniform(-0.8, 0.8))

    def _fault(self, kind: str, targets: list[str], **more: object):
        if self._is_past or not targets:
            return contextlib.nullcontext()
        return self._cluster.faults.during(kind, targets, name=f"{self._role} {self._count}", **more)

    @contextlib.contextmanager
    def _dropping(self, kind: str, targets: list[str], links: list[tuple[str | None, str | None]], **more):
        with self._fault(kind, targets, **more), self._network.dropping([] if self._is_past else links):
            yield

    @contextlib.contextmanager
    def _down(self, kind: str, names: list[str]):
        with self._fault(kind, here := self._here(names)):
            self._cluster.end(SIGTERM if kind == "stop" else SIGKILL, *here)
            yield here
            self._hold()
            self._cluster.start(*here)

    @contextlib.contextmanager
    def _paused(self, names: list[str]):
        with self._fault("pause", here := self._here(names)):
            self._cluster.send_signal(SIGSTOP, *here)
            yield here
            self._cluster.send_signal(SIGCONT, *here)

    def kill(self, names: list[str]) -> None:
        with self._down("kill", names):
            pass

    def _stop(self, names: list[str]) -> None:
        with self._down("stop", names):
            pass

    def _spoil(self, names: list[str]) -> None:
        """A node is asked to stop, and is then killed half-way, or has the memory that it kept damaged."""
        with self._fault("kill", here := self._here(names[:1])):
            for name in here:
                if self._noise.random() < 0.4:
                    self._cluster.end(SIGTERM, name, kill_after=self._noise.uniform(0, 0.1))
                    continue
                self._cluster.end(SIGTERM, name)
                files = sorted(self._cluster.kept_memory(name).glob("*"))
                for path in self._noise.sample(files, min(1, len(files))):
                    with open(path, "r+b") as file:
                        file.seek(self._noise.randint(0, path.stat().st_size))
                        file.write(b"spoilt") if self._noise.random() < 0.5 else file.truncate()
            self._hold()
            self._cluster.start(*here)

    def _pause(self, names: list[str]) -> None:
        with self._paused(names):
            self._hold()

    def _either_way(self, names: list[str], others: list[str | None]) -> list[tuple[str | None, str | None]]:
        outward = [(name, other) for name in names for other in others]
        inward = [(other, name) for name, other in outward]
        return self._dice.choice([outward, inward, outward + inward])

    def _cut(self, names: list[str]) -> None:
        with self._dropping("cut", self._network.beside(names), self._either_way(names, [None])):
            self._hold()

    def _link(self, names: list[str]) -> None:
        """Only one pair is cut, in one direction."""
        peers = {"meta": METAS + ETCDS, "store": METAS, "etcd": ETCDS, "client": METAS + self._nodes}
        own = self._network.beside(names[:1])
        peer = self._dice.choice([peer for peer in peers[self._role] if peer not in own])
        # What a client cannot reach is no excuse for the others, and a node has no dealings with etcd.
        others = {"client": [], "store": [peer]}.get(self._role, self._network.beside([peer]))
        with self._dropping("link", own + others, [tuple(self._dice.sample([names[0], peer], 2))]):
            self._hold()

    def _strand(self, names: list[str]) -> None:
        """The servers keep their peers and etcd. That excuses nothing, so it lasts longer than a call."""
        everybody = CLIENTS + self._nodes
        callers = self._dice.choice([CLIENTS, self._nodes, everybody, self._dice.sample(everybody, 3)])
        links = self._either_way(names, callers)
        with self._dropping("strand", names, links, callers=self._network.beside(callers)):
            self._sleep(self._dice.uniform(6, 10))

    def _split(self, names: list[str]) -> None:
        """A rack keeps the metadata servers, and loses everybody else."""
        rack = next(rack for rack in self._cluster.shape.racks if names[0] in rack)
        others = [name for name in CLIENTS + self._nodes if name not in rack]
        with self._dropping("split", rack, self._either_way(rack, others)):
            self._sleep(self._dice.uniform(6, 10))

    def _lose(self, _: list[str]) -> None:
        """That excuses nothing, so the fault names no target."""
        host = self._dice.choice([None, self._dice.choice(METAS + self._nodes + CLIENTS)])
        with (
            self._cluster.faults.during("loss", []),
            self._network.losing(host, _LOST_BY_ONE_HOST if host else _LOST_BY_ALL),
        ):
            self._sleep(self._dice.uniform(5, 15))

    def _crawl(self, names: list[str]) -> None:
        self._slow(names[:1], self._dice.choice(_CRAWL_MBIT_PER_S))

    def _congest(self, _: list[str]) -> None:
        self._slow(self._cluster.shape.servers + CLIENTS, _CONGESTED_MBIT_PER_S)

    def _slow(self, names: list[str], mbit_per_s: int) -> None:
        with contextlib.ExitStack() as stack:
            here = self._here(names)
            for link in {tuple(self._network.beside([name])) for name in here}:
                stack.enter_context(self._fault("slow", list(link), mbit_per_s=mbit_per_s))
            stack.enter_context(self._network.capped(here, mbit_per_s))
            self._sleep(self._dice.uniform(10, 30))

    def _replace(self, names: list[str]) -> None:
        with self._fault("wipe", names[:1]):
            self._cluster.end(SIGKILL, names[0])
            self._cluster.replace_etcd(names[0])

    def _lag(self, names: list[str]) -> None:
        """For long enough to count as slow, and not to be given up."""
        here = self._here(self._dice.choice([names, self._nodes]))
        with self._fault("lag", here), self._cluster.ailing("lag", here):
            self._sleep(self._dice.uniform(5, 12))

    def _fill(self, _: list[str]) -> None:
        here = self._here(self._dice.sample(self._nodes, 2))
        with self._fault("fill", here), self._cluster.ailing("fill", here):
            self._sleep(self._dice.uniform(8, 16))

    def _fail(self, names: list[str]) -> None:
        """The node's drives give errors for a while, and are then replaced."""
        with self._fault("wipe", here := self._here(names[:1])):
            with self._cluster.ailing("fail", here):
                self._sleep(self._dice.uniform(10, 14))
                self._cluster.end(SIGKILL, *here)
            for name in here:
                shutil.rmtree(self._cluster.disk(name))
            self._cluster.start(*here)

    def _drive(self, node: str) -> Path:
        drive = self._noise.choice(self._cluster.drives(node))
        if self._here([node]):
            drive.mkdir(exist_ok=True)  # The node may have yet to make it.
        return drive

    def _wipe(self, names: list[str]) -> None:
        with self._down("wipe", names[:1]) as here:
            for name in here:
                shutil.rmtree(self._drive(name))

    def _rewind(self, names: list[str]) -> None:
        """The disk goes back to an image that was taken while the node ran."""
        disk = self._drive(names[0])
        image = disk.with_suffix(".image")
        with self._paused(names[:1]) as here:
            if here:
                subprocess.run(["cp", "--archive", disk, image], check=True)
        self._sleep(3)
        with self._down("rewind", here):
            if here:
                shutil.rmtree(disk)
                image.rename(disk)

    def _tear(self, names: list[str]) -> None:
        """The node restarts on a copy whose catalogue and payload were taken seconds apart, while it ran.

        The damage counts as a fault only until `kvtarn status` has nothing more to say against the node.
        """
        disk = self._drive(names[0])
        image = disk.with_suffix(".image")
        old = self._dice.choice(["segment*", "segment*", "catalogue*"])
        with self._paused(names[:1]) as here:
            if here:
                image.mkdir()
                for path in disk.glob(old):
                    shutil.copy(path, image)
        self._sleep(3)
        with self._fault("torn", here):
            with self._down("rewind" if old == "catalogue*" else "kill", here):
                if here:
                    for path in disk.glob(old):
                        path.unlink()
                    for path in image.iterdir():
                        path.rename(disk / path.name)
                    image.rmdir()
            for name in here:
                self._cluster.wait_trusted(name)

    def _rot(self, names: list[str]) -> None:
        """Changes a byte in every few hundred kilobytes of the largest file."""
        files = [path for name in self._here(names[:1]) for path in self._drive(name).iterdir()]
        if not (path := max(files, key=lambda path: path.stat().st_size, default=None)):
            return
        with self._fault("rot", names[:1]), open(path, "r+b", buffering=0) as file:
            for offset in range(self._noise.randrange(1, 1 << 18), path.stat().st_size, 1 << 18):
                file.seek(offset)
                file.write(self._noise.randbytes(1))
