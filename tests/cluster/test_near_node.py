"""Near copies in the nodes of real pools. Some clients have store-a as their node, and others have none."""

import contextlib
import ctypes
import resource
import shutil
import signal
import time
import uuid
from collections.abc import Callable
from pathlib import Path

import kvtarn
from harness import KIB, MIB, SANITIZED, Pool, missing, payload, peak_memory, save, scrape, wait_until
from harness.program import open_files, raise_file_limit

NODE = "store-a"
TOKEN = "the-pool-token-of-the-near-tests"
MakePool = Callable[..., Pool]
Objects = dict[str, bytes]


def near_pool(make_pool: MakePool, **settings: object) -> Pool:
    return make_pool(**{"meta": 1, "near_copies": True} | settings)


def near(pool: Pool, **options: object) -> kvtarn.Client:
    return pool.client(local_node=NODE, **options)


def far(pool: Pool, **options: object) -> kvtarn.Client:
    return pool.client(near_copies=False, **options)


def restore(client: kvtarn.Client, objects: Objects) -> int:
    """They must all come back right. Returns how many bytes of them were near."""
    before = client.counters()["bytes_from_near_copies"]
    buffers = [bytearray(len(data)) for data in objects.values()]
    assert client.restore(list(objects), buffers).count == len(objects)
    assert buffers == list(objects.values())
    return client.counters()["bytes_from_near_copies"] - before


def warm(client: kvtarn.Client, objects: Objects) -> None:
    """A restore does without a node that is slow to answer, as on a busy machine."""
    size = sum(map(len, objects.values()))
    wait_until(lambda: restore(client, objects) == size, "a restore of nothing but near copies")


def stat(pool: Pool, name: str) -> int:
    return pool.node_status(NODE)[name]


def regions_of(pool: Pool) -> list[int]:
    """The bytes of memory that each has."""
    sizes = []
    for file, target in open_files(pool[NODE].pid).items():
        if "memfd:" in target:
            with contextlib.suppress(FileNotFoundError):  # It has just been closed.
                sizes.append(file.stat().st_blocks * 512)
    return sizes


def test_copies_outlive_their_engine_and_show_in_status_and_metrics(make_pool: MakePool) -> None:
    pool = near_pool(make_pool)
    objects = save(far(pool), "chunk", 8, MIB)
    with near(pool) as engine:
        warm(engine, objects)
    sent = pool.total("payload_bytes_sent")
    restarted = near(pool)
    wait_until(lambda: restore(restarted, dict(list(objects.items())[:1])), "the node to be met")
    sent = pool.total("payload_bytes_sent")
    assert restore(restarted, objects) == 8 * MIB
    assert pool.total("payload_bytes_sent") == sent
    wait_until(lambda: stat(pool, "near_hits") >= 17, "the hits to be counted")
    assert 8 * MIB == stat(pool, "near_bytes") <= stat(pool, "near_limit_bytes")
    assert stat(pool, "near_earned_bytes") == 0
    assert scrape(pool[NODE].http)["kvtarn_node_near_hit_bytes_total"] >= 17 * MIB


def test_a_client_needs_no_setting_and_either_side_can_say_no(make_pool: MakePool) -> None:
    pool = near_pool(make_pool, nodes=2)
    objects = save(far(pool), "chunk", 2, MIB)
    warm(pool.client(), objects)
    assert restore(far(pool), objects) == 0
    without = make_pool(meta=1, nodes=2, near_copies="false")
    client = without.client()
    objects = save(client, "chunk", 2, MIB)
    assert restore(client, objects) + restore(client, objects) + without.total("near_limit_bytes") == 0


def test_a_paused_or_killed_node_costs_only_time(make_pool: MakePool) -> None:
    pool = near_pool(make_pool)
    client = near(pool)
    objects = save(far(pool), "chunk", 8, MIB)
    warm(client, objects)
    with pool.paused(NODE):
        assert restore(client, objects) + restore(near(pool), objects) == 0
    warm(client, objects)
    pool.kill(NODE)
    assert restore(client, objects) == 0
    pool.restart(NODE)
    warm(client, objects)


def test_when_the_first_node_dies_another_takes_its_clients(make_pool: MakePool) -> None:
    pool = near_pool(make_pool)
    client = pool.client()
    objects = save(far(pool), "chunk", 2, MIB)
    warm(client, objects)
    pool.kill(wait_until(lambda: [n["name"] for n in pool.status()["nodes"] if n["near_hits"]], "a hit")[0])
    warm(client, objects)


