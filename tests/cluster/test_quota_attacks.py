"""A tenant with a quota tries to have nodes make room for more than that, and so evict another's objects."""

import contextlib
import json
import socket
import time
from collections.abc import Callable

import pytest
from harness import KIB, MIB, Pool, missing, payload, save, wait_until
from harness.wire import BUSY, Line, Message, NodeLine, key_of

TOKEN = "the-pool-token-of-these-tests"
EVIL = "evil/model"
GRANTED, PULLED = 1, -1


def tenant(pool: Pool, name: str, **options):
    return pool.client(namespace=f"{name}/model", token=pool.token(f"--write={name}/*"), **options)


def quota(pool: Pool) -> dict:
    return json.loads(pool.run("quota", "--json").stdout)[0]


def counter(pool: Pool, name: str) -> int:
    return pool.status()["meta"][0]["counters"].get(name, 0)


class Siege:
    """Six nodes of 32 MiB. The victim fills 39% of them, and the attacker's quota is a sixth."""

    def __init__(self, make_pool, limit: int = 32 * MIB, meta: int = 1) -> None:
        self.pool = make_pool(meta=meta, nodes=6, memory="32MiB", token=TOKEN)
        self.pool.run("quota", "evil/*", limit)
        self.token = self.pool.token("--write=evil/*")
        self.victim = tenant(self.pool, "chat")
        self.objects = save(self.victim, "v", 30, 2 * MIB)
        self.lines = contextlib.ExitStack()
        # For a pool that has only that server.
        self.meta = self.lines.enter_context(Line.logged_in(self.pool["meta-a"].listen, self.token, EVIL))

    def connect(self, address: str) -> NodeLine:
        return self.lines.enter_context(NodeLine(address, self.token, EVIL))

    def claim(self, keys: list[str], size: int, replicas: int = 6) -> list:
        """The tickets that are granted at once."""
        fields = {"attempt": 1, "size_bytes": size, "replicas": replicas}
        with Line.logged_in(self.pool.address, self.token, EVIL) as line:
            line.put(Message(claims=[{"tag": 1, "key": key_of(key, EVIL), **fields} for key in keys]))
            return [each for each in line.until("claim_answers", len(keys)) if each.outcome == GRANTED]

    def abandon(self, tickets: list) -> None:
        self.meta.put(Message(abandons=[{"key": ticket.object.key, "attempt": 1} for ticket in tickets]))

    def send_headers(self, tickets: list) -> list[NodeLine]:
        """Begins each write, and sends none of its bytes."""
        lines = []
        for ticket in tickets:
            for target in ticket.targets:
                lines.append(self.connect(target.node))
                lines[-1].offer(object=ticket.object, target=target)
        return lines

    def lost(self) -> int:
        return len(missing(self.victim, self.objects))


def first_answer(line: NodeLine) -> int:
    """To the line's one write: PULLED if the node has made room for it."""
    heard = line.wait_for(1, lambda flow: flow.pulled)
    return PULLED if heard.pulled else heard.end.status


@pytest.fixture
def siege(make_pool):
    sieges = []
    yield lambda *args, **options: sieges.append(Siege(make_pool, *args, **options)) or sieges[-1]
    for each in sieges:
        each.lines.close()


@pytest.mark.parametrize("meta", [1, 3])
def test_one_large_publish_whose_keys_are_being_looked_up(siege, meta):
    under = siege(meta=meta)
    evil, keys = tenant(under.pool, "evil", timeout=2), [f"k{i}" for i in range(140)]
    call = evil.start_publish(keys, [payload("x", 2 * MIB)] * len(keys))
    while not call.done():
        evil.lookup(keys)
    assert under.lost() == 0


@pytest.mark.parametrize("meta", [1, 3])
def test_a_publish_of_ten_times_the_quota_is_all_stored(siege, meta):
    under = siege(meta=meta)
    results = tenant(under.pool, "evil").publish([f"k{i}" for i in range(128)], [payload("x", 2 * MIB)] * 128)
    assert [result.value for result in results] == ["stored"] * 128
    assert under.lost() == 0
    wait_until(lambda: 29 * MIB < quota(under.pool)["used_bytes"] <= 32 * MIB, "evil to be at its limit")


