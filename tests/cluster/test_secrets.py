"""Where a secret must never turn up, and replacing one while the pool is in use."""

import contextlib
import itertools
import json
import stat
from pathlib import Path

import kvtarn
import pytest
from harness import KIB, MIB, Pool, Valve, missing, payload, repeatedly, run, save, wait_until
from harness.wire import Line, split_token

OLD, NEW = "the-token-before-the-change", "the-token-after-the-change"


def replace(path: Path, *lines: str) -> None:
    draft = path.with_suffix(".draft")
    draft.write_text("".join(line + "\n" for line in lines))
    draft.rename(path)


def admits(address: str, token: str) -> bool:
    with Line(address, token=token) as line:
        return line.admitted


def addresses(pool: Pool) -> list[str]:
    return [server.listen for server in pool.own_servers()]


def test_no_secret_or_key_is_on_the_wire_or_in_logs_or_listings(make_pool):
    pool = make_pool(meta=1, nodes=1, token=OLD, meta_flag="--log-level=debug", node_flag="--log-level=debug")
    pool.run("restart", "store-a", env={"KVTARN_TOKEN": OLD})
    meta_tap, saved = Valve(pool.address), json.loads((pool.dir / "pool.json").read_text())
    saved["settings"]["meta_flags"].append(
        f"--advertise={meta_tap.address}"
    )  # Or it would refuse logins through it.
    (pool.dir / "pool.json").write_text(json.dumps(saved))
    pool.run("restart", "meta-a")
    watcher = pool.start("up", "--token", OLD)
    assert "ready" in watcher.stdout.readline()
    node_tap = pool.add_valved_node("tapped", "--log-level=debug")
    narrow = pool.token("--write=default")
    with contextlib.closing(meta_tap):
        node_tap.tapes = meta_tap.tapes = tapes = {}
        for token in (OLD, narrow):
            with kvtarn.Client(meta_tap.address, token=token, replicas=2, timeout=30) as client:
                assert client.put("a private prompt", b"private attention state").value == "stored"
                assert client.remove("a private prompt")
        run("status", "--address", meta_tap.address, "--token", OLD + "?", code=4)
        status = pool.run("status", "--json").stdout

    wire = b"".join(list(tapes.values()))
    assert b"private attention state" in wire  # Only TLS hides that.
    pids = [server.pid for server in pool.servers()]
    seen = [Path(f"/proc/{pid}/{part}").read_bytes() for pid in pids for part in ("cmdline", "environ")]
    seen += [Path(f"/proc/{watcher.pid}/cmdline").read_bytes(), status.encode()]
    seen += [path.read_bytes() for path in [pool.dir / "pool.json", *pool.dir.glob("*/log")]]
    for secret in (OLD.encode(), narrow.encode(), split_token(narrow)[1], b"a private prompt"):
        assert not any(secret in place for place in [wire, *seen])
    assert not any(b"private attention state" in place for place in seen)
    assert stat.S_IMODE((pool.dir / "token").stat().st_mode) == 0o600


def test_rotation_under_load_fails_no_call(make_pool, tmp_path):
    pool = make_pool(token=OLD, memory="512MiB")
    saved = save(pool.client(), "saved", 8, MIB)
    wide_file, narrow_file = pool.dir / "token", tmp_path / "narrow"
    replace(narrow_file, pool.token("--write=default"))
    clients = [pool.client(token=None, token_file=path) for path in (wide_file, narrow_file)]
    numbers, rounds = itertools.count(), [0] * 2 * len(clients)

    def restore(client):
        buffers = [bytearray(MIB) for _ in saved]
        assert client.restore(list(saved), buffers).count == len(saved)
        assert buffers == list(saved.values())

    def publish(client):
        key = f"new-{next(numbers)}"
        assert client.put(key, payload(key, 16 * KIB)).value == "stored"

    def step(index, work, client):
        work(client)
        rounds[index] += 1

    def let_every_load_run():
        before = list(rounds)
        wait_until(
            lambda: check() or all(now > then + 50 for now, then in zip(rounds, before, strict=True)), "calls"
        )

    loads = enumerate(itertools.product((restore, publish), clients))
    with repeatedly(*[lambda i=i, load=load: step(i, *load) for i, load in loads]) as check:
        for old, new in [(OLD, NEW), (NEW, OLD + NEW)]:
            let_every_load_run()
            with Line(pool.address.split(",")[0], token=old) as witness:
                replace(wide_file, old, new)
                let_every_load_run()
                replace(wide_file, new, old)
                replace(narrow_file, pool.token("--write=default"))
                let_every_load_run()
                replace(wide_file, new)
                assert witness.receive_rest() == b""
            let_every_load_run()
            assert all(admits(server, new) and not admits(server, old) for server in addresses(pool))
    pool.wait_healthy()


