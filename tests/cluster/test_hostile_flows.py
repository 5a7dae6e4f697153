"""Callers that break the rules of a node's frames, or stop half way, cost the others nothing."""

import contextlib
import socket
import time
from collections.abc import Callable, Iterator
from typing import Any

import pytest
from harness import KIB, MIB, SANITIZED, Pool, missing, payload, peak_memory, repeatedly, save, wait_until
from harness.wire import (
    BUSY,
    DAMAGED,
    MOST_OPEN_FLOWS,
    NO_REPLICA,
    OK,
    Line,
    Message,
    NodeLine,
    NodeMessage,
    field,
    framed,
    key_of,
    payload_sum,
)

TOKEN = "the-pool-token-of-these-tests"
EVIL = "evil/model"
SIZE = 4 * MIB
MOST_GROWTH_BYTES = 128 * MIB


class Attacker:
    """It owns one object on the pool's only node."""

    def __init__(self, pool: Pool, lines: contextlib.ExitStack) -> None:
        self.pool, self.lines, self.token = pool, lines, pool.token("--write=evil/*")
        self.opened: list[NodeLine] = []
        self.client = pool.client(namespace=EVIL, token=self.token)
        self.data = save(self.client, "own", 1, SIZE)["own-0"]
        self.meta = lines.enter_context(Line.logged_in(pool.address, self.token, EVIL))
        key = key_of("own-0", EVIL)
        self.own = {"key": key, "replica": self.meta.locations([key])[0][0].replica, "length": SIZE}

    def connect(self, token: str = "") -> NodeLine:
        self.opened.append(NodeLine(self.pool["store-a"].listen, token or self.token, EVIL))
        return self.lines.enter_context(self.opened[-1])

    def ticket(self, name: str, size: int = SIZE) -> dict[str, Any]:
        """Asking again renews its claim."""
        claim = {"tag": 1, "key": key_of(name, EVIL), "attempt": 1, "size_bytes": size, "replicas": 1}
        self.meta.put(Message(claims=[claim]))
        (answer,) = self.meta.until("claim_answers")
        return {"object": answer.object, "target": answer.targets[0]}

    def pulled_write(self, line: NodeLine, name: str, size: int = SIZE) -> int:
        flow = line.offer(**self.ticket(name, size))
        assert line.wait_for(flow, lambda heard: heard.pulled).pulled
        return flow


@pytest.fixture
def attacker(make_pool: Callable[..., Pool]) -> Iterator[Attacker]:
    """Meanwhile every call of another tenant must succeed. Afterwards the node must have kept nothing."""
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="256MiB", token=TOKEN)
    victim = pool.client(namespace="chat/model", token=pool.token("--write=chat/*"))
    objects, node = save(victim, "key", 4, MIB), pool["store-a"].pid
    peak = peak_memory(node)

    def use() -> None:
        assert not missing(victim, objects | save(victim, "passing", 1, 256 * KIB))
        assert victim.remove("passing-0")
        time.sleep(0.02)

    with repeatedly(use), contextlib.ExitStack() as lines:
        yield (made := Attacker(pool, lines))
    assert made.client.clear() and victim.clear()
    wait_until(lambda: pool.total("memory_used_bytes") == 0, "every pin and reservation to go")
    assert SANITIZED or peak_memory(node) - peak < MOST_GROWTH_BYTES


def assert_hung_up_on(line: NodeLine, payload: bytes = b"", **entries: Any) -> None:
    """At once, and not only when the node loses patience."""
    line.socket.settimeout(5)
    with pytest.raises(ConnectionError):
        line.tell(payload, **entries)
        line.tell(ping=7)
        while line.hear().pong != 7:
            pass


