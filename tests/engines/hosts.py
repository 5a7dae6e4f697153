"""Servers as network namespaces on one bridge. Use it as root, under `unshare --net --mount`."""

import contextlib
import json
import os
import signal
import subprocess
from pathlib import Path


def _run(*commands: str) -> None:
    for command in commands:
        subprocess.run(command.split(), check=True)


def _devices() -> list[dict]:
    return json.loads(subprocess.check_output(["ip", "-json", "-stats", "link"]))


class Hosts(contextlib.AbstractContextManager):
    """Host number n has the address 10.9.0.n. The caller reaches them all."""

    def __init__(self, logs: Path) -> None:
        if any("UP" in device["flags"] for device in _devices()):
            raise RuntimeError("this changes the network, so run it under `unshare --net --mount`")
        self._logs = logs
        self.processes: dict[str, subprocess.Popen] = {}
        _run("mkdir -p /run/netns", "mount -t tmpfs none /run/netns", "mount -t tmpfs none /dev/shm")
        _run("ip link set lo up", "ip link add bridge0 type bridge", "ip addr add 10.9.0.254/24 dev bridge0")
        _run("ip link set bridge0 mtu 9000 up")

    def __exit__(self, *exception: object) -> None:
        for process in self.processes.values():
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def add(self, host: int, mbit_s: int | None = None) -> str:
        """Gives its address. The rate caps its link each way."""
        _run(
            f"ip netns add host{host}",
            f"ip link add to{host} mtu 9000 type veth peer name eth0 mtu 9000 netns host{host}",
            f"ip link set to{host} master bridge0 up",
            f"ip -n host{host} addr add 10.9.0.{host}/24 dev eth0",
            f"ip -n host{host} link set eth0 up",
            f"ip -n host{host} link set lo up",
        )
        if mbit_s is not None:
            cap = f"root tbf rate {mbit_s}mbit burst 256kb latency 20ms"
            _run(f"tc qdisc add dev to{host} {cap}", f"tc -n host{host} qdisc add dev eth0 {cap}")
        return f"10.9.0.{host}"

    def start(self, name: str, host: int, *command: str, **variables: str) -> None:
        with (self._logs / f"{name}.log").open("w") as log:
            self.processes[name] = subprocess.Popen(
                ["nsenter", f"--net=/run/netns/host{host}", *command],
                stdout=log,
                stderr=log,
                env=os.environ | variables,
                start_new_session=True,
            )

    def check_alive(self) -> None:
        for name, process in self.processes.items():
            if process.poll() is not None:
                raise RuntimeError(f"{name} has stopped:\n{(self._logs / f'{name}.log').read_text()[-4000:]}")

    def bytes_received(self, hosts: range) -> int:
        names = {f"to{host}" for host in hosts}
        return sum(device["stats64"]["tx"]["bytes"] for device in _devices() if device["ifname"] in names)
