"""Puts a real pool through one lasting partition at a time, and prints a JSON object for each.

Every process has a network namespace of its own. This one, which is the client and runs `kvtarn status`, is
the router between them.
"""

import argparse
import json
import os
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

import audit
import kvtarn
import network
from cluster import ETCDS, METAS, NODES, SERVERS, Cluster, Shape
from harness import BINARY, KIB, MIB, run, save, wait_until

PATIENCE_S = 30
RACKS = dict(zip(NODES, ["far", "far", "near", "near", "next"], strict=True))


class Scene:
    """A ready pool that holds one prompt, and a client with a narrow token that has restored it."""

    def __init__(self, folder: Path, racks: bool) -> None:
        self.net = network.Routed(SERVERS)
        self.cluster = Cluster(folder, Shape("64MiB", "", 0), self.net, seed=0)
        self.address = ",".join(f"{self.net.hosts[name]}:7001" for name in METAS)
        self.cluster.start(*ETCDS, *METAS)
        for name in NODES:
            self.cluster.start(name, flags=(f"--rack={RACKS[name]}",) * racks)
        self.cluster.wait_ready()
        wait_until(lambda: min(server["leads"] for server in self.status()["meta"]) > 15, "even leaders")
        self.token = run("token", "--write=default", env={"KVTARN_TOKEN": os.environ["KVTARN_TOKEN"]}).stdout
        self.client = self.connect()
        self.prompt = save(self.client, "chunk", 48, 16 * KIB)
        assert self.restores()

    def connect(self, replicas: int | None = None) -> kvtarn.Client:
        return kvtarn.Client(self.address, token=self.token.strip(), timeout=PATIENCE_S, replicas=replicas)

    def status(self) -> dict:
        return audit.status(BINARY, self.address)

    def restores(self, timeout: float = PATIENCE_S, client: kvtarn.Client | None = None) -> bool:
        buffers = [bytearray(len(data)) for data in self.prompt.values()]
        count = (client or self.client).restore(list(self.prompt), buffers, timeout=timeout).count
        assert buffers[:count] == list(self.prompt.values())[:count], "wrong bytes"
        return count == len(buffers)


def timed(action: Callable[[], object]) -> tuple[object, float]:
    began = time.monotonic()
    return action(), round(time.monotonic() - began, 4)


def seconds_until(condition: Callable[[], object]) -> float | None:
    began = time.monotonic()
    while not condition():
        if time.monotonic() > began + PATIENCE_S:
            return None
        time.sleep(0.01)
    return round(time.monotonic() - began, 3)


def stranded(scene: Scene, links: list[tuple[str, str]]) -> dict:
    """The first metadata server has lost these links."""

    def serves() -> bool:
        return scene.restores(3) and scene.client.put(f"new-{time.time()}", b"new").cached

    with scene.net.dropping(links):
        restored = seconds_until(lambda: scene.restores(3))
        figures = {"seconds_until_restored": restored, "seconds_until_served": seconds_until(serves)}
        end, failed = time.monotonic() + 6, 0  # Longer than TCP keeps a broken connection.
        while time.monotonic() < end:
            failed += not serves()
        with scene.connect() as newcomer:
            figures["new_client_restores"], figures["new_client_seconds"] = timed(
                lambda: scene.restores(client=newcomer)
            )
        figures |= {"failed_later": failed, "problems": scene.status()["problems"]}
    log = (scene.cluster.folder / f"{METAS[0]}.log").read_text()
    return figures | {
        "absences": log.count("node is absent"),
        "seconds_until_healthy": seconds_until(lambda: serves() and not scene.status()["problems"]),
    }


def deaf_client(scene: Scene) -> dict:
    """The cuts differ in length, so that they end at different points of TCP's pauses."""
    slowest, recoveries, reasons, buffer = 0, [], set(), bytearray(16 * KIB)
    for length in (4.0, 4.4, 5.7):
        with scene.net.dropping([(name, network.ROUTER) for name in METAS]):
            end = time.monotonic() + length
            scene.restores(3)
            time.sleep(max(0, end - length + 3 - time.monotonic()))
            while time.monotonic() < end or not reasons:
                result, took = timed(lambda: scene.client.restore(["chunk-0"], [buffer], timeout=1))
                slowest = max(slowest, took)
                reasons.add(result.stopped_by)
                time.sleep(0.02)
        recoveries.append(seconds_until(lambda: scene.restores(5)))
    return {"slowest_failure_s": slowest, "reasons": sorted(reasons), "seconds_until_restored": recoveries}