@pytest.mark.without_near_copies("its reads must depend on the nodes that hold the pieces")
def test_bytes_that_were_not_pulled(attacker: Attacker) -> None:
    line = attacker.connect()
    flow = attacker.pulled_write(line, "too long", KIB)
    assert_hung_up_on(line, bytes(KIB + 1), data=[{"flow": flow, "length": KIB + 1}])

    line = attacker.connect()
    flow = attacker.pulled_write(line, "in two entries", KIB)
    assert_hung_up_on(line, bytes(2 * KIB), data=[{"flow": flow, "length": KIB}] * 2)

    line = attacker.connect()
    flow = attacker.pulled_write(line, "wraps around", KIB)
    assert_hung_up_on(line, bytes(KIB), data=[{"flow": flow, "length": size} for size in (2, 2**32 - 1)])

    line = attacker.connect()
    write = line.numbered(**attacker.ticket("with its offer", KIB))
    assert_hung_up_on(line, bytes(KIB), writes=[write], data=[{"flow": write["flow"], "length": KIB}])

    line = attacker.connect()
    flow = line.open_read(pull=False, **attacker.own)
    line.tell(pulls=[{"flow": flow, "until": KIB}])
    assert_hung_up_on(line, bytes(KIB), data=[{"flow": flow, "length": KIB}])
    assert attacker.client.get("own-0") == attacker.data

    assert_hung_up_on(attacker.connect(), bytes(KIB), data=[{"flow": 9, "length": KIB}])


def test_too_many_flows(attacker: Attacker) -> None:
    line = attacker.connect()
    flows = [line.open_read(pull=False, **attacker.own) for _ in range(MOST_OPEN_FLOWS)]
    line.tell(closes=flows[:1])
    assert line.read(**attacker.own) == (OK, attacker.data)
    assert_hung_up_on(line, reads=[line.numbered(**attacker.own) for _ in range(2)])


def test_too_many_flows_on_many_connections(attacker: Attacker) -> None:
    for _ in range(400):
        line = attacker.connect()
        line.tell(reads=[line.numbered(**attacker.own) for _ in range(MOST_OPEN_FLOWS - 1)], ping=7)
        while line.hear().pong != 7:
            pass
    ends = {flow.end.status for line in attacker.opened for flow in line.flows.values()}
    assert ends == {BUSY}


def test_a_flow_number_that_is_in_use(attacker: Attacker) -> None:
    line = attacker.connect()
    flow = line.open_read(pull=False, **attacker.own)
    assert_hung_up_on(line, writes=[attacker.ticket("over a read") | {"flow": flow}])

    line = attacker.connect()
    flow = attacker.pulled_write(line, "under a read")
    assert_hung_up_on(line, reads=[attacker.own | {"flow": flow}])

    assert_hung_up_on(attacker.connect(), reads=[attacker.own | {"flow": 1}] * 2)


def test_a_flow_number_that_comes_back_inherits_no_pull(attacker: Attacker) -> None:
    line = attacker.connect()
    flow = attacker.pulled_write(line, "large", 64 * KIB)
    again = attacker.ticket("small", KIB) | {"flow": flow}
    data = [{"flow": flow, "length": line.flows[flow].pulled}]
    assert_hung_up_on(line, bytes(line.flows[flow].pulled), closes=[flow], writes=[again], data=data)


def test_no_pull_or_receipt_reaches_beyond_its_range(attacker: Attacker) -> None:
    for token in (attacker.token, TOKEN):
        line = attacker.connect(token)
        for offset, length in [(0, SIZE + 1), (SIZE, 1), (1, KIB), (2**32 - 256 * KIB, 512 * KIB)]:
            assert line.read(**attacker.own | {"offset": offset, "length": length}) == (NO_REPLICA, b"")
        flow = line.open_read(pull=False, **attacker.own | {"length": MIB})
        beyond = [{"flow": flow, "until": 2**32 - 1}]
        line.tell(pulls=beyond, receipts=beyond)
        with contextlib.suppress(ConnectionError):
            line.wait_for(flow, lambda heard: len(heard.data) >= MIB)
            line.read(**attacker.own)
        assert attacker.data[:MIB].startswith(line.flows[flow].data)


def test_jobs_with_absurd_values(attacker: Attacker) -> None:
    for token in (attacker.token, TOKEN):
        line = attacker.connect(token)
        for number, (kind, due, value) in enumerate(
            (kind, due, value)
            for kind in (0, 1, 2, 77, -1)
            for due in (-(2**63), 2**63 - 1)
            for value in (0, 2**63, 2**64 - 1)
        ):
            job = {"id": value, "kind": kind, "due_us": due}
            job |= dict.fromkeys(("waited_us", "time_left_us", "lacking_bytes"), value)
            assert line.read(**attacker.own | {"length": KIB, "job": job}) == (OK, attacker.data[:KIB])
            assert line.write(b"x", job=job, **attacker.ticket(f"{token}{number}", 1)).status == OK


