"""The Debian package's units, under a real systemd in a container that has a network of its own."""

import json
import subprocess
from pathlib import Path

import pytest
from harness import BINARY, wait_until

SETTINGS = {
    "meta": 'name = "meta-1"\netcd = "127.0.0.1:2379"\nreplicas = 1\n',
    "node": """
        address = "127.0.0.1:7001"
        memory = "64MiB"
        ssd = "128MiB"
        dir = "/var/lib/kvtarn"
        keep-memory = "10s"
    """,
}


@pytest.fixture
def machine(make_root):
    """Runs a script on a booted Debian, of the version that this tree was built on."""
    version = int(Path("/etc/debian_version").read_text().split(".")[0])
    root = make_root(version, "systemd", "systemd-sysv", "dbus", "etcd-server")
    cpack = ["cpack", "--config", BINARY.parent / "CPackConfig.cmake", "-B", root.folder / "root"]
    subprocess.run(cpack, check=True, capture_output=True)
    root.run("apt-get update -qq; apt-get install --yes ./kvtarn_*.deb; mkdir /etc/kvtarn")
    (root.folder / "etc/hosts").write_text("127.0.0.1 localhost\n")
    for role, settings in SETTINGS.items():
        (root.folder / f"etc/kvtarn/{role}.toml").write_text(settings)

    nspawn = [
        "systemd-nspawn",
        "--quiet",
        "--register=no",
        "--keep-unit",
        "--private-network",
        "--console=passive",
    ]
    with subprocess.Popen([*nspawn, "--boot", "--directory", root.folder]) as container:

        def run(script: str, check: bool = True) -> str:
            children = Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text().split()
            variables = [
                "PATH=/usr/bin",
                "KVTARN_ADDRESS=127.0.0.1:7001",
                "KVTARN_TOKEN_FILE=/etc/kvtarn/token",
            ]
            enter = [
                "nsenter",
                "--all",
                "--target",
                *children[-1:],
                "env",
                "-i",
                *variables,
                "bash",
                "-ec",
                script,
            ]
            result = subprocess.run(enter, capture_output=True, text=True)
            if check and result.returncode != 0:
                pytest.fail(
                    result.stdout + result.stderr + run("journalctl -n 60 -u 'kvtarn*' -u etcd", check=False)
                )
            return result.stdout

        try:
            wait_until(
                lambda: run("systemctl is-active basic.target", check=False) == "active\n", "it to boot"
            )
            run("systemctl start etcd")
            yield run
        finally:
            container.terminate()


def test_the_units_run_a_pool_whose_memory_outlives_a_restart(machine):
    def healthy() -> bool:
        return not json.loads(machine("kvtarn status --json"))["problems"]

    machine("""
        (umask 077; KVTARN_TOKEN_FILE= kvtarn token --new >/etc/kvtarn/token)
        systemctl enable --now kvtarn-meta kvtarn-node
    """)
    wait_until(healthy, "a healthy pool")
    machine("kvtarn put key /usr/bin/bash; systemctl restart kvtarn-node")
    wait_until(healthy, "a healthy pool")
    machine("kvtarn get key | cmp - /usr/bin/bash; kvtarn explain key | grep 'memory of'")

    machine("systemctl restart kvtarn-meta; systemctl stop kvtarn-node; ls /dev/shm/kvtarn-memory-*/table")
    wait_until(lambda: "kvtarn-memory" not in machine("ls /dev/shm"), "the memory to be given back")
    print(machine("journalctl --output=cat --unit='kvtarn*' | grep -v level="))
