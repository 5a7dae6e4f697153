"""A pool of very many real nodes on one machine: what its size costs, with tiny chunks and no links.

It needs root, and prints a line of JSON. Each node has a loopback address, a rack and a /dev/shm of its own,
and takes about 10 MB and five threads. The pool has a token, and the clients a narrow one. The metadata
servers and etcd have a quarter of the cores to themselves. It exits with 1 on a wrong byte or a lost prompt.
"""

import argparse
import functools
import json
import multiprocessing
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Any

import many_callers as callers
from harness import BINARY, MIB, Pool, raise_file_limit, wait_until

NODE_BYTES = 4 * MIB
RACK_NODES = 20
ROLLED_RACKS = 3
FILL = 0.25
CLIENTS = 16
PATIENCE_S = 300
Figures = dict[str, object]


def cpu_seconds(pids: list[int]) -> float:
    """The mean over the processes."""
    clocks = (~pid << 3 | 2 for pid in pids)  # As clock_getcpuclockid makes them.
    return sum(map(time.clock_gettime, clocks)) / len(pids)


def connections_opened() -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, values = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(values[names.index("ActiveOpens")])


def timed(work: Callable[[], object]) -> float:
    began = time.monotonic()
    if not work():
        raise RuntimeError("a call was not confirmed")
    return round(time.monotonic() - began, 4)


def counter(status: dict[str, Any], name: str) -> int:
    return sum(server.get("counters", {}).get(name, 0) for server in status["meta"])


