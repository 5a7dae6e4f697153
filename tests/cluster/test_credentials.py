"""A wrong, missing, replayed, altered or out-of-scope credential reads and changes nothing.

The attacks are made in the raw protocol, since the real client declines to make them. They go beside
requests that succeed, so that silence means a refusal and not a mistake in the test.
"""

import base64
import contextlib
import re
import socket
import threading
from pathlib import Path

import kvtarn
import pytest
from harness import KIB, Pool, Valve, free_address, missing, run, save, start, wait_until
from harness.wire import (
    BUSY,
    CLIENT_PROTOCOL,
    NO_REPLICA,
    OK,
    Hello,
    Line,
    NodeLine,
    Proof,
    ask,
    connect,
    field,
    frame,
    framed,
    key_field,
    namespace_id,
)

TOKEN = "the-pool-token-of-these-tests"
VICTIM = key_field("victim-0", "theirs")


@pytest.fixture(scope="module")
def locked_pool(tmp_path_factory):
    pool = Pool(tmp_path_factory.mktemp("locked") / "pool", meta=1, nodes=2, replicas=1, token=TOKEN)
    try:
        pool.up()
        yield pool
    finally:
        assert not pool.close()


@pytest.fixture(scope="module")
def victims(locked_pool):
    return save(locked_pool.client(namespace="theirs"), "victim", 4, KIB)


@pytest.fixture
def pool(locked_pool, victims):
    """Holds another tenant's objects, and must be as it was when the test ends."""
    yield locked_pool
    status = locked_pool.status()
    assert not missing(locked_pool.client(namespace="theirs"), victims)
    assert [(node["name"], node["draining"]) for node in status["nodes"]] == [
        ("store-a", False),
        ("store-b", False),
    ]
    assert status["ready"] and not status["problems"]


def altered(token: str, scope: bytes) -> str:
    prefix, _, secret = token.split(".")
    return f"{prefix}.{base64.urlsafe_b64encode(scope).decode().rstrip('=')}.{secret}"


def outcome(address: str, message: str, kind: str = "Message", **who: str) -> bytes:
    """All that the server says before it hangs up of its own accord."""
    with Line(address, kind, **who) as line:
        with contextlib.suppress(ConnectionError):
            line.send(message)
        return line.receive_rest()


def reading(fields: str) -> str:
    """A frame that opens a read of one KiB, and pulls it."""
    return f"reads {{ flow: 1 length: {KIB} {fields} }} pulls {{ flow: 1 until: {KIB} }}"


def locate(pool: Pool) -> tuple[str, int]:
    """The node and replica of the first victim."""
    (answer,) = ask(pool.address, f"lookups {{ {VICTIM} }}", token=TOKEN)["lookup_answers"]
    return answer["locations"][0]["node"], answer["locations"][0]["replica"]


def bad_credentials(pool: Pool) -> list[dict[str, str]]:
    ours = pool.token("--write=ours")
    foreign = run("token", "--token=another-pool", "--write=theirs").stdout.strip()
    secret_alone = base64.urlsafe_b64decode(ours.split(".")[2] + "==").hex()
    tokens = ["", "wrong", TOKEN[:-1], TOKEN + "x", foreign, secret_alone, ours, pool.token("--monitor")]
    tokens += [altered(ours, scope) for scope in (b"write\ntheirs", b"write\n*", b"write\nours\ntheirs", b"")]
    tokens += [pool.token("--write=their"), pool.token("--write=theirs/*")]
    return [{"token": token, "namespace": "theirs"} for token in tokens]


def test_a_bad_credential_is_not_admitted(pool, victims):
    node, replica = locate(pool)
    read = reading(f"{VICTIM} replica: {replica}")
    for who in bad_credentials(pool):
        assert outcome(pool.address, f"lookups {{ {VICTIM} }} removes {{ {VICTIM} }}", **who) == b"", who
        assert outcome(node, read, "NodeMessage", **who) == b"", who
    for token in (TOKEN, pool.token("--read=theirs"), pool.token("--read=the*")):
        with NodeLine(node, token, "theirs") as line:
            line.send(read)
            assert line.wait_for(1, lambda flow: flow.data).data == victims["victim-0"]


def test_python_raises_and_commands_exit_with_4(pool):
    for who in bad_credentials(pool):
        client = pool.client(**who)
        for call, arguments in [
            (client.get, ["victim-0"]),
            (client.lookup, [["victim-0"]]),
            (client.restore, [["victim-0"], [bytearray(KIB)]]),
            (client.put, ["new", b"x"]),
            (client.remove, ["victim-0"]),
            (client.clear, []),
        ]:
            with pytest.raises(kvtarn.Rejected):
                call(*arguments)
    for command in (["status"], ["get", "victim-0"], ["clear", "theirs"], ["drain", "store-a"]):
        run(*command, "--address", pool.address, code=4)
        run(*command, "--address", pool.address, "--token=wrong", code=4)


