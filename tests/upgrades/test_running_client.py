"""docs/upgrades.md: a change of the servers' protocol turns no client away."""

import subprocess
from collections.abc import Callable

from harness import BINARY, KIB, PATIENCE_S, Pool, missing, save, wait_until
from harness.wire import PROTOCOL

NEXT = BINARY.parent / "tests/upgrades/kvtarn_next_protocol"


def test_it_goes_on_hitting_and_storing(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=2, nodes=2, memory="16MiB", ssd="128MiB", token="a-token-for-the-upgrade-test")
    client = pool.client(timeout=PATIENCE_S)
    objects = save(client, "key", 50, 64 * KIB)
    save(client, "filler", 500, 64 * KIB)  # These push the others out of memory, which `down` does not keep.

    pool.down()
    subprocess.run([NEXT, "up", "--detach", "--dir", pool.dir], check=True)

    refusal = pool.run("status", code=5).stderr
    assert f"protocol version {PROTOCOL + 100} and the caller version {PROTOCOL}" in refusal
    wait_until(lambda: not missing(client, objects), "the client to hit")
    assert not missing(client, save(client, "later", 10, 64 * KIB))
