"""After `recover --from-ssd`, the addresses of retired metadata servers no longer count as the pool's.

A notebook has no addresses. Passes if `status` still takes a list of one live server and two retired ones for
this pool. With `control`, etcd keeps its disk.
"""

import subprocess
import sys
import tempfile
import time

from harness import run, start, wait_until
from verdict import verdict

METAS = [f"127.0.0.1:{7001 + i}" for i in range(3)]
ETCD, FIRST = "--etcd=127.0.0.1:2379", f"--address={METAS[0]}"
NULL, folder = subprocess.DEVNULL, tempfile.mkdtemp()


def start_etcd(name: str) -> subprocess.Popen[bytes]:
    return subprocess.Popen(["etcd", f"--data-dir={folder}/{name}"], stdout=NULL, stderr=NULL)


def start_meta(i: int) -> subprocess.Popen[str]:
    return start("meta", f"--name=m{i}", f"--listen={METAS[i]}", ETCD, stderr=NULL)


def lists(*names: str) -> bool:
    status = run("status", FIRST, code=None)
    return status.returncode == 0 and all(f"\n{name} " in status.stdout for name in names)


etcd, metas = start_etcd("first"), [start_meta(i) for i in range(3)]
drive = "--ssd=64MiB", f"--dir={folder}/node"
node = start("node", "--name=node", "--listen=127.0.0.1:7101", FIRST, "--memory=16MiB", *drive, stderr=NULL)
wait_until(lambda: lists("m0", "m1", "m2", "node"), "a pool")
for i in (1, 2):
    run("retire", f"m{i}", FIRST)
    metas[i].wait()
time.sleep(3)  # For the notebook.
for process in (node, metas[0], etcd):
    process.terminate()
    process.wait()
start_etcd("first" if "control" in sys.argv else "empty")
run("recover", ETCD, f"--from-ssd={folder}/node")
start_meta(0)
wait_until(lambda: "\nm0 " in run("status", FIRST, code=None).stdout, "the server")
status = run("status", f"--address={','.join(METAS)}", code=None).stdout
verdict("no pool has most" in status.lower(), status)
