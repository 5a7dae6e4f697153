"""The life of a pool that the chart has made, whether its containers are processes or run from the image."""

import contextlib
import itertools
import json
import random
import time
from pathlib import Path

import kvtarn

from harness.chart import render, roll_job
from harness.kubernetes import Cluster
from harness.payload import MIB, missing, save
from harness.program import repeatedly, run, wait_until
from harness.web import fetch

RACKS = {f"gpu-{rack}{number}": f"rack-{rack}" for rack in "abc" for number in (1, 2)}
NODE = {"memory": "128MiB", "ssd": "256MiB", "ssdFolders": ["/mnt/one"]}


@contextlib.contextmanager
def new_cluster(folder: Path, runtime):
    """With the Secret that docs/kubernetes.md has the user make."""
    token = {"KVTARN_TOKEN": run("token", "--new").stdout.strip()}
    secret = {
        "token": token["KVTARN_TOKEN"],
        "monitor-token": run("token", "--monitor", env=token).stdout,
        "engine-token": run("token", "--write", "default/*", env=token).stdout,
    }
    with contextlib.closing(Cluster(folder, RACKS, secret, runtime)) as cluster:
        yield cluster


def address_of(cluster: Cluster) -> str:
    return ",".join(f"{ip}:7001" for host, ip in cluster.hosts.items() if "-meta-" in host)


def healthy_status(cluster: Cluster) -> dict | None:
    token = {"KVTARN_TOKEN": cluster.secret["token"]}
    status = json.loads(run("status", "--json", "--address", address_of(cluster), env=token).stdout)
    return status if len(status["nodes"]) == len(RACKS) and not status["problems"] else None


def install_upgrade_and_roll_back(cluster: Cluster, values: dict) -> None:
    """No restore may fail meanwhile. A rollback applies an earlier revision's objects again."""
    first = render(values | {"node": NODE}, cluster.namespace)
    second = render(values | {"node": NODE | {"settings": {"threads": 2}}}, cluster.namespace, revision=2)
    cluster.apply(first)
    status = wait_until(lambda: healthy_status(cluster), "a healthy pool", 120)
    assert {node["name"]: node["rack"] for node in status["nodes"]} == RACKS
    assert all(node["ssd_bytes"] > 0 for node in status["nodes"])
    for pod in cluster.pods.values():
        (container,) = pod.template["spec"]["containers"]
        ports = {port["name"]: port["containerPort"] for port in container.get("ports", [])}
        for probe in (container[name]["httpGet"] for name in container if name.endswith("Probe")):
            where = (f"{pod.ip}:{ports[probe['port']]}", probe["path"])
            wait_until(lambda where=where: fetch(*where)[0] == 200, f"{pod.name} to pass its probe")
    assert cluster.pods.pop(roll_job(first)).process.wait(60) == 0, cluster.log(roll_job(first))
    assert cluster.deletions == []

    client = kvtarn.Client(address_of(cluster), "default/model", token=cluster.secret["engine-token"].strip())
    objects = save(client, "key", 60, MIB)

    def restore() -> None:
        assert not missing(client, dict(random.sample(sorted(objects.items()), 4)))
        time.sleep(0.01)

    for revision, job in ((second, "pool-roll-2"), (first, roll_job(first))):
        cluster.deletions.clear()
        with repeatedly(restore):
            cluster.apply(revision)
            assert cluster.pods[job].process.wait(300) == 0, cluster.log(job)
        assert sorted(cluster.deletions) == sorted(RACKS)
        assert len(list(itertools.groupby(cluster.deletions, RACKS.get))) == 3, "a rack after a rack"
        assert cluster.log(job).count(", gpu-") == 3, "each rack's nodes together"
        assert wait_until(lambda: healthy_status(cluster), "a healthy pool")["objects"] == len(objects)
        assert not missing(client, objects)
    client.close()