def test_narrow_tokens_do_what_they_say(pool, victims):
    writer = pool.client(namespace="ours/llama", token=pool.token("--write=ours/*"))
    reader = pool.client(namespace="ours/llama", token=pool.token("--read=ours/llama"))
    objects = save(writer, "key", 3, 600 * KIB)
    assert not missing(reader, objects)
    assert missing(reader, victims) == list(victims)
    assert writer.lookup(["key-0"] * kvtarn.MAX_KEYS_PER_CALL) == kvtarn.MAX_KEYS_PER_CALL
    for change in (lambda: reader.put("new", b"x"), lambda: reader.remove("key-0"), reader.clear):
        with pytest.raises(kvtarn.Rejected):
            change()
    assert writer.remove("key-0") and missing(reader, objects) == ["key-0"]
    assert writer.clear() and missing(reader, objects) == list(objects)
    run("status", "--address", pool.address, "--token", pool.token("--monitor"))


CHANGES = [
    f"removes {{ {VICTIM} }}",
    f"clears {{ name_space: {namespace_id('theirs')} cutoff: 1 }}",
    f"claims {{ {key_field('new', 'theirs')} attempt: 1 size_bytes: 1 }}",
    f"publishes {{ object {{ {VICTIM} }} }}",
    f"abandons {{ {VICTIM} }}",
]
READS = [f"lookups {{ {VICTIM} }}", f"explain {{ {VICTIM} }}", f"complaints {{ {VICTIM} }}"]
SERVERS_ONLY = [
    'node: "intruder" heartbeat { name: "intruder" incarnation: 1 address: "127.0.0.1:1" }',
    'node: "store-a"',
    f"replica_reports {{ {VICTIM} }}",
    f"evictions {{ {VICTIM} }}",
    "inventories {}",
    "notebook { version: 1 }",
    "heartbeat { notebooks { version: 1 } }",
    "release_hold {}",
    "replication {}",
    'retire { server: "meta-a" dead: true }',
    'node_order { node: "store-a" kind: DRAIN }',
    "map { version: 1000000 }",
]


@pytest.mark.parametrize("command", ["drain", "retire"])
def test_a_monitoring_token_is_told_that_it_may_not_move_a_server(pool, command):
    who = ["--address", pool.address, "--token", pool.token("--monitor")]
    assert "pool's own token" in run(command, pool.names("node")[0], *who, code=4).stderr


def test_a_url_is_not_taken_for_an_address(pool):
    with pytest.raises(ValueError, match="not a URL"):
        kvtarn.Client(f"http://{pool.address}", "ours")


@pytest.mark.parametrize(
    ("scope", "namespace", "forbidden"),
    [
        ("--read=theirs", "theirs", [*CHANGES, "status_request {}"]),
        ("--write=ours", "ours", [*CHANGES, *READS, "status_request {}"]),
        ("--write=*", "", [*CHANGES, *READS, "status_request {}"]),
        ("--monitor", "", [*CHANGES, *READS]),
    ],
)
def test_a_request_beyond_the_scope_ends_the_connection(pool, scope, namespace, forbidden):
    who = {"token": pool.token(scope), "namespace": namespace}
    assert "map" in ask(pool.address, "map_request {}", **who)
    for request in forbidden + SERVERS_ONLY:
        assert outcome(pool.address, "map_request {} " + request, **who) == b"", request
    for node in pool.servers("node"):
        for request in (
            reading(f"{VICTIM} trial: true"),
            "writes { flow: 1 trial: 1 }",
            'release_node: "store-a"',
        ):
            assert outcome(node.listen, request, "NodeMessage", **who) == b""


def test_a_reader_cannot_complain_a_replica_away(pool):
    _, replica = locate(pool)
    complaint = f"complaints {{ {VICTIM} replica: {replica} wrong_object: true }} map_request {{}}"
    assert "map" in ask(pool.address, complaint, token=pool.token("--read=theirs"), namespace="theirs")
    assert locate(pool)[1] == replica


