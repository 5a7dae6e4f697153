"""Ranks that restore the same objects, as processes, against real pools. The nodes count the link's bytes."""

import fcntl
import os
import random
import signal
import subprocess
import threading
import time

import pytest
from harness import KIB, PATIENCE_S, payload
from harness.ranks import Ranks
from kvtarn.engines import _shared_slots
from kvtarn.engines._cache import Cache, Settings
from kvtarn.engines._shared_reads import Hit
from kvtarn.engines._shared_slots import SharedSlots

RANKS, SLOTS = range(4), 8
SIZE = 600 * KIB + 1  # Several blocks of the checksum, and some padding.


def cache_of(address: str, namespace: str) -> Cache:
    return Cache(Settings(address=address, revision="r", timeout=PATIENCE_S, lookup_timeout=30), namespace)


class Rank:
    def __init__(self, rank: int, gather, address: str, namespace: str, waits_s: dict[str, float]) -> None:
        vars(_shared_slots).update(waits_s, MOST_SLOTS=SLOTS)
        kinds = {"all": SIZE, f"pair {rank // 2}": SIZE, f"own {rank}": SIZE}
        self._slots, self._readers = SharedSlots.join(rank, gather, kinds)
        self._cache = cache_of(address, namespace)
        self._cache.share_reads(self._slots)

    def restore(self, keys: list[bytes], cancel_after_s: float | None = None) -> tuple[int, str | None]:
        """A key begins with its kind. Checks what came, and returns how many objects and why no more."""
        hits = self._cache.lookup(keys, will_load=True).hits()
        memory = [memoryview(bytearray(SIZE)) for _ in keys]
        buffers = [[one[:7], one[7:7], one[7:]] for one in memory]
        readers = [self._readers.get(key.decode().split(":")[0], ()) for key in keys]
        load = self._cache.load_hits(keys, buffers, [hit or Hit() for hit in hits], readers)
        if cancel_after_s is not None:
            time.sleep(cancel_after_s)
            load.cancel()
        count = sum(load.result())
        at_the_end = [bytes(one) for one in memory]
        for key, data in zip(keys[:count], at_the_end, strict=False):
            if data != payload(key.decode(), SIZE):
                return -1, f"wrong bytes for {key}"
        return (count, load.stopped_by()) if memory == at_the_end else (-1, "a buffer was written late")

    def fetches(self) -> int:
        return sum(n for name, n in self._cache._client.counters().items() if name.startswith("restores"))

    def path(self) -> str:
        return f"/proc/{os.getpid()}/fd/{self._slots._descriptor}"


# A test that counts bytes must not depend on how long a busy machine leaves a rank without a core.
PATIENT = {"PATIENCE_S": PATIENCE_S, "STALL_S": PATIENCE_S}


def saved(pool, namespace: str, kind: str, count: int, name: str = "") -> list[bytes]:
    keys = [f"{kind}:{name}{n}".encode() for n in range(count)]
    assert all(
        cache_of(pool.address, namespace).save(keys, [payload(k.decode(), SIZE) for k in keys]).result()
    )
    return keys


def whole(keys: list[bytes], ranks=RANKS) -> list[tuple[int, None]]:
    return [(len(keys), None)] * len(ranks)


@pytest.fixture
def valved(make_pool):
    """A pool whose one node is behind a valve."""
    pool = make_pool(meta=1, nodes=1, replicas=1)
    valve = pool.add_valved_node("valved")
    pool.run("drain", pool.names("node")[0])
    return pool, valve