class Run:
    """Each public method is a step, which returns its figures."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.draw = args, random.Random(args.seed)
        cores = sorted(os.sched_getaffinity(0))
        self.meta_cores, self.other_cores = cores[: len(cores) // 4] or cores, cores[len(cores) // 4 :]
        pieces = f"--least-piece={callers.CHUNK_BYTES // 4}"
        self.pool = Pool(Path("/run/pool"), nodes=0, token=os.urandom(32).hex(), meta_flag=[pieces])
        self.clients = ProcessPoolExecutor(CLIENTS, multiprocessing.get_context("spawn"))
        self.nodes: dict[int, subprocess.Popen[bytes]] = {}
        self.stored: list[str] = []
        self.wrong = self.lost = 0

    def start(self) -> Figures:
        self._on_meta_cores(self.pool.up)
        self.access = callers.Access(self.pool.address, self.pool.token("--write=fleet/*"))
        self._start_nodes(self.args.nodes)
        return {}

    def idle(self) -> Figures:
        time.sleep(4)
        roles = {role: [server.pid for server in self.pool.servers(role)] for role in ("meta", "etcd")}
        roles["node"] = [node.pid for node in self.nodes.values()][::RACK_NODES]
        before = {role: cpu_seconds(pids) for role, pids in roles.items()}
        time.sleep(self.args.seconds)
        used = {role: (cpu_seconds(pids) - before[role]) / self.args.seconds for role, pids in roles.items()}
        figures: Figures = {f"{role}_cpu_percent": round(100 * cores, 2) for role, cores in used.items()}
        return figures | {"status_s": timed(self.pool.status)}

    def fill(self) -> Figures:
        count = int(FILL * self.args.nodes * NODE_BYTES / (1.25 * callers.CHUNKS * callers.CHUNK_BYTES))
        calls = self._each(callers.publish, [f"first-{n}" for n in range(count)])
        self.stored = [call.prompt for call in calls if call.end == "ok"]
        # The floor: an idle pool, and connections that are already open.
        lone = self._checked([callers.restore(self.access, self.stored[0]) for _ in range(5)])
        return callers.summary(calls) | {"lone_restore_ms": round(min(call.wait_s for call in lone) * 1e3, 2)}

    def load(self) -> Figures:
        opened = connections_opened()
        calls = self._under_load(lambda: None)
        per_call = round((connections_opened() - opened) / len(calls), 2)
        return callers.summary(calls) | {"connections_per_call": per_call}

    def warm_load(self) -> Figures:
        """The same, once each client has also restored its share of the prompts."""
        self._each(callers.restore, self.draw.sample(self.stored, len(self.stored)))
        return self.load()

    def remove(self) -> Figures:
        client, prompt = callers.client_for(self.access), self.stored.pop()
        waits = sorted(timed(functools.partial(client.remove, key)) for key in callers.keys_of(prompt))
        self.wrong += any(client.get(key) is not None for key in callers.keys_of(prompt))
        return {"remove_ms": round(waits[len(waits) // 2] * 1e3, 1)}

    def leader(self) -> Figures:
        victim = self.pool.busiest_leader()
        calls = self._under_load(lambda: self.pool.kill(victim))
        self._restart_meta([victim])
        return callers.summary(calls)

    def rack(self) -> Figures:
        before = self.pool.status()
        dropped = counter(before, "sessions_dropped") + before["shards"] * RACK_NODES
        for number in range(RACK_NODES):
            self.nodes[number].kill()
            self.nodes[number].wait()

        def repaired(status: dict[str, Any]) -> bool:
            return counter(status, "sessions_dropped") >= dropped and not status["under_replicated"]

        seconds = timed(lambda: self._await(repaired, "the repair"))
        self._start_nodes(RACK_NODES)
        return {"repaired_s": seconds}

    def roll(self) -> Figures:
        """Of the first few racks. Each node also asks for itself before it stops, as under systemd."""
        folder, opened = self.pool.dir, connections_opened()
        command = f'{BINARY} status --dir={folder} --may-restart="$1" --wait=60s >/dev/null && echo "stop $1"'
        command += f' && until [ -e {folder}/"$1".stopped ]; do sleep 0.1; done'
        roll = self.pool.start("roll", "--nodes-only", "--run", command, stdout=subprocess.PIPE, text=True)
        assert roll.stdout
        names = (line.split()[1] for line in roll.stdout if line.startswith("stop "))
        for _ in range(ROLLED_RACKS):
            rack = [int(next(names)[1:]) for _ in range(RACK_NODES)]
            for number in rack:
                self.nodes[number].terminate()
            for number in rack:
                self.nodes[number].wait()
                self._start_node(number)
                (folder / f"n{number}.stopped").touch()
        roll.kill()
        roll.wait()
        connections = connections_opened() - opened
        self._await(self._is_whole, "the nodes")
        return {"racks": ROLLED_RACKS, "connections": connections}

    def rebuild(self) -> Figures:
        self.pool.kill(*self.pool.names("meta"))
        self._restart_meta(self.pool.names("meta"))
        return {}

    def audit(self) -> Figures:
        """The pool never fills, so it must still have all that it was given."""
        calls = self._each(callers.restore, self.stored)
        self.lost = sum(call.end == "miss" for call in calls)
        return callers.summary(calls) | {"lost_prompts": self.lost}

    def _on_meta_cores(self, start: Callable[[], None]) -> None:
        os.sched_setaffinity(0, self.meta_cores)
        start()
        os.sched_setaffinity(0, self.other_cores)

    def _restart_meta(self, names: list[str]) -> None:
        for name in names:
            self._on_meta_cores(functools.partial(self.pool.restart, name))
        self._await(self._is_whole, "the metadata servers")

    def _start_nodes(self, count: int) -> None:
        for number in range(count):
            self._start_node(number)
        self._await(self._is_whole, "the nodes")

    def _start_node(self, n: int) -> None:
        own_shm = ["unshare", "--mount", "sh", "-c", 'mount -nt tmpfs tmpfs /dev/shm && exec "$@"', "sh"]
        flags = [f"--address={self.access.address}", f"--token-file={self.pool.dir}/token"]
        flags += [f"--memory={NODE_BYTES}", f"--memory-dir={self.pool.dir}/n{n}", "--threads=1"]
        flags += [
            f"--name=n{n}",
            f"--rack=r{n // RACK_NODES}",
            f"--listen=127.1.{n // 250}.{n % 250 + 1}:7101",
        ]
        with (self.pool.dir / "nodes.log").open("a") as log:
            self.nodes[n] = subprocess.Popen([*own_shm, BINARY, "node", *flags], stdout=log, stderr=log)

    def _is_whole(self, status: dict[str, Any]) -> bool:
        joined = sum(node["up"] and not node["unattached_shards"] for node in status["nodes"])
        return bool(
            status["ready"] and joined == self.args.nodes and all(one["leads"] for one in status["meta"])
        )

    def _await(self, condition: Callable[[dict[str, Any]], bool], what: str) -> object:
        def look() -> bool:
            time.sleep(0.5)  # A status asks every node, and so takes cores from them.
            return condition(self.pool.status())

        return wait_until(look, what, PATIENCE_S)

    def _each(
        self, call: Callable[[callers.Access, str], callers.Call], prompts: list[str]
    ) -> list[callers.Call]:
        return self._checked(list(self.clients.map(functools.partial(call, self.access), prompts)))

    def _under_load(self, strike: Callable[[], None]) -> list[callers.Call]:
        shape = (self.access, self.stored, self.args.calls / CLIENTS, self.args.seconds)
        loads = [
            self.clients.submit(callers.steady_load, *shape, self.draw.getrandbits(60))
            for _ in range(CLIENTS)
        ]
        time.sleep(self.args.seconds / 4)
        strike()
        return self._checked([call for load in loads for call in load.result()])

    def _checked(self, calls: list[callers.Call]) -> list[callers.Call]:
        self.wrong += sum(call.end == "wrong" for call in calls)
        return calls


def main() -> int:
    parser = argparse.ArgumentParser(prog="./dev measure nodes", description=__doc__)
    parser.add_argument("--nodes", type=int, default=1800)
    parser.add_argument("--calls", type=float, default=100, help="a second, each of a whole prompt")
    parser.add_argument("--seconds", type=float, default=8, help="of each step that is timed")
    parser.add_argument("--seed", type=int, default=1)
    args = parser.parse_args()
    if not 6 * RACK_NODES <= args.nodes <= 10_000:
        parser.error(f"--nodes must be from {6 * RACK_NODES}, so that a rack can be repaired, to 10000")
    if os.getpid() != 1:
        private = ["unshare", "--net", "--mount", "--pid", "--fork", "--mount-proc", "--kill-child"]
        os.execvp("unshare", [*private, sys.executable, *sys.argv])
    subprocess.run("ip link set lo up && mount -t tmpfs -o mode=700 tmpfs /run", shell=True, check=True)
    raise_file_limit()

    run = Run(args)
    report: Figures = {"nodes": args.nodes}
    for step in (
        run.start,
        run.idle,
        run.fill,
        run.load,
        run.warm_load,
        run.remove,
        run.leader,
        run.roll,
        run.rack,
        run.rebuild,
        run.audit,
    ):
        began = time.monotonic()
        report[step.__name__] = step() | {"seconds": round(time.monotonic() - began, 1)}
        print(step.__name__, report[step.__name__], file=sys.stderr)
    print(json.dumps(report | {"wrong_prompts": run.wrong}))
    return 1 if run.wrong or run.lost else 0


if __name__ == "__main__":
    sys.exit(main())