def test_long_prompts_that_would_each_fill_one_placement_group(make_pool):
    pool = make_pool(meta=1, nodes=20, memory="16MiB", token=TOKEN)
    pool.run("quota", "evil/*", "100MiB")
    victim, evil = tenant(pool, "chat"), tenant(pool, "evil")
    objects = {}
    for prompt in range(30):
        objects |= save(victim, f"v{prompt}", 3, MIB)
    assert not missing(victim, objects)
    time.sleep(2.5)  # For those leases to end.
    for prompt in range(3):
        results = evil.publish([f"{prompt}-{i}" for i in range(80)], [payload("x", MIB)] * 80)
        assert {result.value for result in results} == {"stored"}
    assert not missing(victim, objects)


def test_a_whole_quota_of_tickets_before_a_heartbeat_shows_what_they_evicted(
    make_pool: Callable[..., Pool],
) -> None:
    """The two tenants take two thirds of the pool, and all of it if the evicted objects are counted too."""
    pool = make_pool(meta=1, nodes=8, memory="32MiB", token=TOKEN)
    pool.run("quota", "evil/*", "100MiB")
    save(tenant(pool, "chat"), "v", 56, MIB)
    save(tenant(pool, "evil"), "old", 80, MIB)
    time.sleep(1)  # For the heartbeats that show those.
    claims = [{"tag": 1, "key": key_of(f"k{i}", EVIL), "attempt": 1, "size_bytes": MIB} for i in range(80)]
    tickets = []
    with (
        Line.logged_in(pool.address, pool.token("--write=evil/*"), EVIL) as line,
        pool.paused(*pool.names("node")),
    ):
        for claim in claims:
            line.put(Message(claims=[claim]))
            tickets += [each for each in line.until("claim_answers") if each.outcome == GRANTED]
    assert tickets
    assert all(target.into_room for ticket in tickets for target in ticket.targets)


@pytest.mark.parametrize("reports", [False, True])
def test_a_writer_that_rules_out_every_node_but_one(siege, reports):
    siege = siege()
    others = [node.listen for node in siege.pool.servers("node")[1:]]
    fields = {"attempt": 1, "size_bytes": MIB, "replicas": 1, "avoid_nodes": others}

    def is_believed():  # Only the quota then keeps its Puts from evicting.
        siege.meta.put(Message(unreachable_nodes={"addresses": others}))
        return sum(node["unreachable_by"] for node in siege.pool.status()["nodes"]) == len(others)

    if reports:
        wait_until(is_believed, "its report of the other nodes")
    siege.meta.put(Message(claims=[{"tag": 1, "key": key_of(f"k{i}", EVIL), **fields} for i in range(30)]))
    tickets = [each for each in siege.meta.until("claim_answers", 30) if each.outcome == GRANTED]
    assert tickets
    for line in siege.send_headers(tickets):
        first_answer(line)
    assert siege.lost() == 0


def test_tiny_objects(make_pool):
    """Each takes 512 bytes of both nodes, which have 2 MiB to spare."""
    pool = make_pool(meta=1, nodes=2, memory="64MiB", token=TOKEN)
    pool.run("quota", "evil/*", "2MiB")
    objects = save(victim := tenant(pool, "chat"), "v", 61, MIB)
    results = tenant(pool, "evil").publish([f"k{i}" for i in range(6000)], [b"x"] * 6000)
    assert {result.value for result in results} == {"stored"}
    assert not missing(victim, objects)
    wait_until(
        lambda: pool.total("replicas") == 2 * 61 + 2 * MIB // (32 * KIB), "a quota's worth of replicas"
    )


def test_write_headers_with_no_payload(siege):
    under = siege()
    answers = [
        first_answer(line) for line in under.send_headers(under.claim(list("abcdefghijklmnop"), 2 * MIB))
    ]
    assert PULLED in answers and under.lost() == 0


def test_one_ticket_that_is_larger_than_the_quota(siege):
    under = siege()
    assert not under.claim(["big"], 30 * MIB)
    assert tenant(under.pool, "evil").put("big", payload("x", 30 * MIB)).value == "refused"
    assert under.lost() == 0


