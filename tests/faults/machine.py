"""One machine's part in a run on ten. Start it as root on each, with the same arguments but for --index.

The machines exchange nothing but the time. Each works out the same faults from the seed, and does those that
fall to it. If a machine loses power, start this again as it comes back: the outage becomes one more fault.
The pool's token is in KVTARN_TOKEN. README.md has the rest.
"""

import argparse
import os
import shutil
import signal
import socket
import threading
import time
from pathlib import Path

import clocks
import network
from cluster import AUDITOR, CLIENTS, ETCDS, METAS, SHAPES, Cluster, Shape
from nemesis import Nemesis
from outages import SUSPECT_S

_TICK_S = 0.05
_DYING_S = 0.2  # In a power loss, another process may die this long before this one.
_CALM_S = (
    10  # After the last fault, for a machine that is behind with its own; and as long again for the load.
)
_SILENT_TRIES = 10


def residents(shape: Shape) -> list[list[str]]:
    """What runs on each machine. The last one keeps the time."""
    return [*map(list, zip(ETCDS, METAS, strict=True)), *shape.racks, CLIENTS[:2], [*CLIENTS[2:], AUDITOR]]


class Machine:
    def __init__(self, cluster: Cluster, timekeeper: str) -> None:
        self._cluster, self._timekeeper = cluster, timekeeper
        self._servers = cluster.network.here(cluster.shape.servers)
        self._callers = cluster.network.here([*CLIENTS, AUDITOR])
        self._alive = cluster.folder / "machine.alive"
        self._unanswered = 0

    def run(self, nemesis: Nemesis, start: float, seconds: float) -> None:
        cluster = self._cluster
        threading.Thread(target=self._keep_time, daemon=True).start()
        if self._alive.exists():
            self._recover()
        else:
            threading.Thread(target=self._watch, daemon=True).start()
            cluster.start(*self._servers)
            cluster.wait_ready()
            cluster.start(*self._callers)
            assert time.time() < start, "the pool was not ready by --start"

        end = nemesis.run(seconds, start)
        time.sleep(max(0, end + _CALM_S - time.time()))
        cluster.end(signal.SIGTERM, *cluster.network.here(CLIENTS))
        time.sleep(max(0, end + 2 * _CALM_S - time.time()))
        cluster.end(signal.SIGTERM, *cluster.network.here([AUDITOR]), timeout=600)
        while AUDITOR not in self._callers and self._unanswered < _SILENT_TRIES:  # The audit goes on.
            time.sleep(0.2)
        cluster.expect_running(*self._servers)
        (cluster.folder / "machine.finished").touch()

    def _recover(self) -> None:
        cluster = self._cluster
        died = self._alive.stat().st_mtime - _DYING_S
        threading.Thread(target=self._watch, daemon=True).start()
        for name in self._servers:
            shutil.rmtree(cluster.kept_memory(name), ignore_errors=True)
            for image in cluster.disk(name).glob("*.image"):
                shutil.rmtree(image)
        cluster.start(*self._servers, *self._callers)
        cluster.faults.add("power", self._servers + self._callers, died, time.time())
        for fault in sorted(cluster.faults.take_unended(), key=lambda fault: fault["kind"] == "torn"):
            if fault["kind"] == "torn":
                with cluster.faults.during(**fault):
                    cluster.wait_trusted(*fault["targets"])
            else:
                cluster.faults.add(end=time.time(), **fault)

    def _watch(self) -> None:
        while True:
            self._alive.touch()
            before = time.time()
            time.sleep(_TICK_S)
            if time.time() - before > _TICK_S + SUSPECT_S:
                self._cluster.faults.add("stall", self._servers + self._callers, before, time.time())

    def _keep_time(self) -> None:
        if AUDITOR in self._callers:
            clocks.serve(self._timekeeper, self._cluster.folder)
        while True:
            answered = clocks.compare(self._timekeeper, self._cluster.folder)
            self._unanswered = 0 if answered else self._unanswered + 1
            time.sleep(0.25)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", required=True, help="the ten hosts, separated by commas")
    parser.add_argument("--index", required=True, type=int, help="which of them this is, from 0")
    parser.add_argument("--pool", required=True, choices=SHAPES)
    parser.add_argument("--seed", required=True, type=int)
    parser.add_argument("--start", required=True, type=float, help="the Unix time of the first fault")
    parser.add_argument("--seconds", required=True, type=float, help="of faults")
    parser.add_argument(
        "--out", required=True, type=Path, help="for the evidence, which must outlast a crash"
    )
    parser.add_argument("--disks", required=True, type=Path, help="for the servers' data; deleted at the end")
    options = parser.parse_args()
    shape = SHAPES[options.pool].lasting(options.seconds)
    machines = [socket.gethostbyname(host) for host in options.machines.split(",")]
    if len(machines) != len(residents(shape)) or "KVTARN_TOKEN" not in os.environ:
        parser.error("it takes ten machines, and a token in KVTARN_TOKEN")

    hosts = {name: host for host, names in zip(machines, residents(shape), strict=True) for name in names}
    options.out.mkdir(parents=True, exist_ok=True)
    with network.Machines(hosts, machines[options.index], os.environ["KVTARN_TOKEN"]) as net:
        cluster = Cluster(options.out, shape, net, options.seed, disks=options.disks)
        try:
            nemesis = Nemesis(cluster, options.seed, slow_links=True)
            Machine(cluster, machines[-1]).run(nemesis, options.start, options.seconds)
        finally:
            cluster.close()


if __name__ == "__main__":
    main()
