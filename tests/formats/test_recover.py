"""`kvtarn recover` asks for a sign of life in a form that the servers of an earlier release can answer."""

import pytest
from fleet import NODES
from harness import run, start, wait_until
from stored_pool import COMMITS, RELEASES, Load

RECORD = b"kvtarn/pool"
# Format 1 begins with the pool's id, in field 1. Its programs exit on a record that has none.
ID_BYTES = 9


@pytest.mark.parametrize("commit", COMMITS)
def test_a_refusal_leaves_the_format_as_it_was(load: Load, commit: str) -> None:
    fleet = load(f"{commit}-killed").fleet
    stored = fleet.dump_etcd()[RECORD]
    with start("recover", f"--etcd={fleet.etcd_url}") as recover:
        wait_until(lambda: fleet.dump_etcd()[RECORD] != stored, "the challenge")
        challenge = fleet.dump_etcd()[RECORD]
        fleet.fill_etcd({RECORD: stored})  # Any change is a sign of life.
        _, complaint = recover.communicate()
    assert challenge[:ID_BYTES] == stored[:ID_BYTES]
    assert recover.returncode != 0 and "is running" in complaint
    assert fleet.dump_etcd()[RECORD] == stored


@pytest.mark.parametrize("release", [RELEASES[0], *RELEASES[-2:]])
def test_a_stopped_pool_is_recovered_whole(load: Load, release: str) -> None:
    pool = load(f"{release}-killed")
    fleet = pool.fleet
    run("recover", f"--etcd={fleet.etcd_url}")
    fleet.start(*NODES, *fleet.metas)
    fleet.wait_ready()
    assert "Repeat each Remove" in " ".join(fleet.status()["problems"])
    assert not pool.misread(pool.items, all_miss=True)
    fleet.run("release")
    assert not pool.misread(pool.items)