def test_each_object_crosses_the_link_once_for_all_the_ranks_that_want_it(shared_pool, namespace):
    everybody = saved(shared_pool, namespace, "all", 5 * SLOTS)
    pairs = [saved(shared_pool, namespace, f"pair {n}", 3) for n in range(2)]
    own = [saved(shared_pool, namespace, f"own {rank}", 2) for rank in RANKS]
    with Ranks(len(RANKS), Rank, shared_pool.address, namespace, PATIENT) as ranks:
        before = shared_pool.total("payload_bytes_sent")
        for rank in RANKS:
            ranks.start(rank, "restore", own[rank][:1] + everybody + pairs[rank // 2] + own[rank][1:])
        assert [ranks.result(rank) for rank in RANKS] == [(len(everybody) + 5, None)] * len(RANKS)
    assert shared_pool.total("payload_bytes_sent") - before == (len(everybody) + 6 + 8) * SIZE


def test_every_rank_stops_at_a_hole(shared_pool, namespace):
    keys = saved(shared_pool, namespace, "all", 6)
    with Ranks(len(RANKS), Rank, shared_pool.address, namespace, PATIENT) as ranks:
        assert ranks.call(RANKS, "restore", [*keys[:3], b"all:hole", *keys[3:]]) == [(3, "miss")] * len(RANKS)


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_the_others_fetch_what_a_rank_was_fetching_when_it_died_or_was_paused(valved, namespace, fault):
    pool, valve = valved
    keys = saved(pool, namespace, "all", 3 * SLOTS)
    with Ranks(len(RANKS), Rank, pool.address, namespace, {}) as ranks:
        valve.hold(received=SIZE // 2)
        ranks.start(0, "restore", keys)
        valve.wait_until_holding()
        ranks.signal(0, fault)
        valve.release()
        assert ranks.call(RANKS[1:], "restore", keys) == whole(keys, RANKS[1:])
        if fault == signal.SIGSTOP:
            # It wakes to write the rest of its objects into slots that now hold others.
            for rank in RANKS[1:]:
                ranks.start(rank, "restore", keys[::-1])
            ranks.signal(0, signal.SIGCONT)
            assert [ranks.result(rank) for rank in RANKS] == whole(keys)


def test_the_others_fetch_what_a_live_rank_is_not_getting(valved, namespace):
    pool, valve = valved
    keys = saved(pool, namespace, "all", 2)
    with Ranks(len(RANKS), Rank, pool.address, namespace, PATIENT | {"STALL_S": 0.2}) as ranks:
        valve.hold(received=0)
        before = ranks.call(RANKS, "fetches")
        ranks.start(0, "restore", keys)
        valve.wait_until_holding()
        assert ranks.call([1], "restore", keys, 1) == [(0, "timeout")]
        assert ranks.call([1], "fetches")[0] > before[1]
        valve.release()
        assert ranks.result(0) == (len(keys), None)


def test_a_rank_that_never_comes_or_keeps_the_lock_holds_nobody_up(shared_pool, namespace):
    keys = saved(shared_pool, namespace, "all", 3 * SLOTS)
    with Ranks(len(RANKS), Rank, shared_pool.address, namespace, {}) as ranks:
        assert ranks.call(RANKS[1:], "restore", keys) == whole(keys, RANKS[1:])
        with open(ranks.call([0], "path")[0]) as memory:
            fcntl.flock(memory, fcntl.LOCK_EX)
            assert ranks.call(RANKS, "restore", keys) == whole(keys)


def test_no_rank_takes_a_wrong_byte_while_the_memory_is_overwritten_and_ranks_give_up(shared_pool, namespace):
    prompts = [saved(shared_pool, namespace, "all", 12, name) for name in "ab"]
    dice, stop = random.Random(0), threading.Event()
    with Ranks(len(RANKS), Rank, shared_pool.address, namespace, {"PATIENCE_S": 0.02}) as ranks:
        memory = os.open(ranks.call([0], "path")[0], os.O_RDWR)

        def scribble() -> None:
            noise, slots = random.Random(1), SLOTS * -(-SIZE // 4096) * 4096
            while not stop.wait(0.0002):
                os.pwrite(memory, noise.randbytes(1), noise.randrange(slots))

        (scribbler := threading.Thread(target=scribble)).start()
        try:
            for _ in range(15):
                patience = [dice.choice([None, None, dice.random() / 100]) for _ in RANKS]
                for rank in RANKS:
                    ranks.start(rank, "restore", dice.choice(prompts), patience[rank])
                for rank in RANKS:
                    count, why = ranks.result(rank)
                    assert count == 12 or (count >= 0 and patience[rank] is not None), why
        finally:
            stop.set()
            scribbler.join()
            os.close(memory)


def test_the_memory_has_no_name_and_neither_another_user_nor_another_container_can_open_it(
    shared_pool, namespace
):
    with Ranks(2, Rank, shared_pool.address, namespace, {}) as ranks:
        (path,) = ranks.call([1], "path")
        assert os.stat(path).st_nlink == 0 and os.stat(path).st_mode & 0o077 == 0
        strangers = [["unshare", "--map-root-user"]]  # The same user and processes, in a container.
        if os.geteuid() == 0:
            strangers.append(["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"])
        assert subprocess.run(["head", "-c1", path], capture_output=True).returncode == 0
        for stranger in strangers:
            tried = subprocess.run([*stranger, "head", "-c1", path], capture_output=True, text=True)
            assert tried.returncode != 0 and not tried.stdout, stranger
