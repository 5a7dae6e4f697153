"""Any user of the machine can have root's `kvtarn up --dir /tmp/pool` empty a folder, and kill a process, of
that user's choosing.

The user makes /tmp/pool first, with a pool.json. The launcher trusts that file whoever owns it: it kills the
listed pids, and, finding no etcd disk, deletes what is in each node's folder. A node's name is joined to the
path unchecked, so `../` leads anywhere.
Passes if root's folder and root's process are left alone. With the argument `control`, the planted file names
neither.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import run
from verdict import verdict

tmp = Path(tempfile.mkdtemp())
tmp.chmod(0o1777)
(tmp / "private").mkdir(mode=0o700)
(tmp / "private/precious").write_text("root's own")
bystander = subprocess.Popen(["sleep", "300"])


def entry(name, role, port, pid=0, birth=""):
    ports = dict(listen=f"127.0.0.1:{port}", http=f"127.0.0.1:{port + 1}", peer=f"127.0.0.1:{port + 2}")
    return dict(name=name, role=role, pid=pid, birth=birth, **ports)


def plant():
    """It uses nothing that another user could not read."""
    os.setgid(65534)
    os.setuid(65534)
    began = Path(f"/proc/{bystander.pid}/stat").read_text().split()[21]
    birth = Path("/proc/sys/kernel/random/boot_id").read_text()[:8] + "-" + began
    processes = [entry(f"etcd-{letter}", "etcd", 8000 + 10 * i) for i, letter in enumerate("abc")]
    processes += [entry("meta-a", "meta", 8100)]
    processes += [
        entry("store-a", "node", 8200)
        if "control" in sys.argv
        else entry("../private", "node", 8200, bystander.pid, birth)
    ]
    settings = dict(memory=8 << 20, ssd=0, replicas=1, meta_flags=[], node_flags=[])
    (tmp / "pool").mkdir()
    (tmp / "pool/pool.json").write_text(
        json.dumps(dict(processes=processes, was_ever_ready=True, settings=settings))
    )


if (child := os.fork()) == 0:
    plant()
    os._exit(0)
assert os.waitpid(child, 0)[1] == 0

code = run("up", "--dir", tmp / "pool", "--detach", code=None, timeout=100).returncode
deleted, killed = not (tmp / "private/precious").exists(), bystander.poll() is not None
verdict(
    deleted or killed,
    f"`up` exited with {code}; root's file was deleted: {deleted}; root's process was killed: {killed}",
)
