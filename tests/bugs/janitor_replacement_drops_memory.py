"""The `helm upgrade` that mends a bad setting deletes the kept memory of every node that could not start.

Any change of the nodes' pod replaces the janitors, and one that gets SIGTERM deletes the image 100 s later.
The steps are the chart's stop and start, with a misspelt value that is mended at once.
Passes if every object is read afterwards, and if the last janitors still give the memory back.
With `rollback`, a roll of a pool with one copy stops at its first rack, and is rolled back.
Time limit: 900 s.
"""

import signal
import sys
import tempfile
from pathlib import Path
from typing import Any

import kvtarn
from harness import MIB, missing, save, wait_until
from harness.chart import render, roll_job
from harness.chart_pool import NODE, address_of, healthy_status, new_cluster
from harness.kubernetes import Cluster, Pod, Processes
from verdict import verdict

ROLLBACK = "rollback" in sys.argv


def pods(cluster: Cluster, role: str) -> list[Pod]:
    return [pod for pod in cluster.pods.values() if pod.name.startswith(f"pool-{role}-")]


def failed(cluster: Cluster) -> list[Pod]:
    return [pod for pod in pods(cluster, "node") if pod.process and pod.process.poll() == 2]


def images(cluster: Cluster) -> int:
    return len(list(cluster.shared_memory.glob("*/kvtarn-memory-*/table")))


def chart(cluster: Cluster, revision: int, stopped: bool, settings: dict[str, str]) -> list[dict[str, Any]]:
    meta = {"stopped": stopped, "settings": {"replicas": 1} if ROLLBACK else {}}
    return render({"node": NODE | {"settings": settings}, "meta": meta}, cluster.namespace, revision)


def helm(cluster: Cluster, revision: int, stopped: bool, settings: dict[str, str]) -> None:
    cluster.apply(chart(cluster, revision, stopped, settings))


def follow_roll(cluster: Cluster, revision: int) -> None:
    job = cluster.pods[roll_job(cluster.objects)]
    assert job.process and job.process.wait(300) == 0, cluster.log(job.name)


def await_last_acts(cluster: Cluster) -> None:
    for pod in cluster.terminated:
        assert pod.process
        pod.process.wait(240)


with new_cluster(Path(tempfile.mkdtemp(prefix="janitor-", dir="/dev/shm")), Processes()) as cluster:
    helm(cluster, 1, False, {})
    wait_until(lambda: healthy_status(cluster), "a healthy pool", 120)
    follow_roll(cluster, 1)
    token = cluster.secret["engine-token"].strip()
    client = kvtarn.Client(address_of(cluster), "default/model", token=token, timeout=30)
    objects = save(client, "key", 60, MIB)

    helm(cluster, 2, not ROLLBACK, {"max-rate": "5Gbps"})
    down = 2 if ROLLBACK else 6
    wait_until(lambda: len(failed(cluster)) == down, "the nodes to refuse their setting", 200)
    assert images(cluster) == down
    if ROLLBACK:  # Helm deletes the last revision's Job.
        cluster.runtime.send_signal(cluster.pods.pop("pool-roll-2"), signal.SIGKILL)
    else:
        follow_roll(cluster, 2)

    # A real roll waits until the old janitors have gone, but the stand-in no longer lists those.
    mended = {} if ROLLBACK else {"max-rate": "5GB"}
    cluster.apply([each for each in chart(cluster, 3, not ROLLBACK, mended) if each["kind"] != "Job"])
    await_last_acts(cluster)
    helm(cluster, 3, not ROLLBACK, mended)
    if ROLLBACK:
        for pod in failed(cluster):  # As docs/kubernetes.md says.
            cluster.replace(pod)
    else:
        follow_roll(cluster, 3)
        helm(cluster, 4, False, mended)
        follow_roll(cluster, 4)
    wait_until(lambda: healthy_status(cluster), "a healthy pool", 200)
    lost = missing(client, objects)

    for pod in pods(cluster, "roll"):
        cluster.runtime.send_signal(pod, signal.SIGKILL)
    for pod in pods(cluster, "janitor") + pods(cluster, "node"):
        cluster.terminate(pod)
    wait_until(lambda: images(cluster), "the nodes to leave their memory")
    await_last_acts(cluster)
    left = images(cluster)
    verdict(lost or left, f"{len(lost)} of {len(objects)} objects are gone; {left} images outlast the chart")