def test_a_known_replica_id_opens_no_other_namespace(pool):
    node, replica = locate(pool)
    who = {"token": pool.token("--write=ours"), "namespace": "ours"}
    disguised = key_field("victim-0", "theirs", labelled="ours")
    for relay in ("false", "true"):
        rest = f"replica: {replica} relay: {relay}"
        forbidden, own = reading(f"{VICTIM} {rest}"), f"reads {{ flow: 2 {disguised} length: 1 }}"
        for request in (forbidden, f"{own} {forbidden}", f"{forbidden} {own}"):
            assert outcome(node, request, "NodeMessage", **who) == b""
        with NodeLine(node, **who) as line:
            line.send(reading(f"{disguised} {rest}"))
            heard = line.wait_for(1)
        assert heard.end.status in (NO_REPLICA, BUSY) and not heard.data
    assert ask(pool.address, f"lookups {{ tag: 1 {disguised} }}", **who) == {"lookup_answers": [{"tag": 1}]}
    complaint = f"complaints {{ {disguised} replica: {replica} wrong_object: true }}"
    assert "cutoffs" in ask(pool.address, f"removes {{ {disguised} }} {complaint}", **who)

    def removed():
        birth = ask(pool.address, f"removes {{ {disguised} }}", **who)["cutoffs"][0]["birth"][0]
        cutoff = f"cutoff {{ epoch: {birth['epoch']} id: {birth['id']} }}"
        with contextlib.suppress(TimeoutError):  # A leader gives up on a client that does not repeat itself.
            return "dones" in ask(pool.address, f"removes {{ {disguised} {cutoff} }}", timeout=5, **who)

    wait_until(removed, "the disguised key to be removed")


def test_a_write_needs_the_very_ticket(pool):
    who = {"token": pool.token("--write=ours"), "namespace": "ours"}
    key = key_field("ticketed", "ours")
    claim = f"claims {{ {key} attempt: 1 size_bytes: 8 }}"
    (answer,) = ask(pool.address, claim, **who)["claim_answers"]
    ticket = {"generation": 0, "data_pieces": 0} | answer["object"][0] | answer["targets"][0] | {"key": key}
    ticket["into_room"] = "into_room" in ticket
    other_node = next(node.listen for node in pool.servers("node") if node.listen != ticket["node"])

    def write(**changes: object) -> str:
        return (
            "writes {{ flow: 1 object {{ {key} generation: {generation} id: {id} size_bytes: {size_bytes} "
            "wanted_replicas: {wanted_replicas} epoch: {epoch} data_pieces: {data_pieces} group: {group} }} "
            'target {{ node: "{node}" replica: {replica} stamp: {stamp} into_room: {into_room} '
            'proof: "{proof}" }} }}'
        ).format(**ticket | changes)

    forgeries = [{"proof": ""}, {"proof": "x" * 32}, {"key": key_field("other", "ours")}, {"key": VICTIM}]
    forgeries += [{"generation": 1}, {"id": 1}, {"size_bytes": 7}, {"wanted_replicas": 3}, {"replica": 1}]
    forgeries += [{"epoch": 1 << 39}, {"data_pieces": 2}, {"group": 1}, {"stamp": 0}, {"stamp": 1}]
    forgeries += [{"into_room": not ticket["into_room"]}]
    for changes in forgeries:
        assert outcome(ticket["node"], write(**changes), "NodeMessage", **who) == b"", changes
    for named in (ticket["node"], other_node):
        assert outcome(other_node, write(node=named), "NodeMessage", **who) == b""
    for thief in (
        {**who, "token": pool.token("--read=ours")},
        {"token": pool.token("--write=x"), "namespace": "x"},
    ):
        assert outcome(ticket["node"], write(), "NodeMessage", **thief) == b""
    second = write(replica=1).replace("flow: 1", "flow: 2")
    assert outcome(ticket["node"], f"{write()} {second}", "NodeMessage", **who) == b""
    with NodeLine(ticket["node"], **who) as line:
        line.send(write())
        line.supply(1, bytes(8))
        assert line.finish(1, bytes(8)).status in (OK, BUSY)  # The claim may have lapsed by now.


@pytest.mark.parametrize("role", ["meta", "node"])
def test_a_recorded_connection_cannot_be_replayed(make_pool, role):
    """The server advertises the tap, so the login names it rightly, and only its challenge is different."""
    pool, listen = make_pool(meta=1, nodes=1, replicas=1, token=TOKEN), free_address()
    flags = [f"--address={pool.address}", "--memory=16MiB"]
    if role == "meta":
        words = Path(f"/proc/{pool['meta-a'].pid}/cmdline").read_text()
        flags = [f"{flag}={value}" for flag, value in re.findall(r"(--etcd[a-z-]*)[=\0]([^\0]+)", words)]
    with contextlib.closing(Valve(listen)) as tap, contextlib.ExitStack() as stack:
        tap.tapes = {}
        flags += [f"--listen={listen}", f"--advertise={tap.address}", f"--token={TOKEN}"]
        stack.callback(stack.enter_context(start(role, "--name=tapped", *flags)).kill)
        servers = "meta" if role == "meta" else "nodes"
        wait_until(lambda: any(s["name"] == "tapped" and s["up"] for s in pool.status()[servers]), "a login")

        replayed = 0
        for (caller, way), tape in list(tap.tapes.items()):
            if way == "received" and b"tapped" in tape:  # It was admitted, and answered.
                with Line.over(connect(listen)) as line:
                    line.send_bytes(bytes(tap.tapes[caller, "sent"])[:4096])
                    line.receive_frame()
                    verdict = Proof.FromString(line.receive_frame())
                    assert verdict == Proof(rejection="the token is wrong, or has been replaced")
                    assert line.receive_rest() == b""
                replayed += 1
        assert replayed > 0


