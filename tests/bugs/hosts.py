"""Several machines on one bridge, each a network namespace, with a pool started by hand as in
docs/operations.md.

The script's own namespace is 10.77.0.1. It runs etcd, the metadata servers and the clients.
"""

import collections
import ctypes
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import kvtarn
import numpy
from harness.program import BINARY, run, wait_until

HUB = "10.77.0.1"


def sh(script: str) -> None:
    subprocess.run(["sh", "-ec", script], check=True)


class Site:
    def __init__(self, mtu: int = 1500) -> None:
        self.dir, self.mtu = Path(tempfile.mkdtemp()), mtu
        self.processes: dict[str, subprocess.Popen] = {}
        self.token_file = self.dir / "token"
        self.token_file.write_text(run("token", "--new").stdout)
        sh(f"""mount -t tmpfs tmpfs /run
            ip link add hub address 02:00:00:00:00:01 mtu {mtu} type bridge
            ip addr add {HUB}/24 dev hub
            ip link set hub up""")

    def machine(self, name: str, number: int) -> str:
        """Returns its address. On the bridge, its port has its name."""
        sh(f"""ip netns add {name}
            ip link add {name} mtu {self.mtu} type veth peer name eth0 mtu {self.mtu} netns {name}
            ip link set {name} master hub up
            ip -n {name} addr add 10.77.0.{number}/24 dev eth0
            ip -n {name} link set eth0 up
            ip -n {name} link set lo up""")
        return f"10.77.0.{number}"

    def spawn(self, name: str, *command: object, on: str | None = None, **options: Any) -> subprocess.Popen:
        enter = ["ip", "netns", "exec", on] if on else []
        with open(self.dir / f"{name}.log", "a") as log:
            options = {"stdout": log, "stderr": log} | options
            self.processes[name] = subprocess.Popen([*enter, *map(str, command)], **options)
        return self.processes[name]

    def server(
        self, role: str, name: str, *flags: object, under: Sequence[str] = (), **options: Any
    ) -> subprocess.Popen:
        return self.spawn(
            name, *under, BINARY, role, f"--name={name}", "--token-file", self.token_file, *flags, **options
        )

    def start_etcd(self) -> None:
        self.spawn(
            "etcd",
            "etcd",
            f"--data-dir={self.dir}/etcd",
            "--listen-peer-urls=http://127.0.0.1:2380",
            "--listen-client-urls=http://127.0.0.1:2379",
            "--advertise-client-urls=http://127.0.0.1:2379",
        )

    def start_metadata(self) -> None:
        self.start_etcd()
        self.address = ",".join(f"{HUB}:{7001 + i}" for i in range(3))
        for i, address in enumerate(self.address.split(",")):
            self.server("meta", f"meta-{i}", f"--listen={address}", "--etcd=http://127.0.0.1:2379")

    def node(self, name: str, *flags: object, memory: str = "128MiB", **options: Any) -> subprocess.Popen:
        return self.server("node", name, f"--address={self.address}", f"--memory={memory}", *flags, **options)

    def run(self, *args: object, **options: Any) -> subprocess.CompletedProcess:
        return run(*args, "--address", self.address, "--token-file", self.token_file, code=None, **options)

    def status(self) -> dict:
        return json.loads(self.run("status", "--json").stdout or "{}")

    def wait_healthy(self, nodes: int) -> None:
        def healthy() -> bool:
            status = self.status()
            return len(status.get("nodes", ())) == nodes and not status["problems"]

        wait_until(healthy, "a healthy pool")

    def move_to(self, machine: str) -> None:
        """This thread, and the clients and commands that it starts from now on."""
        assert ctypes.CDLL(None).setns(os.open(f"/run/netns/{machine}", os.O_RDONLY), 0) == 0

    def client(self, **options: Any) -> kvtarn.Client:
        return kvtarn.Client(self.address, token_file=self.token_file, **options)

    def log(self, name: str) -> str:
        return (self.dir / f"{name}.log").read_text()


def prompt(chunks: int = 4, size: int = 1 << 20) -> tuple[list, numpy.ndarray]:
    """Fresh keys, and their random state."""
    state = numpy.frombuffer(os.urandom(chunks * size), numpy.uint8).reshape(chunks, size)
    return kvtarn.chunk_keys(range(256 * chunks), salt=os.urandom(8)), state


def publish(client: kvtarn.Client, keys: list, state: numpy.ndarray) -> tuple[str, float]:
    """How it ended, and how long it took."""
    began = time.monotonic()
    results = client.publish(keys, state)
    return "stored" if all(r.cached for r in results) else "refused", time.monotonic() - began


def restore(client: kvtarn.Client, keys: list, state: numpy.ndarray) -> tuple[str, float]:
    buffers, began = numpy.zeros_like(state), time.monotonic()
    result = client.restore(keys, buffers)
    took = time.monotonic() - began
    assert (buffers[: result.count] == state[: result.count]).all()
    return result.stopped_by or "whole", took


def summary(outcomes: list[tuple[str, float]]) -> str:
    waits = sorted(wait for _, wait in outcomes)
    ends = dict(collections.Counter(str(end) for end, _ in outcomes))
    return f"{ends}, median {waits[len(waits) // 2] * 1e3:.0f} ms, longest {waits[-1] * 1e3:.0f} ms"