def test_tickets_that_are_given_up_and_then_used(siege):
    under, tickets = siege(), []
    for number in range(16):
        tickets += (granted := under.claim([f"k{number}"], 2 * MIB))
        under.abandon(granted)
    answers = [first_answer(line) for line in under.send_headers(tickets)]
    assert len(answers) >= 12 and under.lost() == 0


def test_a_ticket_expires(siege):
    under = siege(1024 * MIB)
    tickets = under.claim(["big"], 30 * MIB)
    under.pool.run("quota", "evil/*", 4 * KIB)
    wait_until(lambda: counter(under.pool, "claims_lapsed") == 1, "the claim to lapse")
    assert [first_answer(line) for line in under.send_headers(tickets)] == [BUSY] * 6

    # Its age is under its proof.
    for stamp in (0, tickets[0].targets[0].stamp + 1_500_000):
        tickets[0].targets[0].stamp = stamp
        with pytest.raises(ConnectionError):
            first_answer(under.send_headers(tickets)[0])
    assert under.lost() == 0


def test_an_old_ticket_works_while_its_claim_is_renewed(siege):
    """A client of release 0.2.0 keeps the ticket that it was first given, however long its call takes."""
    under = siege()
    tickets, began = under.claim(["slow"], MIB), time.monotonic()
    while time.monotonic() < began + 1.2:
        assert under.claim(["slow"], MIB)[0].object == tickets[0].object
        time.sleep(0.1)
    assert [first_answer(line) for line in under.send_headers(tickets)] == [PULLED] * 6


def test_a_ticket_works_once(siege):
    under = siege()
    tickets = under.claim(["once"], MIB, replicas=1)
    (line,) = under.send_headers(tickets)
    assert first_answer(line) == PULLED
    line.socket.close()
    wait_until(lambda: under.pool.total("replicas") == 30 * 5, "the node to give the space back")
    assert first_answer(under.send_headers(tickets)[0]) == BUSY


def test_objects_that_are_removed_under_a_long_lease(siege):
    under = siege()
    evil, data = tenant(under.pool, "evil", timeout=1), payload("x", 4 * MIB)
    for number in range(40):
        if evil.put(key := f"k{number}", data).value != "stored":
            break
        under.meta.put(Message(lookups=[{"tag": 1, "key": key_of(key, EVIL), "term_us": 10**7}]))
        under.meta.until("lookup_answers", 1)
        evil.remove(key)
    assert number >= 6 and under.lost() == 0


def test_objects_that_are_evicted_while_a_reader_pins_them(siege):
    under = siege()
    evil, data = tenant(under.pool, "evil", timeout=1, replicas=1), payload("x", 8 * MIB)
    for number in range(20):
        if evil.put(key := f"k{number}", data).value != "stored":
            break
        under.meta.put(Message(lookups=[{"tag": 1, "key": key_of(key, EVIL), "term_us": 1}]))
        where = under.meta.until("lookup_answers", 1)[0].locations[0]
        reader = under.connect(where.node)
        reader.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 * KIB)
        flow = reader.open_read(key=key_of(key, EVIL), replica=where.replica, length=len(data), relay=True)
        assert reader.until("data")[0].flow == flow
    assert number >= 4 and under.lost() == 0


def test_a_reader_cannot_make_a_quota_evict_the_owners_objects(make_pool):
    pool = make_pool(meta=1, nodes=12, memory="32MiB", token=TOKEN, node_flag=["--max-rate=256MiB"])
    pool.run("quota", "chat/*", "80MiB")
    objects = save(owner := tenant(pool, "chat"), "v", 30, 2 * MIB)
    hot = [key_of(key, "chat/model") for key in list(objects)[-10:]]
    lookups = [
        {"tag": 1, "key": key, "will_read": True, "local_node": node}
        for key in hot
        for node in pool.names("node") * 8
    ]
    with Line.logged_in(pool.address, pool.token("--read=chat/*"), "chat/model") as reader:
        for _ in range(10):
            reader.put(Message(lookups=lookups))
            reader.until("lookup_answers", len(lookups))
            time.sleep(0.05)
    assert counter(pool, "fan_out_copies") > 0, "the attack never began"
    assert not missing(owner, objects)
    assert quota(pool)["evictions"] == 0
