"""A pool whose servers start and stop one by one, as an operator's do. It works with every release."""

import base64
import contextlib
import json
import signal
import subprocess
from collections.abc import Sequence
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import kvtarn
from harness import PATIENCE_S, etcd, free_address, run, start, wait_until

TOKEN = "the-token-of-the-stored-pools"
NODES = ("store-a", "store-b", "store-c")


class Fleet:
    """Starts etcd. A node keeps its SSD in FOLDER/NAME/ssd, and its memory in FOLDER/NAME/memory."""

    def __init__(
        self, folder: Path, metas: list[str], token: str | None, nodes: Sequence[str] = NODES
    ) -> None:
        self.dir = folder
        self.nodes = nodes
        self.metas = metas
        self.addresses = {name: free_address() for name in (*metas, *nodes)}
        self._address = ",".join(self.addresses[name] for name in metas)
        self._token = token
        self._credential = [f"--token={token}"] if token else []
        self._clients: dict[tuple[str, int | None], kvtarn.Client] = {}
        self._etcd = SimpleNamespace(name="etcd", listen=free_address())
        self.etcd_url = f"http://{self._etcd.listen}"
        self._processes: dict[str, subprocess.Popen[Any]] = {"etcd": self._start_etcd()}

    def _start_etcd(self) -> subprocess.Popen[bytes]:
        url, peer = self.etcd_url, f"http://{free_address()}"
        flags = [
            f"--data-dir={self.dir / 'etcd'}",
            f"--listen-client-urls={url}",
            f"--advertise-client-urls={url}",
            f"--listen-peer-urls={peer}",
            f"--initial-advertise-peer-urls={peer}",
            f"--initial-cluster=default={peer}",
        ]
        with open(self.dir / "etcd.log", "a") as log:
            return subprocess.Popen(["etcd", *flags], stdout=log, stderr=log)

    def start(self, *names: str, flags: tuple[str, ...] = ()) -> None:
        """Returns once the nodes among them listen."""
        for name in names:
            own: list[str] = ["meta", f"--etcd={self.etcd_url}"]
            if name in self.nodes:
                folders = [f"--dir={self.dir / name / 'ssd'}", f"--memory-dir={self.dir / name / 'memory'}"]
                sizes = ["--memory=4MiB", "--ssd=24MiB", "--ssd-writes-per-day=0"]
                own = ["node", f"--address={self._address}", *folders, *sizes]
            common = [f"--name={name}", f"--listen={self.addresses[name]}", "--threads=1", *self._credential]
            with open(self.dir / f"{name}.log", "a") as log:
                starts = self.log(name).count("node is serving")
                self._processes[name] = start(*own, *common, *flags, stdout=log, stderr=log)
            if name in self.nodes:
                self._await_start(name, starts + 1)

    def _await_start(self, node: str, count: int) -> None:
        wait_until(lambda: self.log(node).count("node is serving") == count, f"{node} to start")

    def stop(self, *names: str, number: int = signal.SIGKILL) -> None:
        stopping = {name: self._processes.pop(name) for name in names}
        dead = [name for name, process in stopping.items() if process.poll() is not None]
        for process in stopping.values():
            process.send_signal(number)
        for process in stopping.values():
            process.wait()
        assert not dead, f"{dead} died by themselves"

    def close(self) -> None:
        self.close_clients()
        self.stop(*self._processes)

    def close_clients(self) -> None:
        while self._clients:
            self._clients.popitem()[1].close()

    def log(self, name: str) -> str:
        return (self.dir / f"{name}.log").read_text(errors="replace")

    def run(self, *args: object, code: int | None = 0) -> str:
        return str(run(*args, f"--address={self._address}", *self._credential, code=code).stdout)

    def status(self) -> Any:
        return json.loads(self.run("status", "--json", code=None))

    def wait_ready(self, nodes: int | None = None) -> None:
        """Until every shard has been rebuilt, and has the inventories of so many nodes, or of all."""

        def ready() -> bool:
            with contextlib.suppress(json.JSONDecodeError):  # No metadata server listens yet.
                status = self.status()
                attached = sum(node["up"] and not node["unattached_shards"] for node in status["nodes"])
                return bool(status["ready"]) and attached == (len(self.nodes) if nodes is None else nodes)
            return False

        wait_until(ready, "the pool to be ready", timeout=120)

    def client(self, namespace: str, replicas: int | None = None) -> kvtarn.Client:
        if (namespace, replicas) not in self._clients:
            self._clients[namespace, replicas] = kvtarn.Client(
                self._address, namespace=namespace, replicas=replicas, timeout=PATIENCE_S, token=self._token
            )
        return self._clients[namespace, replicas]

    def revision(self) -> int:
        """Grows with every write to etcd."""
        return int(etcd.call(self._etcd, "kv/range", key=_encode(b"none"))["header"]["revision"])

    def dump_etcd(self) -> dict[bytes, bytes]:
        """Without the keys that end with their server's lease."""
        found = etcd.call(self._etcd, "kv/range", key=_encode(b"\0"), range_end=_encode(b"\0"))["kvs"]
        return {
            base64.b64decode(each["key"]): base64.b64decode(each.get("value", ""))
            for each in found
            if "lease" not in each
        }

    def empty_etcd(self) -> None:
        etcd.call(self._etcd, "kv/deleterange", key=_encode(b"\0"), range_end=_encode(b"\0"))

    def fill_etcd(self, keys: dict[bytes, bytes]) -> None:
        for key, value in keys.items():
            etcd.call(self._etcd, "kv/put", key=_encode(key), value=_encode(value))


def _encode(data: bytes) -> str:
    return base64.b64encode(data).decode()
