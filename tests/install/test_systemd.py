"""The Debian package's units, under a real systemd. Each machine has a node, and three share the metadata."""

import contextlib
import json
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from conftest import Root
from harness import BINARY, wait_until
from machines import Machine, ip, network

MakePool = Callable[..., list[Machine]]


@pytest.fixture(scope="module")
def installed(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Path]:
    """A Debian of the version that this tree was built on."""
    version = int(Path("/etc/debian_version").read_text().split(".")[0])
    packages = "systemd", "systemd-sysv", "dbus", "etcd-server", "etcd-client", "procps"
    root = Root(tmp_path_factory.mktemp("installed") / "root", version, packages)
    cpack = ["cpack", "--config", BINARY.parent / "CPackConfig.cmake", "-B", root.folder / "root"]
    subprocess.run(cpack, check=True, capture_output=True)
    root.run("""
        apt-get update -qq; apt-get install --yes ./kvtarn_*.deb; rm -r kvtarn_*.deb _CPack_Packages
        systemctl disable etcd
        mkdir /etc/kvtarn; (umask 077; kvtarn token --new >/etc/kvtarn/token)
        echo 127.0.0.1 localhost >/etc/hosts
    """)
    yield root.folder
    subprocess.run(["rm", "-rf", root.folder], check=True)


def configure(machine: Machine, shared: list[str], meta: str) -> None:
    at = machine.address
    members = ",".join(f"{each}=http://{each}:2380" for each in shared)
    files = {
        "default/etcd": f"""
            ETCD_NAME={at}
            ETCD_INITIAL_CLUSTER={members}
            ETCD_LISTEN_PEER_URLS=http://{at}:2380
            ETCD_INITIAL_ADVERTISE_PEER_URLS=http://{at}:2380
            ETCD_LISTEN_CLIENT_URLS=http://{at}:2379
            ETCD_ADVERTISE_CLIENT_URLS=http://{at}:2379
        """,
        "kvtarn/meta.toml": f"""
            listen = "{at}:7001"
            etcd = {json.dumps([f"http://{each}:2379" for each in shared])}
            {meta}
        """,
        "kvtarn/node.toml": f"""
            listen = "{at}:7101"
            address = {json.dumps([f"{each}:7001" for each in shared])}
            memory = "128MiB"
            ssd = "128MiB"
            dir = "/var/lib/kvtarn"
            keep-memory = "10s"
        """,
    }
    for name, text in files.items():
        (machine.root / "etc" / name).write_text(text)


def await_health(machines: list[Machine]) -> None:
    def is_healthy() -> bool:
        status = json.loads(machines[0]("kvtarn status --json || true") or "{}")
        return len(status.get("nodes", ())) == len(machines) and not status["problems"]

    wait_until(is_healthy, "a healthy pool", 120)


@pytest.fixture
def make_pool(installed: Path, tmp_path: Path) -> Iterator[MakePool]:
    def make(count: int, meta: str = "") -> list[Machine]:
        addresses = [f"192.0.2.{number + 1}" for number in range(count)]
        shared = addresses[:3]
        environment = [f"KVTARN_ADDRESS={','.join(f'{each}:7001' for each in shared)}"]
        environment += ["KVTARN_TOKEN_FILE=/etc/kvtarn/token"]
        machines = []
        for number, address in enumerate(addresses):
            subprocess.run(["cp", "--archive", installed, root := tmp_path / f"m{number}"], check=True)
            stack.callback(subprocess.run, ["rm", "-rf", root])
            machines.append(
                machine := stack.enter_context(Machine(root.name, address, root, switch, environment))
            )
            configure(machine, shared, meta)
            machine.boot()
            stack.callback(lambda machine=machine: print(machine.journal()))
            units = "etcd kvtarn-meta kvtarn-node" if address in shared else "kvtarn-node"
            machine(f"systemctl enable {units}; systemctl start --no-block {units}")
        await_health(machines)
        machines[0]("for key in $(seq 20); do kvtarn put $key /usr/bin/bash; done")
        return machines

    with contextlib.ExitStack() as stack:
        switch = stack.enter_context(network())
        ip(f"-n {switch} link add switch up type bridge")
        yield make


def read_all(machine: Machine) -> None:
    machine("for key in $(seq 20); do kvtarn get $key | cmp - /usr/bin/bash; done")


def power_off(*machines: Machine) -> None:
    for machine in machines:
        machine.succeeds("systemctl poweroff")  # The command may be killed before it has ended.
    wait_until(lambda: not any(machine.is_on() for machine in machines), "the power to be off", 100)


def test_the_units_run_a_pool_whose_memory_outlives_a_restart(make_pool: MakePool) -> None:
    (machine,) = make_pool(1, "replicas = 1")
    machine("systemctl restart kvtarn-node")
    await_health([machine])
    read_all(machine)
    machine("kvtarn explain 1 | grep 'memory of'")

    machine("systemctl restart kvtarn-meta; systemctl stop kvtarn-node; ls /dev/shm/kvtarn-memory-*/table")
    wait_until(lambda: "kvtarn-memory" not in machine("ls /dev/shm"), "the memory to be given back")


