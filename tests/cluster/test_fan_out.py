"""A crowd of readers after one prompt."""

import json
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import MIB, Pool, missing, payload, save, wait_until
from harness.web import scrape
from harness.wire import BUSY, NO_REPLICA, OK, Line, NodeLine, key_of, message_type, namespace_id

# So that the crowd outruns the replicas on any machine.
SLOW_LINKS = ["--max-rate=8MiB", "--threads=1"]


def storm(pool, *flags) -> dict:
    crowd = ["--readers=200", "--chunk-bytes=1MiB", "--buffers=200MiB", "--other-reads=2", "--json"]
    report = json.loads(pool.run("bench", "fanout", *crowd, *flags).stdout)
    assert (report["readers"], report["failed_readers"], report["wrong_chunks"]) == (200, 0, 0)
    return report


def test_no_node_sends_a_fifth_of_a_hot_chunk_and_the_copies_go(make_pool):
    pool = make_pool(nodes=16, memory="32MiB", node_flag=SLOW_LINKS)
    assert storm(pool)["busiest_node_share"] <= 0.2
    wait_until(lambda: pool.total("reserved_bytes") == 0, "the copies to go")


@pytest.mark.parametrize("fan_out", [False, True])
def test_without_fan_out_the_replicas_send_it_all(make_pool, fan_out):
    """The case with fan-out shows that this crowd would call for it."""
    pool = make_pool(
        nodes=16, memory="32MiB", node_flag=SLOW_LINKS, meta_flag=["--no-fan-out"] * (not fan_out)
    )
    data = payload("hot", 2 * MIB)
    assert pool.client().put("hot", data).value == "stored"
    holders = pool.holders_of("hot")
    readers = [pool.client(local_node=name, timeout=120, threads=1) for name in pool.names("node")]
    calls = [reader.start_get("hot") for reader in readers * 6]
    assert all(call.result() == data for call in calls)
    others = [node for node in pool.status()["nodes"] if node["name"] not in holders]
    moved = sum(node["payload_bytes_received"] + node["payload_bytes_sent"] for node in others)
    assert (len(others), moved > 0) == (11, fan_out)