def test_revocation_cuts_live_connections(make_pool):
    pool = make_pool(meta=1, nodes=2, token=OLD)
    narrow = pool.token("--write=default")
    clients = [pool.client(), pool.client(token=narrow)]
    objects = save(clients[0], "key", 4, KIB)
    assert not missing(clients[1], objects)
    with contextlib.ExitStack() as stack:
        lines = [
            stack.enter_context(Line(server, token=token, namespace="default"))
            for server in addresses(pool)
            for token in (OLD, narrow)
        ]
        assert all(line.admitted for line in lines)
        replace(pool.dir / "token", NEW)
        assert all(line.receive_rest() == b"" for line in lines)
    for client in clients:
        with pytest.raises(kvtarn.Rejected):
            client.get("key-0")
    pool.wait_healthy()
    assert not missing(pool.client(token=NEW), objects)


def test_a_lost_token_file_neither_opens_the_pool_nor_revives_an_old_token(make_pool):
    pool = make_pool(meta=1, nodes=1, token=OLD)
    replace(pool.dir / "token", NEW)
    assert all(admits(server, NEW) for server in addresses(pool))
    for mishap in (lambda: replace(pool.dir / "token"), (pool.dir / "token").unlink):
        mishap()
        for server in addresses(pool):
            assert [admits(server, token) for token in ("", OLD, NEW)] == [False, False, True]


def test_a_client_recovers_once_its_token_is_accepted(make_pool):
    pool = make_pool(token=OLD)
    client = pool.client(token=NEW)
    with pytest.raises(kvtarn.Rejected):
        client.put("early", b"x")
    replace(pool.dir / "token", OLD, NEW)
    assert not missing(client, save(client, "key", 20, KIB))


def test_one_server_that_refuses_does_not_fail_a_client(make_pool):
    pool, stranger = make_pool(meta=2, nodes=2, token=OLD), make_pool(meta=1, nodes=0, token=NEW)
    objects = save(pool.client(), "key", 4, KIB)
    for _ in range(12):  # Each begins at an address of its own choosing.
        with kvtarn.Client(f"{stranger.address},{pool.address}", token=OLD, timeout=30) as client:
            assert not missing(client, objects)


def test_a_node_that_refused_a_client_serves_it_later(make_pool, tmp_path):
    pool = make_pool(meta=1, nodes=0, replicas=1, token=OLD)
    replace(behind := tmp_path / "behind", OLD)
    pool.settings.pop("token")
    pool.add_node("behind", "--token-file", behind)
    objects = save(pool.client(token=OLD), "key", 4, KIB)
    replace(pool.dir / "token", OLD, NEW)
    client = pool.client(token=NEW)
    assert client.get("key-0", timeout=2) is None
    replace(behind, OLD, NEW)
    assert not missing(client, objects)


def test_a_restore_of_runs_outlasts_the_token_that_signed_its_passes(make_pool, tmp_path):
    pool = make_pool(token=OLD, meta=1, nodes=1, replicas=1, node_flag=["--max-rate=2MiB"])
    keys = kvtarn.group_keys(map(str, range(96)))
    chunks = [payload(str(number), 256 * KIB) for number in range(len(keys))]
    assert {each.value for each in pool.client(timeout=120).publish(keys, chunks)} == {"stored"}
    wide_file, narrow_file = pool.dir / "token", tmp_path / "narrow"
    replace(narrow_file, pool.token("--read=default"))
    replace(wide_file, NEW, OLD)
    wait_until(lambda: all(admits(server, NEW) for server in addresses(pool)), "the new token")
    next_narrow = pool.token("--read=default")

    buffers = [bytearray(256 * KIB) for _ in keys]
    restore = pool.client(token=None, token_file=narrow_file, timeout=120).start_restore(keys, buffers)
    wait_until(lambda: buffers[0] == chunks[0], "the first chunk")
    replace(narrow_file, next_narrow)
    replace(wide_file, NEW)
    assert restore.result().count == len(keys)
    assert buffers == chunks
