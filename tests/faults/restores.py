"""Restores etcd from a backup under load, and then does as docs/operations.md says."""

import shutil
import subprocess
import time
from pathlib import Path
from signal import SIGKILL

import audit
import history
from cluster import ETCDS, METAS, Cluster
from harness import BINARY, wait_until
from recorder import Recorder

# With "given back" the metadata servers outlive the restore. Otherwise they die with etcd, and after a
# "silent" one nobody runs `kvtarn recover`.
WAYS = ("given back", "recovered", "silent")
_LOST_S = 4
_PATIENCE_S = 90


def restore_etcd(cluster: Cluster, way: str) -> None:
    operator = Recorder(cluster.address, history.OPERATOR, cluster.folder)
    backup, backed_up = cluster.disk("backup"), time.time()
    wait_until(lambda: _etcdctl("--endpoints", cluster.url(ETCDS[0]), "snapshot", "save", backup), "a backup")
    wait_until(lambda: operator.clear("brief"), "a Clear that the backup lacks", _PATIENCE_S)
    time.sleep(_LOST_S)

    with cluster.faults.during("kill", ETCDS + METAS):
        cluster.end(SIGKILL, *ETCDS, *METAS * (way != "given back"))
        for name in ETCDS:
            _restore(cluster, name, backup)
        cluster.start(*ETCDS)
        if way == "given back":
            cluster.wait_ended(*METAS)
        if way != "silent":
            subprocess.check_output([BINARY, "recover", "--etcd", ",".join(map(cluster.url, ETCDS))])
        cluster.start(*METAS)

    def is_held() -> bool:
        return bool((audit.status(str(BINARY), cluster.address) or {}).get("hold"))

    with cluster.faults.during("hold", [], name=way):
        wait_until(is_held, "a hold", _PATIENCE_S)
        if way != "given back":
            _repeat_erasures(cluster.folder, operator, backed_up)
        subprocess.check_output([BINARY, "release", "--address", cluster.address])


def _etcdctl(*words: object) -> bool:
    return subprocess.run(["etcdctl", *map(str, words)], capture_output=True, check=False).returncode == 0


def _restore(cluster: Cluster, name: str, backup: Path) -> None:
    shutil.rmtree(cluster.disk(name))
    assert _etcdctl(
        *("snapshot", "restore", backup, "--name", name, "--data-dir", cluster.disk(name)),
        *("--initial-cluster", ",".join(f"{one}={cluster.url(one, 2380)}" for one in ETCDS)),
        *("--initial-advertise-peer-urls", cluster.url(name, 2380)),
    )


def _repeat_erasures(folder: Path, operator: Recorder, since: float) -> None:
    """Each Remove and Clear that was confirmed since then."""

    def repeat(call: history.Call) -> None:
        erase = getattr(operator, call.kind)
        wait_until(lambda: erase(call.namespace, *call.keys), f"a repeat of {call}", _PATIENCE_S)

    for call in history.read(folder).calls:
        if call.kind in ("remove", "clear") and call.results == [True] and call.end >= since:
            repeat(call)
