"""After a `helm upgrade` that sets `memory-dir`, nodes that the roll reaches late still leak their images.

The old janitors tidy their folder once, 70 s after they are replaced, which is before the roll. Here the roll
is held for 130 s, as a large pool's takes that long to reach most nodes. Passes if no image outlasts
the chart. With `control`, the roll is not held.
Time limit: 900 s.
"""

import contextlib
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

import kvtarn
from harness import MIB, missing, save, wait_until
from harness.chart import render, roll_job
from harness.chart_pool import NODE, address_of, healthy_status, new_cluster
from harness.kubernetes import Cluster, Pod, Processes
from verdict import verdict

CHANGE = {"memory-dir": "/dev/shm/kept"}


class Containers(Processes):
    """A stopping node leaves a detached `release-memory`, which a real container would take with it."""

    def send_signal(self, pod: Pod, number: int) -> None:
        super().send_signal(pod, number)
        for process in Path("/proc").glob("[0-9]*") if pod.name.startswith("pool-node-") else []:
            with contextlib.suppress(OSError):  # `one` shows only this script's processes.
                if b"release-memory\0--after\x0020000ms" in (process / "cmdline").read_bytes():
                    os.kill(int(process.name), signal.SIGKILL)


def images(cluster: Cluster) -> int:
    return len(list(cluster.shared_memory.glob("*/*/table")))


def helm(cluster: Cluster, revision: int, settings: dict[str, str]) -> None:
    node = NODE | {"settings": settings | {"keep-memory": "20s"}}
    cluster.apply(render({"node": node}, cluster.namespace, revision))
    job = cluster.pods.pop(roll_job(cluster.objects))
    if revision == 2 and "control" not in sys.argv:
        assert job.process
        os.killpg(job.process.pid, signal.SIGSTOP)
        wait_until(lambda: any("janitor" in pod.name for pod in cluster.terminated), "new janitors")
        time.sleep(130)
        os.killpg(job.process.pid, signal.SIGCONT)
    assert job.process and job.process.wait(300) == 0, cluster.log(job.name)
    wait_until(lambda: healthy_status(cluster), "a healthy pool", 120)


with new_cluster(Path(tempfile.mkdtemp(prefix="janitor-", dir="/dev/shm")), Containers()) as cluster:
    helm(cluster, 1, {})
    token = cluster.secret["engine-token"].strip()
    client = kvtarn.Client(address_of(cluster), "default/model", token=token, timeout=30)
    objects = save(client, "key", 30, MIB)
    helm(cluster, 2, CHANGE)
    lost = missing(client, objects)

    for pod in cluster.pods.values():
        if pod.name.startswith(("pool-janitor-", "pool-node-")):
            cluster.terminate(pod)
    for pod in cluster.terminated:
        assert pod.process
        pod.process.wait(240)
    left = images(cluster)
    verdict(left, f"{left} images outlast the chart; {len(lost)} keys miss")
