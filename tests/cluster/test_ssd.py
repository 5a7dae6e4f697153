"""The SSD tier of a healthy pool: demotion, promotion, eviction, the budget, and restarts."""

import itertools
import subprocess
import time
from pathlib import Path

import pytest
from harness import KIB, MIB, SANITIZED, missing, payload, peak_memory, repeatedly, save, wait_until


def tiers_of(pool, key: str) -> list[str]:
    lines = pool.run("explain", key, code=None).stdout.lower().splitlines()
    return sorted(line.split()[1] for line in lines if line.split()[0] == "replica")


def test_leaving_memory_loses_no_replica(make_pool):
    pool = make_pool(memory="16MiB", ssd="256MiB")
    client = pool.client()
    objects = {}
    for size in (1, 4097, 256 * KIB, 512 * KIB + 1, 3 * MIB - 1):
        objects |= save(client, f"odd{size}", 4, size)
    objects |= save(client, "filler", 200, MIB)

    assert [tiers_of(pool, key) for key in list(objects)[:20]] == [["ssd"] * 2] * 12 + [["ssd"] * 3] * 8
    assert not missing(client, objects)
    assert pool.total("ssd_reads") >= 150
    assert pool.total("evictions") == 0
    assert pool.status()["under_replicated"] == 0


def test_a_standing_queue_of_writers_skips_demotions_until_the_disk_has_caught_up(
    make_pool, tmp_path, monkeypatch
):
    library, source = tmp_path / "slow_flush.so", Path(__file__).with_name("slow_flush.cc")
    subprocess.run(["g++", "-shared", "-fPIC", "-o", library, source], check=True)
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="4MiB", ssd="256MiB", up=False)
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        patch.setenv("ASAN_OPTIONS", "verify_asan_link_order=0", prepend=":")
        pool.up()
    client, numbers, data = pool.client(), itertools.count(), payload("flood", 512 * KIB)
    with repeatedly(*[lambda: client.put(f"flood-{next(numbers)}", data)] * 32):
        wait_until(lambda: pool.total("ssd_demotions_skipped") > 0, "demotions to be skipped")
    assert "SSD cannot keep up with the Puts" in (pool["store-a"].dir / "log").read_text()

    wait_until(lambda: pool.total("ssd_behind") == 0, "the disk to catch up")
    assert not missing(client, save(client, "after", 40, 512 * KIB))


def test_what_is_read_again_is_promoted_and_what_is_read_once_is_not(make_pool):
    pool = make_pool(nodes=1, replicas=1, memory="16MiB", ssd="128MiB")
    client = pool.client()
    hot, once = save(client, "hot", 1, MIB), save(client, "once", 1, MIB)
    save(client, "filler", 40, MIB)
    wait_until(lambda: tiers_of(pool, "hot-0") == tiers_of(pool, "once-0") == ["ssd"], "the demotions")
    assert not missing(client, once)

    wait_until(lambda: not missing(client, hot) and "memory" in tiers_of(pool, "hot-0"), "a promotion")
    ssd_reads = pool.total("ssd_reads")
    assert not missing(client, hot)
    assert pool.total("ssd_reads") == ssd_reads
    assert tiers_of(pool, "once-0") == ["ssd"]


def test_the_promotions_of_a_full_node_evict_nothing(make_pool):
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="32MiB", ssd="64MiB")
    client = pool.client()
    objects = save(client, "k", 480, 256 * KIB)
    wait_until(lambda: pool.total("memory_used_bytes") <= 28 * MIB, "the headroom to be restored")
    hot = dict(list(objects.items())[-200:-120])
    held, moves = pool.status()["objects"], pool.total("ssd_bytes_written")

    def promote() -> bool:
        assert not missing(client, hot)
        return pool.total("ssd_bytes_written") - moves >= 6 * MIB

    wait_until(promote, "promotions to have pushed others out of memory")
    assert pool.status()["objects"] >= held - 2  # The last Put's demotions may not have been over.


@pytest.mark.parametrize("drives", [1, 2])
def test_a_large_replica_that_promotions_push_out_of_memory_evicts_nothing(make_pool, tmp_path, drives):
    """Small objects leave a full SSD for the memory, where the next to go is twelve times their size."""
    more = [f"--dir={tmp_path}/second"] * (drives - 1)
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="32MiB", ssd="64MiB", node_flag=more)
    client = pool.client()
    hot = dict(list(save(client, "old", 400, 256 * KIB).items())[-100:-20])
    save(client, "large", 1, 3 * MIB)
    for batch in range(96):
        save(client, f"new{batch}", 1, 256 * KIB)

    def at_rest() -> tuple[int, int]:
        def look() -> tuple[int, int]:
            return pool.status()["objects"], pool.total("ssd_bytes_written")

        return wait_until(lambda: (was := look(), time.sleep(2))[0] == look() and was, "the node to rest")

    held, moved = at_rest()
    assert tiers_of(pool, "large-0") == ["memory"]
    for _ in range(10):
        assert not missing(client, hot)
        time.sleep(0.3)  # The leases.
    still_held, moved_since = at_rest()
    assert still_held == held
    assert moved_since > moved, "nothing was promoted"