def test_a_login_that_names_no_server_is_refused(pool):
    for server in pool.own_servers():
        with Line(server.listen, token=TOKEN, addressee={}) as line:
            assert "passed on" in line.rejection


@pytest.mark.parametrize("readdressed", [False, True], ids=["as it is", "readdressed"])
@pytest.mark.parametrize("same_port", [False, True], ids=["from another port", "from the server's port"])
def test_a_login_that_is_passed_on_is_refused(make_pool, same_port, readdressed):
    """With `same_port` the caller has dialled just what the node advertises, as before the node was back."""
    pool, listen = make_pool(meta=1, nodes=1, replicas=1, token=TOKEN), free_address()
    port = int((listen if same_port else free_address()).split(":")[1])
    flags = [f"--address={pool.address}", "--memory=16MiB", f"--token={TOKEN}", f"--listen={listen}"]
    node = start("node", "--name=target", *flags, *[f"--advertise=127.0.0.2:{port}"] * same_port)
    try:
        wait_until(lambda: "target" in pool.run("status", "--json").stdout, "the node to listen")
        with (
            socket.create_server(("127.0.0.2", port)) as squatter,
            kvtarn.Client(f"127.0.0.2:{port}", token=TOKEN) as client,
        ):
            squatter.settimeout(30)
            login = client.start_get("key", timeout=60)
            with squatter.accept()[0] as caller, connect(listen) as server:
                hello = Hello.FromString(Line.over(caller).receive_frame())
                if readdressed:
                    hello.addressee.address = hello.addressee.server_end = listen
                    hello.addressee.caller_end = "{}:{}".format(*server.getsockname())
                server.sendall(framed(hello))
                caller.sendall(server.recv(65536))
                server.sendall(caller.recv(65536))
                verdict = server.recv(65536)
            login.cancel()
    finally:
        node.kill()
        node.communicate()
    assert verdict[4] == 0x12  # A rejection, with no proof before it.
    assert (b"the token is wrong" if readdressed else b"passed on") in verdict


def test_a_server_on_every_address_holds_its_port_on_ipv6_too(make_pool):
    try:
        socket.create_server(("::", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("this machine has no IPv6")
    pool, address = make_pool(meta=1, nodes=1, replicas=1, token=TOKEN), free_address()
    port = int(address.split(":")[1])
    everywhere = [f"--listen=0.0.0.0:{port}", f"--advertise={address}"]
    with socket.create_server(("::", port), family=socket.AF_INET6):
        flags = [f"--address={pool.address}", "--memory=16MiB", f"--token={TOKEN}"]
        assert "already in use on IPv6" in run("node", *everywhere, *flags, code=3).stderr
    pool.add_node("wide", everywhere[1], listen=f"0.0.0.0:{port}")
    with pytest.raises(OSError, match="already in use"):
        socket.create_server(("::", port), family=socket.AF_INET6)


@pytest.mark.parametrize("trick", ["no challenge", "echo", "empty proof"])
def test_a_fake_server_is_found_out_and_asked_nothing(trick):
    asked, version = [], bytes([0x08, CLIENT_PROTOCOL])

    def impersonate():
        with contextlib.suppress(OSError):
            while True:
                with listener.accept()[0] as link:
                    link.recv(65536)
                    link.sendall(frame(version + (b"" if trick == "no challenge" else field(3, bytes(32)))))
                    proof = link.recv(65536)
                    link.sendall(proof if trick == "echo" else frame(b""))
                    asked.append(link.recv(65536))

    with socket.create_server(("127.0.0.1", 0)) as listener:
        threading.Thread(target=impersonate, daemon=True).start()
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        client = kvtarn.Client(address, token=TOKEN, timeout=30)
        with client, pytest.raises(kvtarn.Rejected, match="does not know the pool's token"):
            client.get("key")
        wait_until(lambda: asked, "the client to hang up")
        listener.shutdown(socket.SHUT_RDWR)
    assert not any(asked)