def test_readers_with_a_narrow_token_carry_their_plans_up_the_tree(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(
        meta=1, nodes=16, memory="64MiB", node_flag=SLOW_LINKS, token="a-token-for-the-crowd-test"
    )
    data = payload("hot", 2 * MIB)
    assert pool.client().put("hot", data).value == "stored"
    options = {"token": pool.token("--read=default"), "timeout": 120, "threads": 1}
    readers = [pool.client(local_node=name, **options) for name in pool.names("node")]
    calls = [reader.start_get("hot") for reader in readers * 3]
    assert all(call.result() == data for call in calls)
    assert sum(reader.counters()["relays_failed"] for reader in readers) == 0
    assert pool.total("relayed_reads") > 0


def test_a_plan_serves_only_its_own_namespace_copy_and_node(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=3, replicas=1, token="a-token-for-the-plan-test")
    owner, token = pool.client(), pool.token("--read=default")
    data, key = save(owner, "hot", 1, MIB)["hot-0"], key_of("hot-0", "default")
    relay, bystander = (pool[name] for name in set(pool.names("node")) - pool.holders_of("hot-0"))
    with Line.logged_in(pool.address, token, "default") as meta:
        answer = meta.join_crowd(key, relay.name)
    read = {
        "key": key,
        "replica": answer.locations[0].replica,
        "length": MIB,
        "relay": True,
        "plan": answer.plan,
    }
    stranger = pool.token("--read=other"), "other"

    def outcome(node: str, who: tuple[str, str] = (token, "default"), **changes: object) -> tuple[int, bytes]:
        with NodeLine(node, *who) as line:
            return line.read(**read | changes)

    plan = message_type("wire.Plan").FromString(answer.plan.plan)
    plan.holders[0].node = bystander.listen
    for forged in (
        {"plan": answer.plan.plan},
        {"plan": plan.SerializeToString(), "proof": answer.plan.proof},
    ):
        with pytest.raises(ConnectionError):
            outcome(relay.listen, plan=forged)
    with pytest.raises(ConnectionError):
        outcome(relay.listen, stranger)
    assert outcome(bystander.listen) == (BUSY, b"")
    disguised = {"name_space": namespace_id("other"), "high": key.high, "low": key.low}
    for _ in ("before the copy is made", "and after"):
        assert outcome(relay.listen, stranger, key=disguised) == (BUSY, b"")
        assert outcome(relay.listen) == (OK, data)

    assert owner.remove("hot-0")
    wait_until(lambda: pool.total("memory_used_bytes") == 0, "the object and its copy to go")
    assert outcome(relay.listen) == (NO_REPLICA, b"")


@pytest.mark.without_near_copies("its repeated reads must go through relays")
@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_losing_a_node_in_the_middle_of_the_tree_costs_only_time(make_pool, fault):
    pool = make_pool(nodes=12, memory="64MiB", node_flag=SLOW_LINKS)
    data = payload("hot", 24 * MIB)
    assert pool.client().put("hot", data).value == "stored"
    others = [node["name"] for node in pool.status()["nodes"] if node["memory_used_bytes"] == 0]
    readers = [pool.client(local_node=name, timeout=120, threads=1) for name in others]

    pages = {server.name: server.http for server in pool.servers("node")}

    def count(name: str, counter: str) -> float:
        return scrape(pages[name])[f"kvtarn_node_{counter}_total"]

    def busiest_relay() -> str | None:
        reads, name = max((count(name, "relayed_reads"), name) for name in others)
        return name if reads > 0 and count(name, "sent_bytes") > 2 * MIB else None

    with ThreadPoolExecutor(len(readers)) as threads:
        results = [threads.submit(reader.get, "hot") for reader in readers]
        victim = wait_until(busiest_relay, "a node to relay")
        getattr(pool, fault)(victim)
        assert all(result.result() == data for result in results)
    # The nodes below it turn to another source without their readers knowing.
    failures = sum(count(name, "relay_sources_failed") for name in others if name != victim)
    assert failures > 0, "it had nobody below it"


def test_a_storm_on_a_full_pool_reads_right_and_leaves_the_replicas_sound(make_pool):
    pool = make_pool(nodes=8, memory="16MiB", node_flag=["--max-rate=64MiB", "--threads=1"])
    client = pool.client()
    objects = save(client, "old", 80, MIB)
    hot = save(client, "hot", 4, MIB)
    readers = [pool.client(local_node=name, threads=1) for name in pool.names("node")]

    def restore(reader) -> bool:
        buffers = [bytearray(MIB) for _ in hot]
        return reader.restore(list(hot), buffers).count == len(hot) and buffers == list(hot.values())

    with ThreadPoolExecutor(64) as threads:
        assert all(threads.map(restore, readers * 16))
    wait_until(lambda: pool.total("reserved_bytes") == 0, "the copies to go")
    assert len(missing(client, objects)) < len(objects)
    assert pool.status()["under_replicated"] == 0


@pytest.mark.without_near_copies("its repeated reads must go through relays")
def test_a_prompt_larger_than_the_room_for_copies_passes_through_it(make_pool):
    # The prompt lies on eight nodes. Among only ten, those may be too evenly loaded for any copy to be made.
    pool = make_pool(meta=1, nodes=16, memory="16MiB", node_flag=["--max-rate=30MB", "--threads=1"])
    hot = save(pool.client(), "hot", 6, 3 * MIB)
    readers = [pool.client(local_node=name, threads=1) for name in pool.names("node")[:10] * 2]

    def restore(reader) -> bool:
        buffers = [bytearray(3 * MIB) for _ in hot]
        return reader.restore(list(hot), buffers).count == len(hot) and buffers == list(hot.values())

    with ThreadPoolExecutor(len(readers)) as threads:
        assert all(threads.map(restore, readers))
    assert sum(server["counters"]["fan_out_reads"] for server in pool.status()["meta"]) > 0
    # Readers that found no room in their own nodes gave up on about a hundred and fifty relays.
    assert sum(reader.counters()["relays_failed"] for reader in readers) < 50


def test_readers_of_swamped_replicas_do_not_flit_between_them(make_pool):
    """Each stream gets under a checksum block before the other replica looks better again."""
    pool = make_pool(meta=1, nodes=2, node_flag=["--max-rate=4MiB"], meta_flag=["--no-fan-out"])
    crowd = ["--readers=24", "--chunk-bytes=5MiB", "--other-reads=0", "--timeout=120", "--json"]
    assert json.loads(pool.run("bench", "fanout", *crowd).stdout)["failed_readers"] == 0


def test_a_full_node_without_ssds_relays_a_large_piece(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=6, memory="384MiB", meta_flag=["--shards=4"])
    writer, filler, data = pool.client(near_copies=False), bytes(2 * MIB), payload("hot", 18 * MIB)
    assert all(put.cached for i in range(1200) for put in [writer.put(f"filler-{i}", filler)])
    assert writer.put("hot", data).value == "stored"
    [relay] = set(pool.names("node")) - pool.holders_of("hot")
    reader = pool.client(local_node=relay, near_copies=False)

    def is_relayed() -> bool:
        with Line(pool.address) as meta:
            meta.join_crowd(key_of("hot", "default"), relay)
        assert reader.get("hot") == data
        return bool(pool.node_status(relay)["payload_bytes_sent"] >= len(data) // 4)

    wait_until(is_relayed, "the full node to relay a piece", 20)
