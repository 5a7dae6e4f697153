"""The chart's pods, run as processes. `./dev test install` runs them from the image."""

import contextlib
import json
import os
import signal
from pathlib import Path

import kvtarn
import pytest
from harness import BINARY, MIB, Valve, missing, run, save, wait_until
from harness.chart import render, roll_job
from harness.chart_pool import (
    NODE,
    RACKS,
    address_of,
    healthy_status,
    install_upgrade_and_roll_back,
    new_cluster,
)
from harness.kubernetes import Cluster, HookFailed, Processes

pytestmark = pytest.mark.skipif(
    os.geteuid() != 0, reason="a node's pod begins by changing its folders' owner"
)


def test_a_pool_is_installed_upgraded_and_rolled_back_under_load(tmp_path):
    with new_cluster(tmp_path, Processes()) as cluster:
        install_upgrade_and_roll_back(cluster, {})


def test_a_call_that_kubernetes_drops_is_not_taken_for_an_answer(tmp_path):
    with new_cluster(tmp_path, Processes()) as cluster:
        cluster.apply(render({"node": NODE}, cluster.namespace))
        assert cluster.pods.pop(roll_job(cluster.objects)).process.wait(60) == 0
        wait_until(
            lambda: all(name in cluster.log("pool-meta-0") for name in RACKS), "the nodes to join", 120
        )
        allows, drops = cluster.allows, iter(range(6))  # The Job's first call, however often curl tries it.

        def allows_or_drops(account: str, verb: str, resource: str) -> bool:
            if (verb, resource) == ("list", "pods") and next(drops, None) is not None:
                raise ConnectionAbortedError
            return allows(account, verb, resource)

        cluster.allows = allows_or_drops
        cluster.apply(render({"node": NODE | {"settings": {"threads": 2}}}, cluster.namespace, revision=2))
        assert cluster.pods["pool-roll-2"].process.wait(300) == 0, cluster.log("pool-roll-2")
        assert sorted(cluster.deletions) == sorted(RACKS)


def test_an_upgrade_to_another_protocol_fails_before_it_changes_anything(tmp_path):
    with new_cluster(tmp_path, Processes()) as cluster:
        cluster.apply(render({"node": NODE}, cluster.namespace))
        first = cluster.objects
        wait_until(lambda: healthy_status(cluster), "a healthy pool", 120)
        with contextlib.ExitStack() as valves:
            for host in [host for host in cluster.hosts if "-meta-" in host]:
                real, cluster.hosts[host] = cluster.hosts[host], cluster.new_address()
                valve = Valve(f"{real}:7001", listen=(cluster.hosts[host], 7001))
                valves.enter_context(contextlib.closing(valve)).protocols_behind = 1
            with pytest.raises(HookFailed, match=r"(?s)protocol version.*meta\.stopped=true"):
                cluster.apply(render({"node": NODE | {"settings": {"threads": 2}}}, cluster.namespace, 2))
        assert cluster.objects == first


def test_a_pool_that_is_stopped_and_started_keeps_what_is_only_in_memory(tmp_path):
    def upgrade(revision: int, values: dict) -> None:
        objects = json.dumps(render(values, cluster.namespace, revision))
        cluster.apply(json.loads(objects.replace("--wait 60s", "--wait 1s")))
        job = roll_job(cluster.objects)
        assert cluster.pods[job].process.wait(300) == 0, cluster.log(job)

    old = NODE | {"ssdFolders": []}
    new = old | {"settings": {"threads": 2}}
    with new_cluster(tmp_path, Processes()) as cluster:
        upgrade(1, {"node": old})
        wait_until(lambda: healthy_status(cluster), "a healthy pool", 120)
        with kvtarn.Client(address_of(cluster), token=cluster.secret["token"]) as client:
            objects = save(client, "key", 30, MIB)
            upgrade(2, {"node": new, "meta": {"stopped": True}})
            assert sorted(cluster.deletions) == sorted(RACKS)
            assert client.get("key-0") is None

            upgrade(3, {"node": new})
            assert wait_until(lambda: healthy_status(cluster), "a healthy pool", 120)["objects"] == len(
                objects
            )
            assert not missing(client, objects)
            assert sorted(cluster.deletions) == sorted(RACKS)


def test_the_pods_of_a_chart_that_is_deleted_do_not_wait_for_each_other(tmp_path: Path) -> None:
    def servers() -> list[str]:
        return [name for name in list(cluster.pods) if name.startswith(("pool-meta", "pool-node"))]

    with new_cluster(tmp_path, Processes()) as cluster:
        objects = json.dumps(render({"node": NODE}, cluster.namespace))
        cluster.apply(json.loads(objects.replace("--wait 60s", "--wait 1s")))
        wait_until(lambda: healthy_status(cluster), "a healthy pool", 120)
        cluster.uninstall()
        assert "The pool is closed" in cluster.log("pool-close")
        wait_until(lambda: not servers(), "every server to stop", 120)


