"""docs/upgrades.md: a pool speaks one protocol. A valve makes a real server seem to speak another."""

import contextlib
from collections.abc import Callable, Iterator
from pathlib import Path

import kvtarn
import pytest
from harness import KIB, Pool, Valve, free_address, missing, run, save, start, wait_until
from harness.wire import CLIENT_PROTOCOL, PROTOCOL, Line, Welcome, connect, frame

BOTH_NAMED = f"protocol version {PROTOCOL - 1} and the caller version {PROTOCOL}"


def etcd_flag(pool: Pool) -> str:
    return "--etcd=" + ",".join(member.listen for member in pool.servers("etcd"))


BOTH_NAMED_TO_A_CLIENT = f"protocol version {CLIENT_PROTOCOL - 1} and the caller version {CLIENT_PROTOCOL}"


@pytest.fixture
def pool(make_pool: Callable[..., Pool]) -> Pool:
    return make_pool(meta=1, nodes=1, replicas=1)


@pytest.fixture
def valve(pool: Pool) -> Iterator[Valve]:
    """The way to the pool, which has the protocol before this one."""
    with contextlib.closing(Valve(pool.address)) as valve:
        valve.protocols_behind = 1
        yield valve


@pytest.mark.parametrize("version", [0, PROTOCOL - 1, PROTOCOL + 1])
def test_every_server_refuses_any_other(pool: Pool, version: int) -> None:
    for server in pool.own_servers():
        with Line(server.listen, version=version) as line:
            assert f"protocol version {PROTOCOL} and the caller version {version}" in line.rejection
            assert line.receive_rest() == b""
        with Line(server.listen) as line:
            assert line.admitted


def test_an_offer_of_a_range_is_refused_too(pool: Pool) -> None:
    with Line.over(connect(pool.address), Welcome) as line:
        line.send_bytes(frame(bytes([0x08, PROTOCOL + 1, 0x28, PROTOCOL])))
        assert "protocol version" in line.get().rejection


def test_a_client_misses_until_the_pool_matches(
    pool: Pool, valve: Valve, capfd: pytest.CaptureFixture[str]
) -> None:
    objects = save(pool.client(), "key", 3, KIB)
    with kvtarn.Client(valve.address, timeout=30) as client:
        assert client.restore(["key-0"], [bytearray(KIB)]).stopped_by == "unavailable"
        assert client.get("key-0") is None
        assert client.lookup(["key-0"]) == 0
        assert client.put("new", b"x") is kvtarn.PutResult.REFUSED
        assert not client.remove("key-0")
        assert BOTH_NAMED_TO_A_CLIENT in capfd.readouterr().err

        valve.protocols_behind = 0
        wait_until(lambda: not missing(client, objects), "the client to be let in")
        assert client.put("new", b"x") is kvtarn.PutResult.STORED


def test_commands_say_why_and_change_nothing(pool: Pool, valve: Valve, tmp_path: Path) -> None:
    objects = save(client := pool.client(), "key", 1, KIB)
    for code, *words in [
        (5, "roll", "--nodes-only", f"--run=touch {tmp_path}/restarted"),
        (5, "status"),
        (5, "status", "--may-restart=store-a", "--wait=1h"),
        (5, "drain", "store-a"),
        (5, "quota", "default", "4KiB"),
        (5, "namespaces"),
        (3, "get", "key-0"),
        (3, "remove", "key-0"),
        (5, "clear", "default"),
    ]:
        named = BOTH_NAMED_TO_A_CLIENT if words[0] in ("namespaces", "get", "remove", "clear") else BOTH_NAMED
        assert named in run(*words, "--address", valve.address, code=int(code)).stderr
    assert not (tmp_path / "restarted").exists()
    assert not missing(client, objects)


def test_a_node_waits_until_the_pool_matches(pool: Pool, valve: Valve) -> None:
    flags = [f"--listen={free_address()}", f"--address={valve.address}", "--memory=16MiB"]
    with start("node", "--name=early", *flags) as node:
        try:
            assert any(BOTH_NAMED in line for line in node.stderr or [])
            assert len(pool.status()["nodes"]) == 1
            valve.protocols_behind = 0
            wait_until(lambda: len(pool.status()["nodes"]) == 2, "the node to join")
        finally:
            node.kill()


@pytest.mark.parametrize("broken_etcd_calls", [set(), {2}])
def test_a_metadata_server_stays_out_of_a_running_pool_of_another(
    pool: Pool, broken_etcd_calls: set[int]
) -> None:
    def names() -> list[str]:
        return [server["name"] for server in pool.status()["meta"]]

    with (
        contextlib.closing(Valve(listen := free_address())) as valve,
        contextlib.closing(Valve(pool.servers("etcd")[0].listen.removeprefix("http://"))) as etcd,
        start(
            "meta", "--name=old", f"--listen={listen}", f"--advertise={valve.address}", etcd_flag(pool)
        ) as old,
    ):
        try:
            wait_until(lambda: "old" in names(), "the server to join")
            valve.protocols_behind = 1
            etcd.hangs_up_on = broken_etcd_calls
            flags = f"--listen={free_address()}", f"--etcd={etcd.address}"
            new = run("meta", "--name=new", *flags, code=5, timeout=60)
            assert BOTH_NAMED in new.stderr
            assert names() == ["meta-a", "old"]
        finally:
            old.kill()


def test_keys_and_namespaces_are_those_under_which_earlier_releases_stored() -> None:
    assert [key.hex() for key in kvtarn.chunk_keys(range(600))] == [
        "62708709a1f9ff96b2e71e6683aee380faf669cdceee9c629fdfbfd10bfb1a4c",
        "a685710d4d6a191310458856368bac65c16bed0b3432c62ac48fc1effb9c5705",
    ]
    namespace = kvtarn.namespace_for("m", revision="r", dtype="d", layout="l")
    assert namespace == "default/m/d/0of1/b5187cdc2f1a438133e927aff5e741d2"