@pytest.mark.parametrize("unit", ["kvtarn-node", "kvtarn-meta"])
def test_a_server_stops_only_once_the_pool_can_spare_it(make_pool: MakePool, unit: str) -> None:
    first, second, third = make_pool(3)
    first(f"systemctl stop {unit}")
    assert "Yes, m0 may restart" in first.journal()
    second(f"systemctl stop --no-block {unit}")
    wait_until(
        lambda: second.succeeds("pgrep --older 3 --full '^/usr/bin/kvtarn status'"), "its hook to wait"
    )
    assert second(f"systemctl show --value --property=MainPID {unit}") != "0\n"
    read_all(third)

    first(f"systemctl start {unit}")
    wait_until(lambda: "Yes, m1 may restart" in second.journal(), "the gate's yes", 120)
    second(f"systemctl stop {unit}")
    read_all(third)


def test_a_server_that_has_ended_by_itself_asks_nobody(make_pool: MakePool) -> None:
    machines = first, second, _ = make_pool(3)
    second("systemctl stop kvtarn-node kvtarn-meta")  # From here on, the gate says no.
    for unit in ("kvtarn-node", "kvtarn-meta"):
        first(f"systemctl kill --kill-whom=main --signal=KILL {unit}")
    running = "systemctl show --value --property=NRestarts,SubState kvtarn-node kvtarn-meta"
    wait_until(lambda: sorted(first(running).split()) == ["1", "1", "running", "running"], "their restarts")
    second("systemctl start kvtarn-node kvtarn-meta")
    await_health(machines)

    second("systemctl stop kvtarn-meta")
    first("systemctl kill --kill-whom=main --signal=TERM kvtarn-meta")
    wait_until(lambda: first("systemctl is-active kvtarn-meta || true") == "inactive\n", "it to be stopped")


@pytest.mark.parametrize("unit", ["kvtarn-node", "kvtarn-meta"])
def test_a_hook_that_waits_holds_up_no_other_servers_restart(make_pool: MakePool, unit: str) -> None:
    first, second, _ = make_pool(3)
    first("/var/lib/dpkg/info/kvtarn.postinst configure")  # As an upgrade does.
    second(f"systemctl stop {unit}")  # From here on, the gate says no.
    first(f"systemctl restart --no-block {unit}")
    wait_until(lambda: first.succeeds("pgrep --older 3 --full '^/usr/bin/kvtarn status'"), "its hook to wait")
    for other in sorted({"etcd", "kvtarn-meta", "kvtarn-node"} - {unit}):
        first(f"systemctl kill --kill-whom=main --signal=KILL {other}")
        show = f"systemctl show --value --property=NRestarts,SubState {other}"
        wait_until(lambda show=show: sorted(first(show).split()) == ["1", "running"], f"{other} to restart")
    assert first(f"systemctl show --value --property=SubState {unit}") == "stop\n"


def test_a_machine_that_powers_off_is_drained_first(make_pool: MakePool) -> None:
    """Even if it has a third of the metadata."""
    first, second, _ = make_pool(3, "replicas = 1")
    assert "m0" in second("for key in $(seq 20); do kvtarn explain $key; done | grep 'memory of'")
    power_off(first)
    assert "m0 is empty" in (journal := first.journal())
    steps = ["Stopped kvtarn-node", "Stopping kvtarn-meta", "Stopped kvtarn-meta", "Stopping etcd"]
    assert sorted(steps, key=journal.index) == steps
    read_all(second)


def test_a_closed_pool_powers_off_at_once_and_comes_back(make_pool: MakePool) -> None:
    machines = make_pool(3)
    machines[0]("kvtarn close")
    power_off(*machines)
    for machine in machines:
        assert "The pool is closed" in machine.journal()
        machine.boot()
    await_health(machines)
    machines[0]("kvtarn put new /usr/bin/bash; kvtarn get new | cmp - /usr/bin/bash")


def test_the_guides_recovery_of_etcd(make_pool: MakePool) -> None:
    machines = first, *_ = make_pool(3)
    first(f"etcdctl --endpoints {first.address}:2379 snapshot save /root/backup; kvtarn remove 1")
    backup = (first.root / "root/backup").read_bytes()
    for machine in machines:
        machine("systemctl stop etcd")
    for machine in machines:
        (machine.root / "root/backup").write_bytes(backup)
        machine("""
            . /etc/default/etcd; rm -r /var/lib/etcd/default
            $(command -v etcdutl || echo etcdctl) snapshot restore /root/backup --name $ETCD_NAME \\
                --data-dir /var/lib/etcd/default --initial-cluster $ETCD_INITIAL_CLUSTER \\
                --initial-advertise-peer-urls $ETCD_INITIAL_ADVERTISE_PEER_URLS
            chown -R etcd: /var/lib/etcd; systemctl start --no-block etcd
        """)
    time.sleep(10)
    first("kvtarn close")
    for machine in machines:
        machine("timeout 100 systemctl stop kvtarn-meta")
    first(f"kvtarn recover --etcd http://{first.address}:2379")
    for machine in machines:
        machine("systemctl start kvtarn-meta")
    wait_until(lambda: first.succeeds("kvtarn remove 1 && kvtarn release"), "the release", 120)
    await_health(machines)
    assert not first.succeeds("kvtarn get 1")
    first("for key in $(seq 2 20); do kvtarn get $key | cmp - /usr/bin/bash; done")