def test_no_copy_outlives_a_remove_a_clear_or_its_greatest_age(make_pool: MakePool) -> None:
    pool = near_pool(make_pool)
    client, other = near(pool), far(pool)
    for number, erase in enumerate([lambda: other.remove("key"), other.clear] * 2):
        data = payload(f"version {number}", MIB)
        assert other.put("key", data).value == "stored"
        warm(client, {"key": data})
        assert erase()
        assert client.get("key") is None
    warm(client, objects := save(other, "old", 1, MIB))
    pool.run("max-age", "default", "1s")
    wait_until(lambda: missing(other, objects), "it to grow too old")
    assert missing(client, objects)


def test_each_token_has_its_own_region_until_it_is_revoked(make_pool: MakePool, tmp_path: Path) -> None:
    pool = near_pool(make_pool, token=TOKEN)
    objects = save(far(pool), "chunk", 4, MIB)
    reader, writer = (near(pool, token=pool.token(f"--{level}=default")) for level in ("read", "write"))
    warm(reader, objects)
    assert restore(writer, objects) == 0
    warm(writer, objects)
    assert len(regions_of(pool)) == 2

    (tmp_path / "token").write_text("another-pool-token-for-the-near-tests\n")
    shutil.move(tmp_path / "token", pool.dir / "token")
    wait_until(lambda: stat(pool, "near_limit_bytes") == 0, "the regions to be closed")
    wait_until(lambda: not any(size > MIB for size in regions_of(pool)), "their pages to be freed")


def test_copies_that_nobody_reads_cost_the_pool_nothing(make_pool: MakePool) -> None:
    pool = near_pool(make_pool, nodes=1, replicas=1)
    client = near(pool)
    warm(client, first := save(client, "first", 12, MIB))
    objects = first | save(client, "later", 48, MIB)
    assert not missing(far(pool), objects)
    assert stat(pool, "evictions") == 0


def test_copies_that_are_read_earn_memory_from_replicas_that_move_to_ssd(make_pool: MakePool) -> None:
    pool = near_pool(make_pool, nodes=1, replicas=1, memory="256MiB", ssd="1GiB")
    other, client = far(pool), near(pool)
    # These come first, and so move to SSD. In memory, the leases of the restores below would keep them there.
    prompts = [save(other, f"prompt-{i}", 16, MIB) for i in range(10)]
    objects = save(other, "cold", 300, MIB)
    live: list[Objects] = []

    def all_are_near() -> bool:
        if sum(restore(client, prompt) for prompt in live) == len(live) * 16 * MIB:
            return True
        time.sleep(0.5)  # Some may have been promoted since, so their leases must lapse.
        return False

    for prompt in prompts:
        live.append(prompt)
        wait_until(all_are_near, f"room for {len(live)} prompts")
    node = pool.node_status(NODE)
    assert node["memory_used_bytes"] >= node["near_earned_bytes"] >= 128 * MIB
    assert (node["memory_bytes"], node["evictions"]) == (256 * MIB, 0)
    assert SANITIZED or peak_memory(pool[NODE].pid) <= 256 * MIB * 1.03 + 128 * MIB
    assert sum(regions_of(pool)) <= stat(pool, "near_limit_bytes") + 32 * MIB

    # They are read no more, so Puts take their memory. One of them is larger than what was left.
    objects |= save(other, "large", 1, 128 * MIB) | save(other, "new", 256, MIB)
    wait_until(lambda: stat(pool, "near_earned_bytes") == 0, "the memory to be given back")
    assert not missing(other, objects)

    pool.kill(NODE, number=signal.SIGTERM)
    pool.restart(NODE)
    pool.wait_healthy()
    assert not missing(other, objects)


def test_memory_is_kept_over_a_restart_while_copies_have_some(make_pool: MakePool) -> None:
    pool = near_pool(make_pool, nodes=1, replicas=1)
    client = near(pool)
    warm(client, objects := save(far(pool), "chunk", 40, 500 * KIB))
    pool.restart(NODE)
    pool.wait_healthy()
    assert not missing(far(pool), objects)
    warm(client, objects)


def test_under_a_quota_a_narrow_token_displaces_nothing(make_pool: MakePool) -> None:
    pool = near_pool(make_pool, nodes=1, replicas=1, token=TOKEN)
    pool.run("quota", "guest/*", "8MiB")
    guest = near(pool, namespace="guest/model", token=pool.token("--write=guest/*"))
    warm(guest, prompt := save(guest, "prompt", 4, MIB))
    others = save(far(pool), "other", 58, MIB)
    for _ in range(20):
        restore(guest, prompt)
    assert (stat(pool, "near_earned_bytes"), missing(far(pool), others)) == (0, [])

    def earns_among_puts(reader: kvtarn.Client) -> bool:
        restore(reader, prompt)
        save(writer, uuid.uuid4().hex, 1, MIB)
        return stat(pool, "near_earned_bytes") > 0

    writer, owner = far(pool), near(pool, namespace="guest/model")
    assert not any(earns_among_puts(guest) for _ in range(20))
    # The same reads do earn memory for the pool's own token.
    wait_until(lambda: earns_among_puts(owner), "the pool's token to earn memory")