def test_nothing_is_sealed_without_all_its_bytes_and_their_sum(attacker: Attacker) -> None:
    line, data = attacker.connect(), payload("any", MIB)
    flow = attacker.pulled_write(line, "wrong sum", MIB)
    line.supply(flow, data)
    assert line.finish(flow, data[::-1]).status == DAMAGED

    for sent in (b"", data[: 256 * KIB]):
        flow = attacker.pulled_write(line := attacker.connect(), f"short {len(sent)}", MIB)
        line.supply(flow, sent)
        with contextlib.suppress(ConnectionError):
            assert line.finish(flow, sent).status != OK

    flow = attacker.pulled_write(line := attacker.connect(), "early sum", MIB)
    line.tell(sums=[{"flow": flow, "payload_sum": payload_sum(data)}])
    line.supply(flow, data)
    assert line.wait_for(flow).end.status == OK


@pytest.mark.parametrize("sends", [False, True], ids=["never sends", "never sums"])
def test_a_writer_that_only_reminds_keeps_its_space_no_longer_than_its_claim(
    attacker: Attacker, sends: bool
) -> None:
    line = attacker.connect()
    flow = attacker.pulled_write(line, "endless", 32 * MIB)
    if sends:
        line.supply(flow, bytes(32 * MIB))

    def reminded_in_vain() -> bool:
        with contextlib.suppress(ConnectionError):
            line.tell(reminder={"in_line": [flow]})
        return bool(attacker.pool.total("memory_used_bytes") < 32 * MIB)

    wait_until(lambda: not reminded_in_vain(), "the node to report the space")
    wait_until(reminded_in_vain, "the node to take the space back")


@pytest.mark.parametrize("fault", ["never pulls", "never reads", "gives no receipt"])
def test_a_reader_that_stops_keeps_no_space_for_good(attacker: Attacker, fault: str) -> None:
    line = attacker.connect(TOKEN if fault == "gives no receipt" else "")
    line.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 * KIB)
    save(attacker.client, "large", 1, 32 * MIB)
    key = key_of("large-0", EVIL)
    read: dict[str, Any] = {
        "key": key,
        "replica": attacker.meta.locations([key])[0][0].replica,
        "length": 32 * MIB,
    }
    if fault == "gives no receipt":
        flow = line.open_read(key=key, replica=read["replica"], length=MIB)
        while len(line.flows[flow].data) < MIB:
            line.hear(receipts=False)
        assert line.flows[flow].lent
    else:
        line.open_read(pull=fault == "never reads", **read)
    wait_until(lambda: attacker.pool.total("memory_used_bytes") > 32 * MIB, "the node to report the space")
    assert attacker.client.remove("large-0")
    wait_until(lambda: attacker.pool.total("memory_used_bytes") < 32 * MIB, "the pins to go")


@pytest.mark.parametrize("flood", ["pings", "refused reads"])
def test_a_caller_that_never_takes_its_answers(attacker: Attacker, flood: str) -> None:
    line, deadline = attacker.connect(), time.monotonic() + 60
    line.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 * KIB)
    with pytest.raises(ConnectionError):
        while time.monotonic() < deadline:
            if flood == "pings":
                line.send_bytes(framed(NodeMessage(ping=1)) * 10_000)
            else:
                reads = [line.numbered(**attacker.own | {"replica": 1}) for _ in range(200)]
                line.tell(reads=reads, pulls=[{"flow": read["flow"], "until": 1} for read in reads])


@pytest.mark.parametrize("entries", ["reads", "writes"])
def test_requests_that_are_padded_with_unknown_fields(attacker: Attacker, entries: str) -> None:
    line = attacker.connect()
    for number in range(200):
        if entries == "reads":
            request = attacker.own | {"replica": 1, "relay": True}
        else:
            request = attacker.ticket(f"padded {number}", 512 * KIB)
        padded = NodeMessage(**{entries: [line.numbered(**request)]})
        getattr(padded, entries)[0].job.MergeFromString(field(15, b"") * 30_000)
        line.put(padded)
    line.tell(ping=7)
    while line.hear().pong != 7:
        pass
