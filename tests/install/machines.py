"""Debian machines that boot a real systemd, as containers on a network of their own."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
from harness import wait_until


def ip(command: str) -> None:
    subprocess.run(["ip", *command.split()], check=True)


@contextlib.contextmanager
def network() -> Iterator[str]:
    """The name of a new network namespace."""
    ip(f"netns add {(name := f'kvtarn-{os.urandom(4).hex()}')}")
    try:
        yield name
    finally:
        ip(f"netns delete {name}")


@contextlib.contextmanager
def control_groups(name: str) -> Iterator[list[Path]]:
    """Below this process's own, in each hierarchy that systemd uses. Two systemds in one would clash."""
    own = dict(line.split(":", 2)[1:] for line in Path("/proc/self/cgroup").read_text().splitlines())
    mounts = {"name=systemd": "systemd", "": "unified"} if "name=systemd" in own else {"": ""}
    groups = [Path(f"/sys/fs/cgroup/{mount}{own[kind]}", name) for kind, mount in mounts.items()]
    for group in groups:
        group.mkdir()
    try:
        yield groups
    finally:
        subprocess.run(["find", *groups, "-depth", "-type", "d", "-delete"], check=True)


class Machine(contextlib.ExitStack):
    def __init__(self, name: str, address: str, root: Path, switch: str, environment: list[str]) -> None:
        """`switch` is a network namespace with the bridge `switch`."""
        super().__init__()
        self.name, self.address, self.root, self._environment = name, address, root, environment
        self._network = self.enter_context(network())
        self._groups = self.enter_context(control_groups(self._network))
        ip(f"-n {switch} link add {name} master switch up type veth peer name eth0 netns {self._network}")
        ip(f"-n {self._network} address add {address}/24 dev eth0")
        ip(f"-n {self._network} link set eth0 up")
        ip(f"-n {self._network} link set lo up")
        (root / "etc/hostname").write_text(name)
        (root / "etc/machine-id").write_text(os.urandom(16).hex() + "\n")

    def boot(self) -> None:
        join = "".join(f"echo 0 >{group}/cgroup.procs; " for group in self._groups)
        nspawn = ["systemd-nspawn", "--quiet", "--register=no", "--keep-unit", "--console=passive", "--boot"]
        nspawn += [f"--network-namespace-path=/run/netns/{self._network}", f"--directory={self.root}"]
        self._container = subprocess.Popen(["sh", "-ec", join + 'exec "$@"', "sh", *nspawn])
        self.callback(self.cut_power)
        wait_until(lambda: self.succeeds("systemctl is-active basic.target"), f"{self.name} to boot")

    def is_on(self) -> bool:
        return self._container.poll() is None

    def cut_power(self) -> None:
        if self.is_on():
            subprocess.run(["kill", "-KILL", *self._init()], check=False)
        self._container.wait()

    def _init(self) -> list[str]:
        pid = self._container.pid
        return Path(f"/proc/{pid}/task/{pid}/children").read_text().split()[-1:]

    def _run(self, script: str) -> subprocess.CompletedProcess[str]:
        shell = ["env", "--ignore-environment", "PATH=/usr/bin", *self._environment, "bash", "-ec", script]
        return subprocess.run(
            ["nsenter", "--all", "--target", *self._init(), *shell],
            capture_output=True,
            text=True,
            check=False,
        )

    def succeeds(self, script: str) -> bool:
        return self._run(script).returncode == 0

    def __call__(self, script: str) -> str:
        if (result := self._run(script)).returncode != 0:
            pytest.fail(result.stdout + result.stderr + self.journal())
        return result.stdout

    def journal(self) -> str:
        """Of kvtarn's units and etcd's, without the servers' own lines. The machine may be off."""
        command = ["journalctl", f"--directory={self.root}/var/log/journal", "--unit=kvtarn*", "--unit=etcd"]
        lines = subprocess.run(command, capture_output=True, text=True, check=False).stdout.splitlines()
        return "\n".join(line for line in lines if "level=" not in line and " etcd[" not in line)
