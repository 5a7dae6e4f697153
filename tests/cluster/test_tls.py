"""TLS on every link, and etcd's demand for certificates."""

import contextlib
import http.client
import shutil
import socket
import ssl
import threading
import urllib.request
from pathlib import Path

import kvtarn
import pytest
from harness import KIB, MIB, Pool, Valve, missing, payload, run, save, wait_until
from harness.wire import BUSY, OK, PROTOCOL, Hello, Line, NodeLine, NodeMessage, connect, framed, key_of

TOKEN = "the-pool-token-of-these-tests"


def trusting(folder: Path, *, present: bool = False) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=folder / "ca.crt")
    if present:
        context.load_cert_chain(folder / "tls.crt", folder / "tls.key")
    return context


def fetch(
    url: str, context: ssl.SSLContext | None = None, data: bytes | None = None, **headers: str
) -> bytes:
    handlers = [urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)]
    with urllib.request.build_opener(*handlers).open(
        urllib.request.Request(url, data, headers), timeout=60
    ) as reply:
        return reply.read()


@pytest.fixture(scope="module")
def foreign_tls(tmp_path_factory) -> Path:
    """Certificates for the same address, from another authority."""
    pool = Pool(tmp_path_factory.mktemp("foreign") / "pool", meta=1, nodes=0, tls=True)
    pool.up()
    pool.close()
    return pool.dir / "tls"


def test_the_main_job_survives_deaths_and_shows_nothing_on_the_wire(make_pool):
    pool = make_pool(nodes=2, memory="256MiB", tls=True, token=TOKEN)
    tap = pool.add_valved_node("tapped")
    tap.tapes = {}
    client = pool.client()
    objects = {}
    for size in (1, 16 * KIB - 1, 16 * KIB + 1, 256 * KIB, 9 * MIB + 7):
        objects |= save(client, f"of-{size}", 6, size)
    pieces = [payload(f"piece-{i}", 1 + i * 37) for i in range(600)]
    assert client.publish(["pieces"], [pieces])[0].value == "stored"
    objects["pieces"] = b"".join(pieces)
    assert not missing(pool.client(token=pool.token("--read=default")), objects)

    pool.kill("store-a", pool.busiest_leader())
    wait_until(lambda: not missing(client, objects), "the failover")

    def repaired() -> bool:  # Until the node is missed, no object counts as short of a replica.
        status = pool.status()
        held = [node["replicas"] for node in status["nodes"] if node["up"]]
        return held == [len(objects)] * 2 and status["under_replicated"] == 0

    wait_until(repaired, "the repair")
    assert not missing(client, objects)
    wire = b"".join(list(tap.tapes.values()))
    assert len(wire) > sum(map(len, objects.values()))
    assert b"default" not in wire
    assert not any(data[:64] in wire for data in objects.values() if len(data) >= 64)


def test_stock_openssl_writes_and_reads_and_a_closed_write_is_skipped(make_pool):
    pool = make_pool(meta=1, nodes=1, tls=True)
    tls, data, key = trusting(pool.dir / "tls"), payload("any", 3 * MIB + 7), key_of("kept", "default")
    with (
        Line(pool.address, namespace="default", tls=tls) as meta,
        NodeLine(pool["store-a"].listen, tls=tls) as line,
    ):

        def ticket(name: str) -> dict:
            claim = {"key": key_of(name, "default"), "attempt": 1, "size_bytes": len(data), "replicas": 1}
            meta.put(meta.kind(claims=[claim]))
            (answer,) = meta.until("claim_answers")
            return {"object": answer.object, "target": answer.targets[0]}

        flow = line.offer(**ticket("closed"))
        pulled = line.wait_for(flow, lambda heard: heard.pulled).pulled
        line.tell(data[:pulled], closes=[flow], data=[{"flow": flow, "length": pulled}])
        assert line.write(data, **(kept := ticket("kept"))).status == OK
        assert line.read(key=key, replica=kept["target"].replica, length=len(data)) == (OK, data)


