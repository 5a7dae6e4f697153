"""The chart's etcd members, run as processes: a disk votes only if etcd cannot do without it (R12)."""

import shutil
import signal
from collections.abc import Iterator
from pathlib import Path
from types import SimpleNamespace

import pytest
from harness import wait_until
from harness.chart import render
from harness.chart_pool import new_cluster
from harness.etcd import call
from harness.kubernetes import Cluster, Processes

MEMBERS = FIRST, SECOND, THIRD = [f"pool-etcd-{number}" for number in range(3)]
KEY = "a2V5"


class Etcd:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster

    def call(self, member: str, path: str, **request: str) -> dict:
        return call(
            SimpleNamespace(name=member, listen=f"{self.cluster.pods[member].ip}:2379"), path, **request
        )

    def has_the_write(self, member: str) -> bool:
        return "kvs" in self.call(member, "kv/range", key=KEY)

    def voters(self) -> dict[str, str]:
        """Each member's id, once all three serve. A learner does not."""
        for member in MEMBERS:
            self.has_the_write(member)
        self.has_the_write(FIRST)  # This brings its list up to date.
        listed = self.call(FIRST, "cluster/member/list")["members"]
        assert [entry.get("isLearner") for entry in listed] == [None] * 3
        return {entry["name"]: entry["ID"] for entry in listed}

    def kill(self, *members: str) -> None:
        for member in members:
            self.cluster.runtime.send_signal(self.cluster.pods[member], signal.SIGKILL)

    def start(self, *members: str) -> None:
        for member in members:
            (self.cluster.folder / f"{member}.log").unlink()
            self.cluster.start(self.cluster.pods[member])

    def disk(self, member: str) -> Path:
        return self.cluster.claim(member) / "data"


@pytest.fixture
def etcd(tmp_path: Path) -> Iterator[Etcd]:
    with new_cluster(tmp_path, Processes()) as cluster:
        cluster.apply(
            [each for each in render({}, cluster.namespace) if each["metadata"]["name"] == "pool-etcd"]
        )
        etcd = Etcd(cluster)
        etcd.voters()
        etcd.call(FIRST, "kv/put", key=KEY, value=KEY)
        assert all(map(etcd.has_the_write, MEMBERS))
        yield etcd


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="an open bug")
def test_a_caller_with_no_credential_is_refused(etcd: Etcd) -> None:
    assert not etcd.has_the_write(FIRST)


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_beside_a_quorum_a_member_rejoins_as_a_new_one(etcd: Etcd, disk: str) -> None:
    before = etcd.voters()
    etcd.kill(FIRST)
    if disk == "empty":
        shutil.rmtree(etcd.disk(FIRST))
    etcd.start(FIRST)
    assert etcd.voters()[FIRST] != before[FIRST]
    etcd.kill(SECOND)  # The newcomer's vote is needed now.
    assert etcd.has_the_write(FIRST)


def test_two_members_heal_a_power_cut(etcd: Etcd) -> None:
    etcd.kill(*MEMBERS)
    etcd.start(SECOND, THIRD)
    assert etcd.has_the_write(SECOND)


def test_two_empty_members_do_not_outvote_the_one_that_is_away(etcd: Etcd) -> None:
    etcd.kill(*MEMBERS)
    shutil.rmtree(etcd.disk(FIRST))
    aside = etcd.disk(SECOND).rename(etcd.disk(SECOND).with_name("aside"))
    etcd.start(FIRST, SECOND)
    wait_until(
        lambda: all("so it waits" in etcd.cluster.log(each) for each in (FIRST, SECOND)), "both to wait"
    )

    etcd.kill(SECOND)
    aside.rename(etcd.disk(SECOND))
    etcd.start(SECOND, THIRD)
    assert all(map(etcd.has_the_write, MEMBERS))
