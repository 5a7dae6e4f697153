"""The fixtures of every suite that runs real pools."""

import functools
import os
import random
import signal
import uuid

import pytest
from harness import Pool, turn_near_copies_off

LOG_LINES_SHOWN = 15

# A script's background jobs ignore SIGINT, and so would every process that a test then interrupts.
signal.signal(signal.SIGINT, signal.default_int_handler)
# Where either is set, pytest explains a failed comparison in full, which for megabytes takes many minutes.
os.environ.pop("CI", None)
os.environ.pop("BUILD_NUMBER", None)


def pytest_configure(config: pytest.Config) -> None:
    config.addinivalue_line("markers", "without_near_copies(why): the nodes that it starts keep none")


@pytest.fixture(autouse=True)
def near_copies(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    """They are on, as users get them, unless the test is marked."""
    if mark := request.node.get_closest_marker("without_near_copies"):
        monkeypatch.setenv("KVTARN_NEAR_COPIES", "true")  # So that it is put back afterwards.
        turn_near_copies_off(*mark.args)


@pytest.fixture(autouse=True)
def seeded() -> None:
    """The suites' scripts set TEST_SEED from the hash of src/."""
    random.seed(os.environ.get("TEST_SEED"))


@pytest.fixture(params=["direct", "shared"])
def both_ways(request: pytest.FixtureRequest, monkeypatch: pytest.MonkeyPatch) -> None:
    """Runs a test of restores again with shared buffers, which may change only where the bytes come from."""
    if request.param == "shared":
        sharing = functools.partialmethod(Pool.client, share_with=uuid.uuid4().hex, shared_bytes=32 << 20)
        monkeypatch.setattr(Pool, "client", sharing)


@pytest.fixture
def make_pool(tmp_path):
    """Starts a pool; keywords are flags of `kvtarn up`. A server that dies by itself fails the test."""
    pools = []

    def make(*, up: bool = True, **settings) -> Pool:
        pools.append(pool := Pool(tmp_path / f"pool{len(pools)}", **settings))
        if up:
            pool.up()
        return pool

    yield make

    problems = []
    for pool in pools:
        problems += pool.close()
        pool.delete_disks()
        for name, lines in pool.logs():  # pytest shows this only for a test that failed.
            if not name.startswith("etcd"):
                print(f"--- {pool.dir / name}/log", *lines[-LOG_LINES_SHOWN:], sep="\n")
    assert not problems


@pytest.fixture
def pool(make_pool) -> Pool:
    """Three metadata servers, and four nodes of 64 MiB."""
    return make_pool()


@pytest.fixture(scope="module")
def shared_pool(request, tmp_path_factory):
    """One metadata server and two nodes, for all the tests of a file, which may set NODE_MEMORY."""
    memory = getattr(request.module, "NODE_MEMORY", "512MiB")
    pool = Pool(tmp_path_factory.mktemp("shared") / "pool", meta=1, nodes=2, memory=memory)
    try:
        pool.up()
        yield pool
    finally:
        assert not pool.close()
