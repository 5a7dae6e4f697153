"""One pool, and the things that a test does to it."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
from dataclasses import dataclass
from pathlib import Path

from harness.program import free_address, is_running, pause, run, start, wait_until
from harness.valve import Valve

PATIENCE_S = 30  # For calls that are meant to succeed, however busy the machine is.
_CRASH = re.compile(r"check failed|Sanitizer|runtime error:|terminate called", re.IGNORECASE)


@dataclass(frozen=True)
class Server:
    """An entry of pool.json. It goes stale when the process restarts."""

    name: str
    role: str
    pid: int
    listen: str
    http: str
    dir: Path


class Pool:
    """Each keyword is a flag of `kvtarn up`: Pool(folder, nodes=2, node_flag=["--rack=r1"])."""

    def __init__(self, folder: Path, **settings: object) -> None:
        self.dir = folder
        self.settings = {"memory": "64MiB"} | settings
        self._clients = []
        self._children: list[subprocess.Popen] = []
        self._valves: list[Valve] = []
        self._killed: set[int] = set()

    # Commands.

    def run(self, *args: object, **options) -> subprocess.CompletedProcess:
        """Runs `kvtarn ARGS --dir DIR`; see program.run."""
        return run(*args, "--dir", self.dir, **options)

    def start(self, *args: object, **options) -> subprocess.Popen:
        """The same in the background. It is killed with the pool."""
        self._children.append(start(*args, "--dir", self.dir, **options))
        return self._children[-1]

    def up(self) -> None:
        flags = []
        for name, value in self.settings.items():
            values = value if isinstance(value, list) else [value]
            flag = "--" + name.replace("_", "-")
            flags += [flag if one is True else f"{flag}={one}" for one in values]
        self.run("up", "--detach", *flags)

    def release(self) -> None:
        """Ends the hold that a recovery of etcd must have begun."""
        assert self.status()["hold"]
        self.run("release")

    def down(self) -> None:
        self._killed.update(server.pid for server in self.servers())
        self.run("down")

    def restart(self, name: str) -> None:
        self.run("restart", name)

    def status(self) -> dict:
        return json.loads(self.run("status", "--json").stdout)

    def node_status(self, name: str) -> dict:
        return next(node for node in self.status()["nodes"] if node["name"] == name)

    def holders_of(self, key: str) -> set[str]:
        lines = self.run("explain", key).stdout.splitlines()
        return {line.split()[3] for line in lines if line.split()[0] == "replica"}

    def total(self, counter: str) -> int:
        """The sum of one of the nodes' counters, all of which must be up."""
        nodes = wait_until(self._nodes_if_all_up, "every node to answer")
        return sum(node[counter] for node in nodes)

    def failovers(self) -> int:
        """How many shards were taken from a silent leader. A busy machine can cause that by itself."""
        return sum(server["counters"]["failovers"] for server in self.status()["meta"])

    def _nodes_if_all_up(self) -> list[dict]:
        nodes = self.status()["nodes"]
        return nodes if all(node["up"] for node in nodes) else []

    def wait_healthy(self, timeout: float = 90) -> None:
        """Until it is ready, with every server up and no object short of a replica."""
        wait_until(lambda: not self.status()["problems"], "a healthy pool", timeout)

    def wait_for_repair(self) -> None:
        wait_until(lambda: self.status()["under_replicated"] > 0, "the loss to be noticed")
        wait_until(lambda: self.status()["under_replicated"] == 0, "the repair", timeout=120)

    def client(self, **options):
        """A kvtarn.Client, patient enough for a busy machine. It is closed with the pool."""
        import kvtarn

        options = {"timeout": PATIENCE_S, "token": self.settings.get("token"), "threads": 2} | options
        if "tls" in self.settings:
            options.setdefault("tls_dir", self.dir / "tls")
        self._clients.append(kvtarn.Client(self.address, **options))
        return self._clients[-1]

    def token(self, *flags: str) -> str:
        """A narrower one: token("--read=chat")."""
        return self.run("token", *flags).stdout.strip()

    # Processes.

    @property
    def address(self) -> str:
        return self._pool_file()["address"]

    def _pool_file(self) -> dict:
        return json.loads((self.dir / "pool.json").read_text())

    def servers(self, role: str | None = None) -> list[Server]:
        return [
            Server(
                entry["name"], entry["role"], entry["pid"], entry["listen"], entry["http"], Path(entry["dir"])
            )
            for entry in self._pool_file()["processes"]
            if role in (None, entry["role"])
        ]

    def own_servers(self) -> list[Server]:
        """Those that are not etcd."""
        return self.servers("meta") + self.servers("node")

    def names(self, role: str | None = None) -> list[str]:
        return [server.name for server in self.servers(role)]

    def __getitem__(self, name: str) -> Server:
        return next(server for server in self.servers() if server.name == name)

    def busiest_leader(self) -> str:
        return max(self.status()["meta"], key=lambda server: server["leads"])["name"]

    def send_signal(self, number: int, *names: str) -> list[int]:
        """Returns the pids."""
        pids = [server.pid for server in self.servers() if server.name in names]
        assert len(pids) == len(names), f"not all of {names} are in the pool"
        for pid in pids:
            os.kill(pid, number)
        return pids

    def kill(self, *names: str, number: int = signal.SIGKILL) -> None:
        """Returns once they are gone."""
        pids = self.send_signal(number, *names)
        self._killed.update(pids)
        wait_until(lambda: not any(map(is_running, pids)), f"{names} to exit")

    def pause(self, *names: str) -> None:
        """Returns once every thread has stopped."""
        for pid in self.send_signal(signal.SIGSTOP, *names):
            pause(pid)

    def resume(self, *names: str) -> None:
        self.send_signal(signal.SIGCONT, *names)

    @contextlib.contextmanager
    def paused(self, *names: str):
        self.pause(*names)
        try:
            yield
        finally:
            self.resume(*names)

    def add_node(
        self, name: str, *flags: object, listen: str = "", folder: Path | None = None, **options
    ) -> subprocess.Popen:
        """Starts a node outside pool.json, and waits until it has joined. `folder` is for its --ssd."""
        (self.dir / name).mkdir(exist_ok=True)
        where = [
            "--listen",
            listen or free_address(),
            "--address",
            self.address,
            "--dir",
            folder or self.dir / name,
        ]
        sizes = ["--memory", self.settings["memory"], "--ssd-writes-per-day", 0]
        if "token" in self.settings and "--token-file" not in flags:
            where += ["--token-file", self.dir / "token"]
        if "near_copies" in self.settings:
            sizes.append(f"--near-copies={self.settings['near_copies']}")
        if "tls" in self.settings:
            where += ["--tls-dir", self.dir / "tls"]
        with open(self.dir / name / "log", "a") as log:
            self._children.append(
                start("node", "--name", name, *where, *sizes, *flags, stdout=log, stderr=log, **options)
            )

        def joined() -> bool:
            return any(
                n["name"] == name and n["up"] and not n["unattached_shards"] for n in self.status()["nodes"]
            )

        wait_until(joined, f"{name} to join")
        return self._children[-1]

    def add_valved_node(self, name: str, *flags: object) -> Valve:
        """Adds a node that clients and other nodes reach only through the valve."""
        listen = free_address()
        self._valves.append(valve := Valve(listen))
        self.add_node(name, "--advertise", valve.address, *flags, listen=listen)
        self.wait_healthy()
        return valve

    # The end.

    def close(self) -> list[str]:
        """Stops everything. Returns what went wrong with the servers themselves."""
        for client in self._clients:
            client.close()
        for child in self._children:
            child.kill()
            child.communicate()
        for valve in self._valves:
            valve.close()
        if not (self.dir / "pool.json").exists():
            return []
        gone = [s for s in self.servers() if s.pid and s.pid not in self._killed and not is_running(s.pid)]
        self.down()
        crashes = [f"{name}: {line}" for name, lines in self.logs() for line in lines if _CRASH.search(line)]
        return [f"{server.name} died by itself" for server in gone] + crashes

    def logs(self) -> list[tuple[str, list[str]]]:
        paths = sorted(self.dir.glob("*/log"))
        return [(path.parent.name, path.read_text(errors="replace").splitlines()) for path in paths]

    def delete_disks(self) -> None:
        """Leaves only the logs."""
        for path in self.dir.glob("*/*"):
            if path.is_dir():
                shutil.rmtree(path)
            elif path.name != "log":
                path.unlink()
