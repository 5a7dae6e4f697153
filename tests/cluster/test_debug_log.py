"""A debug log that goes to a file is written by the threads that serve."""

import resource
from collections.abc import Callable

import pytest
from harness import KIB, Pool, is_running, missing, save


@pytest.fixture
def logged_pool(make_pool: Callable[..., Pool]) -> Pool:
    return make_pool(meta=1, nodes=2, meta_flag=["--log-level=debug"])


def test_a_kill_loses_no_line_of_what_was_confirmed(logged_pool: Pool) -> None:
    saved = save(logged_pool.client(), "key", 200, KIB)
    logged_pool.kill("meta-a")
    assert (logged_pool["meta-a"].dir / "log").read_text().count('msg="object stored"') >= len(saved)


def test_a_server_outlives_a_limit_on_the_size_of_its_log(logged_pool: Pool) -> None:
    server = logged_pool["meta-a"]
    log = server.dir / "log"
    limit = log.stat().st_size + KIB
    resource.prlimit(server.pid, resource.RLIMIT_FSIZE, (limit, limit))
    saved = save(client := logged_pool.client(), "key", 200, KIB)
    assert not missing(client, saved)
    assert log.stat().st_size == limit
    assert is_running(server.pid)
