"""A throw-away pool on this machine."""

import json
import os
import subprocess
import tempfile
import weakref
from pathlib import Path
from typing import IO, Any, Self

from kvtarn._client import Client

BINARY = Path(__file__).parent / "bin" / "kvtarn"

# Waits for its input to close, which happens however this process ends, and then removes the pool.
_JANITOR = 'read -r _; "$0" down --dir "$1"; rm -rf "$1"'
_janitors_inputs: weakref.WeakSet[IO[bytes]] = weakref.WeakSet()


def _leave_pools_to_parent() -> None:
    for pipe in _janitors_inputs:
        pipe.close()


os.register_at_fork(after_in_child=_leave_pools_to_parent)


class LocalPool:
    """Real servers on loopback ports, made by local_pool(). They stop on close() or with this process."""

    def __init__(self, flags: list[str], token: str | None) -> None:
        self.dir = Path(tempfile.mkdtemp(prefix="kvtarn-"))
        """The pool's folder, for the --dir of the kvtarn command."""
        self._token = token
        janitor = subprocess.Popen(
            ["/bin/sh", "-c", _JANITOR, BINARY, self.dir],
            bufsize=0,
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            start_new_session=True,
        )
        assert janitor.stdin
        _janitors_inputs.add(janitor.stdin)
        self._stop = weakref.finalize(self, _stop, janitor, os.getpid())
        try:
            self.run("up", "--detach", *flags)
            self.address: str = self._description()["address"]
            """What to give to Client."""
        except BaseException:
            self.close()
            raise

    def client(self, namespace: str = "default", **options: Any) -> Client:
        """A new client of this pool, which keeps the pool running. `options` are those of Client."""
        client = Client(self.address, namespace, **{"token": self._token, **options})
        weakref.finalize(client, lambda _pool: None, self)
        return client

    def status(self) -> Any:
        """What `kvtarn status --json` prints."""
        return json.loads(self.run("status", "--json"))

    def processes(self) -> list[dict[str, Any]]:
        """The name, role, pid and addresses of each server."""
        return list(self._description()["processes"])

    def run(self, command: str, *arguments: str) -> str:
        """Runs a kvtarn command on this pool, such as run("restart", "store-a"), and returns its output."""
        credentials = ("KVTARN_TOKEN", "KVTARN_TOKEN_FILE", "KVTARN_TLS_DIR")
        variables = {name: value for name, value in os.environ.items() if name not in credentials}
        ended = subprocess.run(
            [BINARY, command, "--dir", self.dir, *arguments],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            env=variables | ({"KVTARN_TOKEN": self._token} if self._token else {}),
            start_new_session=True,  # Interrupting a notebook's cell must not stop the servers.
        )
        if ended.returncode != 0:
            raise RuntimeError(f"kvtarn {command} failed: {ended.stderr.strip()}")
        return ended.stdout

    def close(self) -> None:
        """Stops the servers and deletes what they stored."""
        self._stop()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def _description(self) -> Any:
        return json.loads((self.dir / "pool.json").read_text())


def local_pool(
    *,
    meta: int = 1,
    nodes: int = 2,
    memory: int | str = "256MiB",
    ssd: int | str = 0,
    replicas: int | None = None,
    token: str | None = None,
    parities: int | None = None,
) -> LocalPool:
    """Starts a pool for a notebook or a test, and returns once it is ready.

    Args:
        meta: How many metadata servers.
        nodes: How many storage nodes.
        memory: For each node: bytes, or a size with a unit.
        ssd: Likewise.
        replicas: Whole copies of each object. By default an object outlives any one of several nodes.
        token: If given, clients must present it.
        parities: With 2, an object outlives any two nodes at once. That takes at least three.
    """
    flags = {
        "meta": meta,
        "nodes": nodes,
        "memory": memory,
        "ssd": ssd,
        "replicas": replicas,
        "parities": parities,
    }
    return LocalPool([f"--{name}={value}" for name, value in flags.items() if value is not None], token)


def _stop(janitor: subprocess.Popen[bytes], owner: int) -> None:
    if os.getpid() == owner:  # A forked child leaves the pool to its parent.
        janitor.communicate(b"\n")