def stuck_pair(scene: Scene) -> dict:
    """Two nodes behind one switch move payload only to each other."""
    pair = NODES[:2]
    # A near copy would hide that the nodes cannot be read.
    client = kvtarn.Client(scene.address, token=scene.token.strip(), replicas=1, near_copies=False)
    saved = save(client, "single", 24, 64 * KIB)

    def stuck() -> list[str]:
        command = [*scene.net.enter(METAS[0]), BINARY, "status", "--json", "--address", scene.address]
        nodes = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout)["nodes"]
        return sorted(node["name"] for node in nodes if node["payload_stuck"])

    def unreadable() -> list[str]:
        calls = {key: client.start_get(key, timeout=5) for key in saved}
        return [key for key, call in calls.items() if call.result() != saved[key]]

    with scene.net.losing_payload(pair, spared=METAS):
        wait_until(lambda: stuck() == pair, "the pair to be named", 90)
        failed = unreadable()
        wait_until(
            lambda: all(client.put(key, saved[key]).cached for key in failed) and not unreadable(), "Puts", 60
        )
    return {
        "keys_put_again": len(failed),
        "seconds_until_healthy": seconds_until(lambda: not scene.status()["problems"]),
    }


def split_racks(scene: Scene, replicas: int | None) -> dict:
    """One rack has lost the others, and the client with them. All still reach the metadata servers."""
    far = [name for name in NODES if RACKS[name] == "far"]
    links = [(name, other) for name in far for other in [*NODES, network.ROUTER] if other not in far]
    client, chunks, times, results = scene.connect(replicas), [os.urandom(MIB)] * 8, [], []

    def publish() -> None:
        keys = [f"prompt-{len(times)}-{i}" for i in range(len(chunks))]
        answers, took = timed(lambda: client.publish(keys, chunks, timeout=5))
        times.append(took)
        results.extend(answers)
        time.sleep(0.1)

    def status() -> dict:
        """As seen from beside a metadata server, which reaches every node."""
        command = [*scene.net.enter(METAS[0]), BINARY, "status", "--json", "--address", scene.address]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)

    def received() -> int:
        return sum(node["payload_bytes_received"] for node in status()["nodes"] if node["name"] in far)

    publish()
    with scene.net.dropping(links + [(other, name) for name, other in links]):
        restores, end = scene.restores(5), time.monotonic() + 15  # Before the Puts evict the prompt.
        while time.monotonic() < end:
            publish()
        figures = {
            "puts": len(results),
            "puts_not_stored": sum(result != kvtarn.PutResult.STORED for result in results),
            "slowest_publish_s": max(times),
            "publishes_over_1_s": sum(took > 1 for took in times),
            "restores": restores,
            "problems": status()["problems"],
        }
    before = received()
    return figures | {
        "seconds_until_rack_used": seconds_until(lambda: publish() or received() > before),
        "seconds_until_healthy": seconds_until(lambda: not status()["problems"]),
    }


def silent_name_server(folder: Path) -> dict:
    network.Routed([])
    (folder / "resolv.conf").write_text("nameserver 127.0.0.1\noptions timeout:30 attempts:2\n")
    subprocess.run(["mount", "--bind", folder / "resolv.conf", "/etc/resolv.conf"], check=True)
    with socket.socket(type=socket.SOCK_DGRAM) as name_server:
        name_server.bind(("127.0.0.1", 53))
        client = kvtarn.Client("meta.example:7001")
        assert client.get("key", timeout=0.2) is None
        name_server.settimeout(PATIENCE_S)
        name_server.recv(512)
        return {"close_s": timed(client.close)[1]}


M = METAS[0]
CASES: dict[str, Callable[[Scene], dict]] = {
    "server-loses-client": lambda scene: stranded(scene, [(M, network.ROUTER), (network.ROUTER, M)]),
    "server-cannot-answer-client": lambda scene: stranded(scene, [(M, network.ROUTER)]),
    "server-loses-nodes": lambda scene: stranded(scene, [(M, n) for n in NODES] + [(n, M) for n in NODES]),
    "server-hears-nobody": lambda scene: stranded(scene, [(n, M) for n in [*NODES, network.ROUTER]]),
    "client-hears-no-server": deaf_client,
    "pair-behind-one-switch": stuck_pair,
    "rack-loses-racks": lambda scene: split_racks(scene, replicas=None),
    "rack-loses-racks-whole-copies": lambda scene: split_racks(scene, replicas=2),
}
NAMES = [*CASES, "silent-name-server"]


def play(case: str) -> dict:
    with tempfile.TemporaryDirectory() as folder:
        command = [*network.ISOLATE, sys.executable, __file__, case, f"--inside={folder}"]
        return json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=NAMES, help=f"by default all: {' '.join(NAMES)}")
    parser.add_argument("--inside", type=Path, help=argparse.SUPPRESS)
    options = parser.parse_args()
    for case in options.cases:
        if not options.inside:
            figures = {"case": case, **play(case)}
        elif case in CASES:
            figures = CASES[case](Scene(options.inside, racks=case.startswith("rack-")))
        else:
            figures = silent_name_server(options.inside)
        print(json.dumps(figures), flush=True)


if __name__ == "__main__":
    main()