@pytest.mark.without_near_copies("its repeated reads must cross the nodes' links")
def test_a_node_changes_its_key_after_a_gibibyte(make_pool):
    pool = make_pool(meta=1, nodes=1, tls=True)
    tls, data, key = trusting(pool.dir / "tls"), payload("any", 4 * MIB), key_of("kept", "default")
    handshake, key_update, seen = 22, 24, []
    tls._msg_callback = lambda _, way, __, content, kind, ___: seen.append((way, content, kind))
    assert pool.client().put("kept", data).cached
    with (
        Line(pool.address, namespace="default", tls=tls) as meta,
        NodeLine(pool["store-a"].listen, tls=tls) as line,
    ):
        meta.put(meta.kind(lookups=[{"tag": 1, "key": key}]))
        (answer,) = meta.until("lookup_answers")
        for _ in range(260):
            assert line.read(key=key, replica=answer.locations[0].replica, length=len(data)) == (OK, data)
    assert seen.count(("read", handshake, key_update)) == 1
    client = pool.client()
    assert all(client.get("kept") == data for _ in range(1100))


def test_a_refused_write_leaves_the_connection_in_step(make_pool):
    pool = make_pool(meta=1, nodes=1, memory="8MiB", tls=True)
    with NodeLine(pool["store-a"].listen, tls=trusting(pool.dir / "tls")) as line:
        for size in (1, 16 * KIB + 1, 3 * MIB + 7):
            # It names no replica.
            assert line.write(payload("refused", size), object={"size_bytes": size}, target={}).status == BUSY
        line.send("status_request {}")
        assert line.receive()["node_status"][0]["name"] == "store-a"
    client = pool.client()
    assert not missing(client, save(client, "later", 2, MIB))

    # A real client, offering five times what fits. Any object may be evicted, and none may be wrong.
    keys = [f"key-{i}" for i in range(40)]
    client.publish(keys, [payload(key, MIB) for key in keys], timeout=3)
    assert all(client.get(key) in (None, payload(key, MIB)) for key in keys)
    wait_until(lambda: client.put("last", payload("last", MIB)).cached, "a Put after the refusals")


@pytest.mark.parametrize("change", ["none", "header", "text", "tag", "repeat", "swap"])
def test_a_record_that_was_tampered_with_ends_the_connection(make_pool, change):
    pool = make_pool(meta=1, nodes=1, memory="8MiB", tls=True)
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    session = trusting(pool.dir / "tls").wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")

    def sealed(message) -> bytearray:
        session.write(framed(message))
        return bytearray(outgoing.read())

    def awaited(step):
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                return step()
            connection.sendall(outgoing.read())
            incoming.write(more) if (more := connection.recv(64 * KIB)) else incoming.write_eof()

    with connect(pool["store-a"].listen) as connection:
        awaited(session.do_handshake)
        assert session.cipher()[0] == "TLS_AES_128_GCM_SHA256"
        connection.sendall(sealed(Hello(version=PROTOCOL)))
        awaited(session.read)
        first, second, third = (sealed(NodeMessage(ping=number)) for number in (1, 2, 3))
        connection.sendall(first)
        assert awaited(session.read) == framed(NodeMessage(pong=1))

        if at := {"header": 2, "text": 10, "tag": -1}.get(change):
            second[at] ^= 1
        connection.sendall({"repeat": first, "swap": third}.get(change, second))
        answer = b""
        with contextlib.suppress(ssl.SSLError, ConnectionError):
            answer = awaited(session.read)
        assert answer == (framed(NodeMessage(pong=2)) if change == "none" else b"")


def test_a_mismatch_is_named(make_pool, foreign_tls, tmp_path):
    secure, plain = make_pool(meta=1, nodes=1, tls=True), make_pool(meta=1, nodes=0)
    with pytest.raises(kvtarn.Rejected, match="uses TLS"):
        secure.client(tls_dir=None).get("key")
    with pytest.raises(kvtarn.Rejected, match="does not use TLS"):
        plain.client(tls_dir=foreign_tls).get("key")
    with pytest.raises(kvtarn.Rejected, match="certificate is not trusted"):
        secure.client(tls_dir=foreign_tls).get("key")
    with pytest.raises(ValueError, match=r"ca\.crt"):
        secure.client(tls_dir=tmp_path)
    assert "--tls" in plain.run("up", "--detach", "--tls", code=2).stderr

    shutil.copy(secure.dir / "tls/ca.crt", tmp_path)  # All that a caller needs, and too little for a server.
    run("status", "--address", secure.address.replace("127.0.0.1", "localhost"), "--tls-dir", tmp_path)
    node = ["node", "--address", secure.address, "--listen=127.0.0.1:0", "--tls-dir", tmp_path]
    assert "tls.crt" in run(*node, code=2).stderr
    shutil.copy(secure.dir / "tls/tls.crt", tmp_path)
    shutil.copy(foreign_tls / "tls.key", tmp_path)
    assert "tls.key" in run(*node, code=2).stderr