def test_a_full_ssd_evicts_its_coldest_and_both_tiers_count_as_capacity(make_pool):
    pool = make_pool(nodes=2, memory="16MiB", ssd="64MiB")
    client = pool.client()
    hot = save(client, "hot", 4, 256 * KIB)
    objects = {}
    for batch in range(40):
        objects |= save(client, f"cold{batch}", 25, 256 * KIB)
        assert not missing(client, hot)

    gone = set(missing(client, objects))
    assert gone >= set(list(objects)[:600])
    assert gone.isdisjoint(list(objects)[-280:]), "the pool holds 320"
    assert pool.status()["under_replicated"] == 0


def test_the_write_budget_is_kept_and_spent_on_what_was_read(make_pool):
    budget = ["--ssd-writes-per-day=0.001"]  # So all there is to spend is the bucket: a sixteenth of the SSD.
    pool = make_pool(nodes=2, memory="8MiB", ssd="512MiB", node_flag=budget)
    client = pool.client()
    save(client, "early", 400, 256 * KIB)
    read, unread = save(client, "read", 8, 256 * KIB), save(client, "unread", 8, 256 * KIB)
    time.sleep(0.5)  # A node takes a lookup right after a Put for part of it.
    assert not missing(client, read)
    time.sleep(0.5)  # The leases.
    save(client, "late", 100, 256 * KIB)

    assert not missing(client, read)
    assert len(missing(client, unread)) == len(unread)
    assert pool.total("ssd_bytes_written") <= 2 * 32 * MIB
    assert pool.status()["under_replicated"] == 0


def test_what_was_on_ssd_survives_every_process_being_killed_in_mid_write(make_pool):
    pool = make_pool(memory="16MiB", ssd="1GiB")
    client = pool.client()
    on_ssd = save(client, "old", 100, 700 * KIB)
    save(client, "filler", 150, MIB)
    assert all(tiers_of(pool, key) == ["ssd"] * 3 for key in on_ssd)  # Two pieces and their parity.

    late, numbers, writer = {}, itertools.count(), pool.client(timeout=1)

    def write():
        key = f"late-{next(numbers)}"
        if len(late) < 800:
            late[key] = payload(key, 700 * KIB)
            writer.put(key, late[key])

    with repeatedly(write, write, write):
        wait_until(lambda: len(late) > 150, "some writes")
        pool.kill(*pool.names())

    pool.up()
    pool.wait_healthy()
    client = pool.client()
    assert not missing(client, on_ssd)
    missing(client, late)
    save(client, "after", 100, MIB)
    assert not missing(client, on_ssd)


def test_a_removed_key_does_not_come_back_with_a_restart(make_pool):
    pool = make_pool(nodes=1, replicas=1, memory="8MiB", ssd="128MiB")
    client = pool.client()
    removed, kept = save(client, "removed", 10, 256 * KIB), save(client, "kept", 10, 256 * KIB)
    save(client, "filler", 20, MIB)
    pool.pause("store-a")
    for key in removed:
        client.remove(key)
    pool.kill("store-a")
    pool.restart("store-a")
    wait_until(lambda: not missing(client, kept), "the node to be back")
    assert missing(client, removed) == list(removed)


@pytest.mark.skipif(SANITIZED, reason="a sanitizer takes memory of its own")
def test_memory_stays_bounded_with_more_tiny_objects_than_the_node_can_list(make_pool):
    memory = 32 * MIB
    pool = make_pool(meta=1, nodes=1, replicas=1, memory=memory, ssd="1GiB")
    client = pool.client()

    def put_tiny(batches: range) -> None:
        for batch in batches:
            keys = [f"tiny-{batch}-{i}" for i in range(1000)]
            client.publish(keys, [key.encode() for key in keys])

    def use_every_buffer(prefix: str) -> None:
        large = save(client, prefix, 64, 4 * MIB)
        with repeatedly(*[lambda: missing(client, large)] * 24):
            time.sleep(2)

    use_every_buffer("before")
    put_tiny(range(200))
    assert 100_000 < pool.status()["objects"] < 190_000

    peaks = [peak_memory(pool["store-a"].pid)]
    pool.kill("store-a")
    pool.restart("store-a")
    wait_until(lambda: client.get("tiny-150-0") == b"tiny-150-0", "the node to serve again")
    pool.wait_healthy()
    assert pool.status()["objects"] > 100_000
    use_every_buffer("after")
    put_tiny(range(200, 220))
    peaks.append(peak_memory(pool["store-a"].pid))
    print("MiB over the donation:", [(peak - memory) // MIB for peak in peaks])
    assert max(peaks) <= memory * 1.03 + 128 * MIB