def mapped_bytes() -> bytes:
    """The start of each region that this process maps."""
    spans = [
        line.split()[0].split("-")
        for line in Path("/proc/self/maps").read_text().splitlines()
        if "memfd:" in line
    ]
    return b"".join(
        ctypes.string_at(int(low, 16), min(int(high, 16) - int(low, 16), 8 * MIB)) for low, high in spans
    )


def test_a_client_that_may_only_read_shares_its_region_with_nobody(make_pool: MakePool) -> None:
    pool = near_pool(make_pool, token=TOKEN)
    token = pool.token("--read=default")
    theirs, own = save(far(pool), "theirs", 1, MIB), save(far(pool), "own", 1, MIB)
    with near(pool, token=token) as first, near(pool, token=token) as second:
        warm(first, theirs)
        warm(second, own)
        mapped = mapped_bytes()
        assert [mapped.count(data) for data in (theirs | own).values()] == [1, 1]
        assert restore(second, theirs) == 0
    wait_until(lambda: not regions_of(pool), "their regions to go with them")


def ranks_of(pool: Pool, **options: object) -> list[kvtarn.Client]:
    return [near(pool, share_with=pool.dir.name, shared_bytes=16 * MIB, **options) for _ in range(2)]


def await_sharing(ranks: list[kvtarn.Client], objects: Objects) -> None:
    """Until the second rank finds what the first has fetched."""
    size = sum(map(len, objects.values()))
    wait_until(lambda: [restore(rank, objects) for rank in ranks][1] == size, "the ranks to share")


def test_ranks_go_on_sharing_when_a_quota_takes_their_room(make_pool: MakePool) -> None:
    pool = near_pool(make_pool, nodes=1, replicas=1, token=TOKEN)
    ranks = ranks_of(pool, token=pool.token("--write=default"))
    await_sharing(ranks, save(far(pool), "early", 1, MIB))
    wait_until(lambda: stat(pool, "near_earned_bytes") > 0, "the node to keep room for them")
    pool.run("quota", "guest/*", "8MiB")
    wait_until(lambda: stat(pool, "near_earned_bytes") == 0, "the node to hear of the quota")
    save(far(pool), "filler", 80, MIB)
    wait_until(lambda: stat(pool, "near_limit_bytes") == 0, "the region to lose its pages")
    await_sharing(ranks, save(far(pool), "late", 1, MIB))


def test_ranks_beside_a_full_node_share_at_once_and_get_its_memory_only_with_puts(
    make_pool: MakePool,
) -> None:
    pool = near_pool(make_pool, nodes=1, replicas=1, memory="256MiB")
    writer = far(pool)
    save(writer, "filler", 280, MIB)
    prompt = save(writer, "prompt", 1, MIB)
    time.sleep(1.5)  # Those Puts may evict for a second.
    evictions = stat(pool, "evictions")
    ranks = ranks_of(pool)
    await_sharing(ranks, prompt)
    assert (stat(pool, "evictions"), stat(pool, "near_limit_bytes")) == (evictions, 0)

    def node_has_their_copies() -> bool:
        await_sharing(ranks, save(writer, uuid.uuid4().hex, 1, MIB))
        return stat(pool, "near_bytes") > 0

    wait_until(node_has_their_copies, "the ranks to move to the node")


def test_ranks_share_objects_that_are_too_large_for_their_full_node(make_pool: MakePool) -> None:
    """It keeps 4 MiB for them, in which an object of 3 MiB gets no slot."""
    pool = near_pool(make_pool, nodes=1, replicas=1)
    ranks, writer = ranks_of(pool), far(pool)
    small = save(writer, "small", 1, 64 * KIB)
    wait_until(lambda: all(restore(rank, small) for rank in ranks) and stat(pool, "near_bytes"), "the node")
    save(writer, "filler", 80, MIB)
    await_sharing(ranks, save(writer, "large", 1, 3 * MIB))


def test_idle_clients_leave_their_node_descriptors_for_others(make_pool: MakePool) -> None:
    raise_file_limit()
    pool = near_pool(make_pool, nodes=1, replicas=1, node_flag=["--threads=1"])
    objects = save(far(pool), "chunk", 1, 32 * KIB)
    resource.prlimit(pool[NODE].pid, resource.RLIMIT_NOFILE, (128, 128))
    for _ in range(128):
        near(pool, threads=1).lookup(["any key"])
    wait_until(lambda: len(open_files(pool[NODE].pid)) > 64, "them to take their share")
    assert not missing(far(pool), objects)
