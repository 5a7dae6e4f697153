"""Release 0.3.0 took a byte order mark and comments for tokens, and signed its kept memory with those."""

import pytest
from fleet import NODES, TOKEN
from kept_memory import sign_instead
from stored_pool import Load, StoredPool

COMMENTS = [f"# Comment {number}." for number in range(8)]


def signed_with(load: Load, signers: list[str]) -> StoredPool:
    pool = load("7bf192d-stopped")
    for node in NODES:
        sign_instead(pool.fleet.dir / node / "memory", TOKEN, signers)
    return pool


@pytest.mark.parametrize("signers", [["\ufeff" + TOKEN], COMMENTS], ids=["mark", "comments"])
def test_the_upgrade_keeps_the_memory(load: Load, signers: list[str]) -> None:
    pool = signed_with(load, signers)
    pool.fleet.start(*NODES, *pool.fleet.metas)
    pool.fleet.wait_ready()
    assert not pool.misread(pool.items)


def test_comments_prove_nothing_once_the_first_rebuild_is_over(load: Load) -> None:
    pool = signed_with(load, COMMENTS)
    fleet = pool.fleet
    fleet.start(NODES[2], *fleet.metas)
    fleet.wait_ready(1)
    fleet.start(*NODES[:2])
    fleet.wait_ready()
    for node in NODES[:2]:
        assert "dropping kept memory that is not signed" in fleet.log(node)