def test_a_retired_metadata_server_stays_out_when_its_container_restarts(tmp_path: Path) -> None:
    with new_cluster(tmp_path, Processes()) as cluster:
        cluster.apply(render({"node": NODE, "meta": {"servers": 4}}, cluster.namespace))
        wait_until(lambda: len((healthy_status(cluster) or {}).get("meta", ())) == 4, "a healthy pool", 120)
        run(
            "retire",
            "pool-meta-3",
            "--address",
            address_of(cluster),
            env={"KVTARN_TOKEN": cluster.secret["token"]},
        )
        retired, stopped = cluster.pods["pool-meta-3"], cluster.pods["pool-meta-2"]
        assert retired.process and retired.process.wait(30) == 0
        cluster.start(retired)
        assert retired.process.wait(30) == 0 and "Lower meta.servers" in cluster.log(retired.name)

        cluster.runtime.send_signal(stopped, signal.SIGTERM)
        assert stopped.process and stopped.process.returncode == 0
        cluster.start(stopped)
        assert len(wait_until(lambda: healthy_status(cluster), "the other to return", 120)["meta"]) == 3


def draining_nodes(cluster: Cluster) -> set[str]:
    env = {"KVTARN_TOKEN": cluster.secret["token"]}
    status = json.loads(run("status", "--json", "--address", address_of(cluster), env=env).stdout)
    return {node["name"] for node in status["nodes"] if node["draining"]}


def test_a_node_is_drained_for_as_long_as_its_machine_is_tainted_though_its_pod_stays(tmp_path: Path) -> None:
    with new_cluster(tmp_path, Processes()) as cluster:
        cluster.apply(render({"node": NODE}, cluster.namespace))
        wait_until(lambda: healthy_status(cluster), "a healthy pool", 120)
        with kvtarn.Client(address_of(cluster), token=cluster.secret["token"], timeout=30) as client:
            objects = save(client, "key", 30, MIB)
            cluster.taints = {
                "gpu-a1": ["node.kubernetes.io/unschedulable"],
                "gpu-b1": ["ToBeDeletedByClusterAutoscaler"],
            }
            wait_until(lambda: "gpu-b1 is empty" in cluster.log("pool-node-gpu-b1"), "the drain", 120)
            assert draining_nodes(cluster) == {"gpu-b1"} and not missing(client, objects)

            cluster.taints = {}
            wait_until(lambda: not draining_nodes(cluster), "the machine that stays to take replicas", 60)


def test_a_taint_is_followed_while_the_pool_is_closed_and_while_its_drain_lasts(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    # Once a drain has been ordered, the pods' command does not return, as for a node with much to move.
    (slow := tmp_path / "bin/kvtarn").parent.mkdir()
    slow.write_text(f"""#!/bin/sh
        case "$*" in depart*--within*) ;; *) exec {BINARY} "$@" ;; esac
        said=$({BINARY} "$@"); echo "$said"
        case $said in *"is empty"*) exec sleep 600 ;; esac
    """)
    slow.chmod(0o755)
    monkeypatch.setattr("harness.kubernetes.BINARY", slow)
    with new_cluster(tmp_path, Processes()) as cluster:
        cluster.apply(render({"node": NODE}, cluster.namespace))
        wait_until(lambda: healthy_status(cluster), "a healthy pool", 120)
        owner = {"KVTARN_TOKEN": cluster.secret["token"], "KVTARN_ADDRESS": address_of(cluster)}
        run("close", env=owner)
        cluster.taints = {"gpu-b1": ["ToBeDeletedByClusterAutoscaler"]}
        wait_until(lambda: "gpu-b1 keeps its replicas" in cluster.log("pool-node-gpu-b1"), "a first try", 120)
        run("close", "--cancel", env=owner)
        wait_until(lambda: "gpu-b1 is empty" in cluster.log("pool-node-gpu-b1"), "the drain", 120)
        assert draining_nodes(cluster) == {"gpu-b1"}

        cluster.taints = {}
        wait_until(lambda: not draining_nodes(cluster), "the machine that stays to take replicas", 60)


def test_a_pod_that_ends_waits_for_a_drain_only_if_its_machine_is_leaving(tmp_path: Path) -> None:
    def replace(machine: str) -> dict:
        name = f"pool-node-{machine}"
        old = cluster.pods[name]
        cluster.replace(old)
        wait_until(lambda: cluster.pods[name] is not old and cluster.pods[name].process, "its successor", 180)
        return wait_until(lambda: healthy_status(cluster), "a healthy pool", 120)

    with new_cluster(tmp_path, Processes()) as cluster:
        allows = cluster.allows  # With no watch, only the stop hook can drain.
        cluster.allows = lambda account, verb, resource: verb != "watch" and allows(account, verb, resource)
        cluster.apply(render({"node": NODE}, cluster.namespace))
        wait_until(lambda: healthy_status(cluster), "a healthy pool", 120)
        with kvtarn.Client(address_of(cluster), token=cluster.secret["token"], timeout=30) as client:
            objects = save(client, "key", 30, MIB)
            cluster.taints = {"gpu-a1": ["node.kubernetes.io/unschedulable"], "gpu-b1": ["kvtarn/leaving"]}
            replace("gpu-a1")
            assert "draining" not in cluster.log("pool-node-gpu-a1")

            cluster.deleted_machines = {"gpu-a1"}
            for machine in ("gpu-b1", "gpu-a1"):
                replace(machine)
                assert f"{machine} is empty" in cluster.log(f"pool-node-{machine}")
                assert not missing(client, objects)
                wait_until(lambda: not draining_nodes(cluster), "the machine that stays to take replicas", 60)