@contextlib.contextmanager
def interceptor(host: str, target: str, folder: Path):
    """Holds the pool's own certificate, and passes on what it has decrypted. Yields its address."""
    serving = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    serving.load_cert_chain(folder / "tls.crt", folder / "tls.key")

    def relay():
        while True:
            try:
                link = listener.accept()[0]
            except OSError:
                return
            with (
                contextlib.suppress(OSError),
                serving.wrap_socket(link, server_side=True) as caller,
                trusting(folder).wrap_socket(connect(target), server_hostname="127.0.0.1") as server,
            ):
                while data := caller.recv(65536):
                    server.sendall(data)
                    caller.sendall(server.recv(65536))

    with socket.create_server((host, 0)) as listener:
        threading.Thread(target=relay, daemon=True).start()
        yield f"{host}:{listener.getsockname()[1]}"
        listener.shutdown(socket.SHUT_RDWR)


def test_a_certificate_is_good_for_its_host_only_and_cannot_relay_a_proof(make_pool):
    pool = make_pool(meta=1, nodes=0, tls=True, token=TOKEN)
    options = {"token": TOKEN, "tls_dir": pool.dir / "tls", "timeout": 30}
    for host, complaint in [("127.0.0.2", "IP address mismatch"), ("127.0.0.1", "the token is wrong")]:
        with (
            interceptor(host, pool.address, pool.dir / "tls") as address,
            kvtarn.Client(address, **options) as client,
            pytest.raises(kvtarn.Rejected, match=complaint),
        ):
            client.get("key")
    with contextlib.closing(Valve(pool.address)) as relay, kvtarn.Client(relay.address, **options) as client:
        assert client.get("key") is None


def test_http_uses_tls_and_nothing_older_than_1_3(make_pool):
    pool = make_pool(meta=1, nodes=1, tls=True, token=TOKEN)
    context, old = trusting(pool.dir / "tls"), trusting(pool.dir / "tls")
    old.maximum_version = ssl.TLSVersion.TLSv1_2
    for server in pool.own_servers():
        assert b"kvtarn_" in fetch(f"https://{server.http}/metrics", context, Authorization=f"Bearer {TOKEN}")
        with pytest.raises(OSError):
            fetch(f"http://{server.http}/healthz")
        for address in (server.listen, server.http):
            with connect(address) as link, pytest.raises(ssl.SSLError, match="PROTOCOL_VERSION"):
                old.wrap_socket(link, server_hostname="127.0.0.1")


def test_certificates_are_replaced_without_a_restart(make_pool, foreign_tls):
    pool = make_pool(meta=1, nodes=2, tls=True)
    client, folder = pool.client(), pool.dir / "tls"
    objects = save(client, "key", 4, KIB)
    (folder / "ca.crt").write_text((folder / "ca.crt").read_text() + (foreign_tls / "ca.crt").read_text())
    shutil.copy(foreign_tls / "tls.crt", folder)
    assert not missing(pool.client(), objects)  # Half a change is ignored.
    shutil.copy(foreign_tls / "tls.key", folder)
    assert not missing(pool.client(tls_dir=foreign_tls), objects)
    assert not missing(client, objects)


def test_etcd_is_closed_in_a_pool_with_a_token_and_still_recovers(make_pool, foreign_tls):
    pool = make_pool(meta=1, nodes=2, token=TOKEN)
    objects = save(pool.client(), "key", 4, KIB)
    folder, query = pool.dir / "tls", b'{"key": "AA=="}'
    stranger = trusting(folder)
    stranger.load_cert_chain(foreign_tls / "tls.crt", foreign_tls / "tls.key")
    for member in pool.servers("etcd"):
        url = f"https://{member.listen}/v3/kv/range"
        assert b"header" in fetch(url, trusting(folder, present=True), query)
        for attempt, context in [
            (url, trusting(folder)),
            (url, stranger),
            (url.replace("https", "http"), None),
            (f"http://{member.http}/v3/kv/range", None),
        ]:
            with pytest.raises((OSError, http.client.HTTPException)):
                fetch(attempt, context, query)

    pool.kill("etcd-a")
    pool.restart("etcd-a")
    pool.kill("etcd-b", "etcd-c")
    pool.up()
    assert not missing(pool.client(), objects)
