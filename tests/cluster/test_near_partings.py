"""What is left of near copies when a rank and its keeper part (docs/near-copies.md)."""

import contextlib
import ctypes
import os
import signal
import time
import uuid
from collections.abc import Callable
from pathlib import Path

import kvtarn
from harness import MIB, PATIENCE_S, Pool, wait_until
from harness.marks import marked, marks_near, near_regions

MakePool = Callable[..., Pool]
PR_SET_THP_DISABLE = 41


def is_near(client: kvtarn.Client, key: str) -> bool:
    before = client.counters()["bytes_from_near_copies"]
    assert client.restore([key], [bytearray(MIB)]).count == 1
    return client.counters()["bytes_from_near_copies"] > before


def test_another_rank_takes_over_from_a_keeper_whose_child_lives_on(make_pool: MakePool) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1, near_copies="false")
    assert pool.client().put("key", marked("secret", MIB)).cached
    options = {"share_with": uuid.uuid4().hex, "shared_bytes": 8 * MIB}
    keeper = pool.client(**options)
    wait_until(lambda: is_near(keeper, "key"), "its buffers")
    rank = pool.client(**options)
    wait_until(lambda: is_near(rank, "key"), "the rank to join")
    if (child := os.fork()) == 0:
        signal.pause()
        os._exit(0)
    try:
        keeper.close()
        wait_until(lambda: not near_regions(child), "the child to be rid of the buffers")
        wait_until(lambda: is_near(rank, "key"), "the rank to take over")
    finally:
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)


def test_what_lands_after_a_token_has_changed_is_erased(make_pool: MakePool, tmp_path: Path) -> None:
    pool = make_pool(meta=1, nodes=1, replicas=1, near_copies=True, token="the-token-of-this-test")
    valve = pool.add_valved_node("valved", "--near-copies=false")
    pool.run("drain", "store-a")
    node, file = pool.add_node("own"), tmp_path / "token"
    writer = pool.client(near_copies=False)
    keys = (uuid.uuid4().hex for _ in range(100))
    key = next(k for k in keys if writer.put(k, marked("secret", MIB)) and pool.holders_of(k) == {"valved"})
    assert writer.put("other", bytes(MIB)).cached
    file.write_text(pool.token("--write=default"))
    engine = pool.client(token=None, token_file=file, local_node="own")
    wait_until(lambda: is_near(engine, "other"), "near copies")

    valve.hold(received=MIB // 2)
    call = engine.start_restore([key], [bytearray(MIB)], timeout=PATIENCE_S)
    valve.wait_until_holding()
    (tmp_path / "draft").write_text(pool.token("--write=default", "--write=common"))
    (tmp_path / "draft").rename(file)
    wait_until(lambda: len(near_regions(node.pid)) == 2, "it to move to another region")
    time.sleep(0.5)  # In which the node would wipe a slot that it took for free.
    valve.release()
    assert call.result().count == 1
    assert writer.clear()
    wait_until(lambda: not marks_near(node.pid), "the bytes to go", 30)


def seconds_of_threads(name: str) -> list[float]:
    seconds = []
    for file in Path("/proc/self/task").glob("*/schedstat"):
        with contextlib.suppress(OSError):  # It has just ended.
            if (file.parent / "comm").read_text().strip() == name:
                seconds.append(int(file.read_text().split()[0]) / 1e9)
    return seconds


def test_no_thread_that_serves_calls_frees_a_dead_nodes_pages(make_pool: MakePool) -> None:
    """Small pages make that slow, as they are before Linux 6.1."""
    pool = make_pool(meta=1, nodes=1, replicas=1, near_copies="false")
    pool.settings["memory"] = "2GiB"
    prctl = ctypes.CDLL(None).prctl
    node = pool.add_node(
        "own", "--near-copies=true", preexec_fn=lambda: prctl(PR_SET_THP_DISABLE, 1, 0, 0, 0)
    )
    client, data = pool.client(local_node="own"), bytes(32 * MIB)

    def has_many_pages() -> bool:
        client.put(uuid.uuid4().hex, data)
        return pool.node_status("own")["near_bytes"] >= 512 * MIB

    wait_until(has_many_pages, "near copies")
    (region,) = near_regions(node.pid)
    name = f" {region.stat().st_ino} "
    before, others_began = sum(seconds_of_threads("kvtarn-client")), time.process_time() - time.thread_time()
    node.kill()
    wait_until(lambda: name not in Path("/proc/self/maps").read_text(), "the region to be unmapped")
    wait_until(lambda: not seconds_of_threads("kvtarn-unmap"), "its pages to be freed")
    serving = sum(seconds_of_threads("kvtarn-client")) - before
    assert serving < (time.process_time() - time.thread_time() - others_began) / 2
