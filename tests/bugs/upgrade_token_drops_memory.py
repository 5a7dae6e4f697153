"""The upgrade from 0.3.0 discards every node's memory if the token file begins with a byte order mark.

0.3.0 took the mark for part of the token, and signed the image with that. With `comments`, the file begins
with eight comment lines instead, which took up all eight signatures. The changelog names both kinds of file,
but asks only for new narrow tokens. Passes if every object is read after the upgrade. With `control`, the
file is plain.
It needs the program of 7bf192d, whose path is in KVTARN_OLD_BINARY.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import BINARY, wait_until
from verdict import verdict

OLD = os.environ.pop("KVTARN_OLD_BINARY", "../../old-7bf192d/build/release/kvtarn")
folder = Path(tempfile.mkdtemp())
log = open(folder / "log", "a")  # noqa: SIM115
head = "" if "control" in sys.argv else "# A comment.\n" * 8 if "comments" in sys.argv else "\ufeff"
(folder / "token").write_text(head + "the-pool-token-of-this-script\n", encoding="utf-8")
(folder / "value").write_text("x" * 1000)
TOKEN, ADDRESS = f"--token-file={folder / 'token'}", "--address=127.0.0.1:7001"


def run(program: object, *words: object) -> subprocess.CompletedProcess:
    return subprocess.run([*map(str, (program, *words)), ADDRESS, TOKEN], capture_output=True)


def start_pool(program: object) -> list[subprocess.Popen]:
    """The nodes first, as docs/upgrades.md says. The metadata server is first in the list."""

    def start(*words: str) -> subprocess.Popen:
        return subprocess.Popen([str(program), *words, TOKEN], stderr=log)

    def serving() -> int:
        return (folder / "log").read_text().count("node is serving")

    def healthy() -> bool:
        status = json.loads(run(program, "status", "--json").stdout or "{}")
        return bool(status.get("ready")) and len(status["nodes"]) == 3 and not status["problems"]

    before = serving()
    nodes = [
        start("node", f"--name=n{i}", f"--listen=127.0.0.1:710{i}", ADDRESS, "--memory=16MiB") for i in "123"
    ]
    wait_until(lambda: serving() == before + 3, "the nodes")
    meta = start("meta", "--name=m", "--etcd=http://127.0.0.1:2379")
    wait_until(healthy, "a healthy pool")
    return [meta, *nodes]


subprocess.Popen(["etcd", f"--data-dir={folder / 'etcd'}"], stderr=subprocess.DEVNULL)
servers = start_pool(OLD)
assert all(run(OLD, "put", f"k{i}", folder / "value").returncode == 0 for i in range(20))
for server in servers:
    server.terminate()
    server.wait()
start_pool(BINARY)
lost = sum(run(BINARY, "get", f"k{i}").stdout != b"x" * 1000 for i in range(20))
verdict(lost > 0, f"{lost} of 20 objects were lost in the upgrade")
