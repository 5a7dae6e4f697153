"""Acts on a pool as its operator would, and destroys whatever the pool says that it can spare.

No node is harmed here unless the pool has just allowed it, so gate.py need excuse nothing.
"""

import contextlib
import itertools
import random
import re
import shutil
import subprocess
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import audit
from checker import FULL
from cluster import CLIENTS, METAS, Cluster
from harness import BINARY, MIB, wait_until
from history import OPERATOR, rack_of
from keys import LEASE_S
from recorder import Recorder
from traffic import prompt, size_of

AWAY_S = 17  # A node that is not waited for is given up after 13.5 s, and a small pool is soon repaired.
PATIENCE_S = 90  # For the pool to mend, on a busy machine.
SURPLUS_S = 20  # It is freed "within seconds".
_STOCK = 60
_BATCH = 4
_READERS = 4
_HEAD_START_S = 15  # The oldest prompt that the other clients put is about this much older than the operator.
_SMALL_BYTES = 4096
_ACT_S = 15  # About how long one takes.
_SECONDS_FOR_A_RACK = 30  # A roll takes one rack for so much of the run's length.
_PIECES = 5


class Operator:
    """Each public method but `run` is an act, and ends with a loss that the pool allowed."""

    def __init__(self, cluster: Cluster, seed: int) -> None:
        self._cluster, self._shape, self._dice = cluster, cluster.shape, random.Random(seed)
        self._client = Recorder(cluster.address, OPERATOR, cluster.folder)
        self._new_keys = (key for n in itertools.count() if MIB < size_of(key := f"stock/{n}") < 1.5 * MIB)
        self._stock: list[str] = []
        self._down: set[str] = set()
        self._diary = cluster.folder / "operator.txt"
        self._born = time.time()
        self._client.note(labels=cluster.labels, begin=0)

    def run(self, seconds: float) -> None:
        """Does all of the shape's acts, however long that takes. Then any acts, while time is left."""
        self._racks_to_roll = max(2, int(seconds // _SECONDS_FOR_A_RACK))
        end = time.time() + seconds
        self._fill() if self._shape.full else self._put(_STOCK)
        first, *rest = self._shape.acts
        for name in [first, *self._dice.sample(rest, len(rest))]:
            self._act(name)
        every = [name for name in ACTS if self._shape.full or name != "roll"]
        deck = []
        while time.time() + _ACT_S < end:
            deck = deck or self._dice.sample(every, len(every))
            self._act(deck.pop())

    def _act(self, name: str) -> None:
        begin = time.time()
        getattr(self, name)()
        self._client.note(act=name, begin=begin, end=time.time())

    def label(self) -> None:
        """Gives racks to a pool that has had none, after losing a node of it."""
        self._lose(racks=False)
        self._restart_with({node: rack_of(node) for node in self._shape.nodes})
        self._lose(nodes=False)

    def relabel(self) -> None:
        """Two nodes change racks, and a metadata server dies before it can have mended what that exposes."""
        one, other = (self._dice.choice(rack) for rack in self._dice.sample(self._racks(), 2))
        self._restart_with({one: self._cluster.labels[other], other: self._cluster.labels[one]})
        meta = self._dice.choice(METAS)
        wait_until(lambda: self._gate(meta), f"leave to restart {meta}", PATIENCE_S)
        with self._cluster.faults.during("kill", [meta], allowed_by="gate"):
            self._cluster.end(SIGKILL, meta)
            self._cluster.start(meta)
        self._lose(nodes=False)

    def ask_each(self) -> None:
        """Other acts go by whichever says yes first, so this one makes sure that both are tried."""
        self._lose(nodes=False, sources=["gate"])
        self._lose(nodes=False, sources=["status"])

    def drain_node(self) -> None:
        node = self._dice.choice(self._shape.nodes)
        with self._emptying("drain", [node]):
            self._lose(but=self._rack(node), nodes=False)
        self._run("drain", node, "--cancel")

    def drain_rack(self) -> None:
        """The other four racks cannot keep five pieces apart, until this one is back."""
        rack = self._dice.choice(self._racks())
        with self._emptying("drain", rack):
            self._try_to_lose(but=rack, nodes=False)
        with self._destroyed(rack, "drain"):
            self._read_back()
            self._try_to_lose(but=rack)
        self._lose(but=rack, nodes=False)

    def retire(self) -> None:
        node = self._dice.choice(self._shape.nodes)
        with self._emptying("retire", [node]):
            pass
        with self._destroyed([node], "drain"):
            self._lose(but=self._rack(node), nodes=False)

    def retire_dead(self) -> None:
        node = self._dice.choice(self._shape.nodes)
        with self._destroyed([node], self._leave(node)):
            wait_until(lambda: self._command("retire", node, "--dead") == 0, f"{node} to be retired")
            self._lose(but=self._rack(node))

    def cut_off(self) -> None:
        """Clients lose a node that everybody else hears. The pool can know that only once one has said so."""
        node = self._dice.choice(self._shape.nodes)
        self._wait_until_up([node])
        links = [pair for client in CLIENTS for pair in ((client, node), (node, client))]
        if self._cluster.network.can_cut:
            with (
                self._cluster.faults.during("split", [node], allowed_by=self._leave(node)),
                self._cluster.network.dropping(links),
            ):
                wait_until(lambda: self._state(node).get("unreachable_by"), f"a report of {node}", PATIENCE_S)
                self._try_to_lose(but=self._rack(node), seconds=2)
        self._lose(but=self._rack(node))

    def outstay(self) -> None:
        """A rack is given up and repaired, returns with all that it had, and later restarts empty."""
        rack = self._dice.choice(self._racks())
        with self._cluster.faults.during("pause", rack, allowed_by=self._leave(*rack)):
            self._cluster.send_signal(SIGSTOP, *rack)
            self._try_to_lose(but=rack, seconds=AWAY_S - 3)
            wait_until(lambda: self._status().get("under_replicated") == 0, "a repair", PATIENCE_S)
            self._cluster.send_signal(SIGCONT, *rack)
        self._lose(but=rack, nodes=False)
        self._expect_no_surplus()
        self._lose(but=[node for node in self._shape.nodes if node not in rack], nodes=False)

    def roll(self) -> None:
        """Racks of a full pool restart slowly. Clients put only small objects, which need evict little."""
        self._restart_clients(f"--largest={_SMALL_BYTES}")
        fill = self._fill()
        wait_until(self._is_at_rest, "the last Puts to have made their room", PATIENCE_S)
        begin = time.time()
        for rack in self._dice.sample(racks := self._racks(), min(len(racks), self._racks_to_roll)):
            with self._stopped(rack):
                due = time.time() + AWAY_S
                self._read_back()
                self._try_to_lose(but=rack, seconds=due - time.time())
        wait_until(self._is_healthy, "a healthy pool after the roll", PATIENCE_S)
        self._client.note(rolled=fill, begin=begin, end=time.time())
        self._restart_clients()
        self._lose(nodes=False)

    def _lose(self, **choice) -> None:
        wait_until(lambda: self._try_to_lose(**choice), f"leave for a loss of {choice}", PATIENCE_S)

    def _try_to_lose(
        self,
        *,
        but: Sequence[str] = (),
        racks: bool = True,
        nodes: bool = True,
        sources: Sequence[str] = ("gate", "status"),
        seconds: float = 0,
    ) -> bool:
        """Asks until the time is up, and at least once. At the first yes, the loss follows at once."""
        end = time.time() + seconds
        while True:
            rack = self._dice.choice([rack for rack in self._racks() if not set(rack) & set(but)])
            questions = [(source, rack) for source in self._dice.sample(sources, len(sources))] * racks
            for source, victims in questions + [("gate", [self._dice.choice(rack)])] * nodes:
                if self._is_healthy() if source == "status" else self._gate(*victims):
                    with self._destroyed(victims, source):
                        self._read_back()
                    return True
            if time.time() >= end:
                return False
            time.sleep(0.25)

    def _leave(self, *nodes: str) -> str:
        """It reserves nothing, or that would be the reason for the noes that the fault itself must cause."""
        wait_until(lambda: self._gate(*nodes, reserve=False), f"leave to restart {nodes}", PATIENCE_S)
        return "gate"

    def _gate(self, *names: str, reserve: bool = True) -> bool:
        """A whole rack is asked about by its label."""
        asked, label = time.time(), self._cluster.labels.get(names[0])
        name, flags = label if len(names) > 1 else names[0], [] if reserve else ["--no-reserve"]
        code = self._command("status", "--may-restart", name, *flags)
        if code:
            self._client.note(refused=asked)
        return code == 0

    def _is_healthy(self) -> bool:
        pool = self._status()
        return bool(pool) and pool["ready"] and not pool["problems"]

    @contextlib.contextmanager
    def _destroyed(self, nodes: list[str], allowed_by: str):
        """They come back with no memory and no disks, and the next question does not wait for a repair."""
        with self._cluster.faults.during("wipe", nodes, allowed_by=allowed_by):
            self._cluster.end(SIGKILL, *nodes)
            self._down |= set(nodes)
            for node in nodes:
                shutil.rmtree(self._cluster.disk(node))
                shutil.rmtree(self._cluster.kept_memory(node), ignore_errors=True)
            yield
            self._start(nodes)
            self._down -= set(nodes)
        if allowed_by == "drain":  # A drain outlives its node's process, and these are to work again.
            self._wait_until_up(nodes)
            for node in nodes:
                self._run("drain", node, "--cancel")

    @contextlib.contextmanager
    def _stopped(self, nodes: list[str]):
        self._wait_until_up(nodes)
        with self._cluster.faults.during("stop", nodes, allowed_by=self._leave(*nodes)):
            self._cluster.end(SIGTERM, *nodes)
            yield
            self._start(nodes)

    def _start(self, nodes: list[str]) -> None:
        """Until they listen, which ends their fault. The pool has yet to learn what they hold."""

        def starts(node: str) -> int:
            return (self._cluster.folder / f"{node}.log").read_bytes().count(b'msg="node is serving"')

        before = {node: starts(node) for node in nodes}
        self._cluster.start(*nodes)
        wait_until(
            lambda: all(starts(node) > before[node] for node in nodes), f"{nodes} to start", PATIENCE_S
        )

    def _restart_with(self, labels: dict[str, str]) -> None:
        for node, label in labels.items():
            with self._stopped([node]):
                self._cluster.labels[node] = label
                self._client.note(labels=self._cluster.labels, begin=time.time())

    @contextlib.contextmanager
    def _emptying(self, verb: str, nodes: list[str]):
        """The block runs while the command does."""
        self._wait_until_up(nodes)
        with open(self._diary, "a") as diary:
            commands = [
                subprocess.Popen(self._words(verb, node), stdout=diary, stderr=diary) for node in nodes
            ]
        wait_until(lambda: all(self._state(node).get("draining") for node in nodes), f"{nodes} to drain")
        yield
        assert not any([command.wait(2 * PATIENCE_S) for command in commands]), f"{verb} failed for {nodes}"

    def _restart_clients(self, *flags: str) -> None:
        self._cluster.end(SIGTERM, *CLIENTS)
        self._cluster.start(*CLIENTS, flags=flags)

    def _put(self, count: int) -> None:
        for keys in _batches(list(itertools.islice(self._new_keys, count))):
            results = self._client.publish("usual", keys)
            self._stock += [key for key, result in zip(keys, results, strict=True) if result == "stored"]

    def _fill(self) -> float:
        """Until the SSDs are full, both in all and on some node of every rack. Returns how full."""

        def fill() -> float:
            self._put(2 * _BATCH)
            nodes = {node["name"]: node for node in self._status().get("nodes", [])}

            def share(*names: str) -> float:
                some = [nodes[name] for name in names if name in nodes]
                return sum(node["ssd_used_bytes"] for node in some) / max(
                    sum(node["ssd_bytes"] for node in some), 1
                )

            # The auditor looks only once a second, and a Clear may have come by then.
            if nodes:  # A status that failed is no reading.
                self._client.note(fill=share(*nodes), all_up=all(node["up"] for node in nodes.values()))
            return min(share(*nodes), *(max(map(share, rack)) for rack in self._racks()))

        return wait_until(lambda: (least := fill()) >= FULL and least, "a full pool", PATIENCE_S)

    def _is_at_rest(self) -> bool:
        """Nodes free memory for the next Put after the last one, as far as leases let them."""

        def evictions() -> int:
            return sum(meta["counters"]["evictions"] for meta in self._status()["meta"] if meta["up"])

        before = evictions()
        time.sleep(LEASE_S)
        return evictions() == before

    def _read_back(self) -> None:
        """All that has been put, by this client and by the others."""
        rate = self._shape.prompts_per_s
        numbers = range(int((self._born - _HEAD_START_S) * rate), int(time.time() * rate) + 1)
        reads = [("usual", keys) for keys in _batches(self._stock)] + list(map(prompt, numbers))
        with ThreadPoolExecutor(_READERS) as threads:
            list(threads.map(lambda read: self._client.restore(*read, past_gaps=True), reads))

    def _expect_no_surplus(self) -> None:
        def holders(key: str) -> set[str]:
            page = subprocess.run(
                self._words("explain", key, "--namespace=usual"), capture_output=True
            ).stdout
            return set(re.findall(r"replica .* of (store-\w+)", page.decode()))

        self._wait_until_up(self._shape.nodes)
        began, keys = time.time(), self._stock[-3 * _BATCH :]
        while (
            keys := [key for key in keys if len(holders(key)) > _PIECES]
        ) and time.time() < began + SURPLUS_S:
            time.sleep(0.25)
        self._client.note(audit="end of the surplus", seconds=time.time() - began, trouble=keys)

    def _racks(self) -> list[list[str]]:
        """Of the nodes that run. One with no label is a rack by itself."""
        racks = {}
        for node in self._shape.nodes:
            if node not in self._down:
                racks.setdefault(self._cluster.labels.get(node, node), []).append(node)
        return list(racks.values())

    def _rack(self, node: str) -> list[str]:
        labels = self._cluster.labels
        return [other for other in self._shape.nodes if labels.get(other, other) == labels.get(node, node)]

    def _wait_until_up(self, nodes: list[str]) -> None:
        def are_up() -> bool:
            listed = self._status().get("nodes", [])
            return set(nodes) <= {one["name"] for one in listed if one["up"] and not one["unattached_shards"]}

        wait_until(are_up, f"{nodes} to be up", PATIENCE_S)

    def _state(self, node: str) -> dict:
        return next((one for one in self._status().get("nodes", []) if one["name"] == node), {})

    def _status(self) -> dict:
        return audit.status(BINARY, self._cluster.address) or {}

    def _words(self, *words: str) -> list:
        return [BINARY, *words, "--address", self._cluster.address]

    def _command(self, *words: str) -> int:
        """Its exit code. What it said is kept with the evidence."""
        result = subprocess.run(self._words(*words), capture_output=True, text=True, timeout=PATIENCE_S)
        with open(self._diary, "a") as diary:
            print(f"{time.time():.3f}", *words, "->", (result.stdout + result.stderr).strip(), file=diary)
        return result.returncode

    def _run(self, *words: str) -> None:
        assert self._command(*words) == 0, f"kvtarn {' '.join(words)} failed"


# A pool is labelled only once.
ACTS = [
    "relabel",
    "ask_each",
    "drain_node",
    "drain_rack",
    "retire",
    "retire_dead",
    "cut_off",
    "outstay",
    "roll",
]


def _batches(keys: list[str]) -> list[list[str]]:
    return [keys[at : at + _BATCH] for at in range(0, len(keys), _BATCH)]
