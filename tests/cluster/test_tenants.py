"""Seeing and clearing namespaces and tenants, and what one tenant's token can see of another."""

import json
import re

import kvtarn
import pytest
from harness import KIB, MIB, Pool, fetch, missing, run, save, scrape, wait_until
from harness.etcd import call
from harness.wire import Line, ask, key_field, namespace_id

TOKEN = "the-pool-token-of-these-tests"


def listed(pool: Pool, *args: str) -> dict[str, dict]:
    return {entry["name"]: entry for entry in json.loads(pool.run("namespaces", "--json", *args).stdout)}


def objects_in(pool: Pool, *args: str) -> dict[str, int]:
    return {name: entry["objects"] for name, entry in listed(pool, *args).items() if entry["objects"]}


def metric(pool: Pool, series: str) -> float:
    return sum(
        scrape(server.http, pool.settings.get("token", "")).get(series, 0) for server in pool.servers("meta")
    )


def test_namespaces_says_what_each_holds_and_how_it_misses(make_pool):
    pool = make_pool(replicas=2)
    chat, other = pool.client(namespace="chat/model"), pool.client(namespace="chat/other")
    objects = save(chat, "key", 30, 10 * KIB)
    assert chat.lookup(list(objects)) == 30 and chat.remove("key-0")
    assert other.lookup(["key-0", "key-1"]) == 0
    save(pool.client(namespace="search"), "key", 2, KIB)

    found = listed(pool)
    assert list(found) == ["chat/model", "chat/other", "search"]
    assert [found["chat/model"][name] for name in ("objects", "bytes", "stored_bytes")] == [
        29,
        290 * KIB,
        29 * 2 * 32 * KIB,  # A replica counts as whole granules.
    ]
    assert found["chat/model"]["hits"] >= 30 and not any(found["chat/model"]["misses"].values())
    assert found["chat/other"]["objects"] == 0 and found["chat/other"]["misses"]["unknown"] >= 2
    assert list(listed(pool, "chat/m*")) == ["chat/model"] and list(listed(pool, "chat")) == []
    assert re.search(r"^chat/\* +29 +290 KiB +1.8\d* MiB", pool.run("namespaces").stdout, re.M)

    assert metric(pool, 'kvtarn_meta_tenant_objects{tenant="chat"}') == 29
    assert metric(pool, 'kvtarn_meta_tenant_stored_bytes{tenant="search"}') == 2 * 2 * 32 * KIB
    assert metric(pool, 'kvtarn_meta_tenant_misses_total{tenant="chat",reason="unknown"}') >= 2
    shown = json.loads(fetch(pool["meta-a"].http, "/status.json")[1])["tenants"]
    assert [(tenant["name"], tenant["objects"]) for tenant in shown] == [("chat", 29), ("search", 2)]


def test_evictions_are_counted_for_the_tenant_that_suffers_them(make_pool):
    pool = make_pool(nodes=2, memory="8MiB", replicas=1)
    save(pool.client(namespace="victim/model"), "key", 8, MIB)
    save(pool.client(namespace="flood/model"), "key", 40, MIB)
    victim = listed(pool)["victim/model"]
    assert (victim["objects"], victim["evictions"]) == (0, 8) and 0 < victim["mean_eviction_age_s"] < 600
    assert metric(pool, 'kvtarn_meta_tenant_evictions_total{tenant="victim"}') == 8


def test_names_outlive_their_clients_and_every_metadata_server(make_pool):
    pool = make_pool(nodes=2)
    expected = {f"tenant-{number}/model": 1 for number in range(20)}
    for name in expected:  # Only one server hears of each.
        pool.run("put", "key", "-", "--namespace", name, input="bytes")
    pool.kill(leader := pool.busiest_leader(), number=15)
    pool.restart(leader)
    pool.wait_healthy()
    wait_until(lambda: objects_in(pool) == expected, "the heirs to find the names")
    pool.kill(*pool.names("meta"))
    pool.up()
    wait_until(lambda: objects_in(pool) == expected, "the rebuilt index to find the names")


def test_a_pattern_clears_a_whole_tenant_for_good_even_if_etcd_loses_its_names(make_pool):
    pool = make_pool(nodes=2, replicas=1)
    clients = {name: pool.client(namespace=name) for name in ("chat/old", "chat/new", "chat", "chatter/new")}
    objects = {name: save(client, "key", 20, KIB) for name, client in clients.items()}
    with pool.paused("store-a"):  # It keeps its share, and offers it to the rebuilt index.
        assert pool.run("clear", "chat/*").stdout == "cleared 40 objects in 2 namespaces\n"
        assert objects_in(pool) == {"chat": 20, "chatter/new": 20}
        later = save(clients["chat/new"], "later", 20, KIB)
        for client in clients.values():
            client.close()
        pool.kill(*pool.names("meta"))
    names = {"key": "a3Z0YXJuL25hbWVzLw==", "range_end": "a3Z0YXJuL25hbWVzMA=="}  # kvtarn/names/...
    assert int(call(pool["etcd-a"], "kv/deleterange", **names)["deleted"]) > 0
    pool.up()
    pool.wait_healthy()

    assert objects_in(pool) == {"chat": 20, "chat/new": 20, "chatter/new": 20}  # The nodes have the names.
    for name in ("chat/old", "chat/new"):
        assert missing(pool.client(namespace=name), objects[name]) == list(objects[name])
    assert not missing(pool.client(namespace="chat/new"), later)
    for name in ("chat", "chatter/new"):
        assert not missing(pool.client(namespace=name), objects[name])
    assert objects_in(pool) == {"chat": 20, "chat/new": 20, "chatter/new": 20}


def test_clear_says_what_it_did_and_refuses_what_it_does_not_understand(make_pool):
    pool = make_pool(meta=1, nodes=2)
    objects = save(client := pool.client(namespace="chat/model"), "key", 3, KIB)
    for typo in ("chat", "chat/", "caht/*"):
        assert "held nothing" in pool.run("clear", typo).stdout
    for pattern in ("*/model", "chat/*/*", "chat/mode?", ""):
        pool.run("clear", pattern, code=2)
    assert "not a pattern" in pool.run("get", "key-0", "--namespace=chat/*", code=2).stderr
    with pytest.raises(ValueError, match="pattern"):
        kvtarn.Client(pool.address, "chat/*")
    assert not missing(client, objects)
    assert pool.run("clear", "chat/model").stdout == "cleared 3 objects in 1 namespace\n"
    assert missing(client, objects) == list(objects)


def test_binary_keys_are_given_in_hexadecimal(make_pool):
    pool = make_pool(meta=1, nodes=2)
    key, where = bytes(range(200, 232)), "--namespace=chat/model"
    assert pool.client(namespace="chat/model").put(key, b"state").cached
    assert "It is published" in pool.run("explain", "--hex", key.hex(), where).stdout
    assert "add --hex" in pool.run("explain", key.hex(), where, code=1).stdout
    assert "holds nothing at all" in pool.run("explain", "--hex", key.hex(), code=1).stdout
    assert pool.run("get", "--hex", key.hex().upper(), where).stdout == "state"
    for bad in ("abc", "0xab", "zz"):
        assert "hexadecimal" in pool.run("remove", "--hex", bad, where, code=2).stderr
    pool.run("remove", "--hex", key.hex(), where)
    assert "It was removed" in pool.run("explain", "--hex", key.hex(), where, code=1).stdout


def test_a_name_of_any_bytes_spoils_no_metric_or_listing(make_pool):
    pool = make_pool(meta=1, nodes=2)
    name = b'\xff"\n\x1b[2J/model'.decode(errors="surrogateescape")
    pool.run("put", "key", "-", "--namespace", name, input="bytes")
    assert "\x1b" not in pool.run("namespaces").stdout and len(listed(pool)) == 1
    assert [value for series, value in scrape(pool["meta-a"].http).items() if "tenant_objects" in series] == [
        1
    ]
    assert json.loads(fetch(pool["meta-a"].http, "/status.json")[1])["tenant_count"] == 1


def test_a_tenants_token_learns_nothing_of_the_others(make_pool):
    pool = make_pool(nodes=2, token=TOKEN)
    save(pool.client(namespace="hidden/model"), "key", 7, KIB)
    save(pool.client(namespace="chatter/hidden"), "key", 7, KIB)
    save(pool.client(namespace="chat/model"), "key", 3, KIB)
    meta, node = pool["meta-a"], pool["store-a"]
    for prefix in ("hidden/*", "chatter/*", "chat/*"):
        pool.run("quota", prefix, "1GiB")

    for scope in ("--write=chat/*", "--read=chat/*", "--read=chat/model"):
        token = pool.token(scope)
        as_tenant = ["--address", pool.address, "--token", token]
        for pattern in ("*", "c*", "chat*", "chat/model"):
            assert objects_in(pool, pattern, "--token", token) == {"chat/model": 3}
        # The quota on chat/* would tell a token for chat/model what the rest of its tenant holds.
        own = ["chat/*"] if scope.endswith("*") else []
        assert [quota["prefix"] for quota in json.loads(run("quota", "--json", *as_tenant).stdout)] == own
        assert "It is published" in run("explain", "key-0", "--namespace=chat/model", *as_tenant).stdout

        # The answer is the same whether or not the other namespace exists.
        for name in ("hidden/model", "nobody/model"):
            commands = [
                ["namespaces", name],
                ["quota", name],
                ["quota", "chat/*", "1TiB"],
                ["quota", "chat/*", "--remove"],
                ["clear", name],
                ["clear", "*"],
                ["clear", "chat*"],
                ["status"],
                ["drain", "store-a"],
            ]
            commands += [[verb, "key-0", "--namespace", name] for verb in ("explain", "get", "remove")]
            assert not any(run(*command, *as_tenant, code=4).stdout for command in commands)
        for address, path in (
            (meta.http, "/"),
            (meta.http, "/status.json"),
            (meta.http, "/metrics"),
            (node.http, "/metrics"),
        ):
            status, body = fetch(address, path, token)
            assert status == 401 and "hidden/model" not in body
        assert fetch(meta.http, "/readyz")[1] == "ok\n"

        # Nor does it help to speak the protocol by hand.
        who = {"token": token, "namespace": "chat/model"}
        for server in pool.servers("meta"):
            for request in ('patterns: "*"', 'patterns: "hidden/*"', 'patterns: "chat/*" patterns: "*"', ""):
                (answer,) = ask(server.listen, f"namespaces_request {{ {request} }}", **who)[
                    "namespaces_answer"
                ]
                assert {entry["name"] for entry in answer.get("namespaces", [])} <= {"chat/model"}
                assert {entry["pattern"] for entry in answer.get("quotas", [])} <= set(own)

    # A namespace with no name would be outside every count, and every Clear of a prefix.
    writer = pool.token("--write=chat/*")
    for namespace, request in [
        ("chat/model", 'clears { pattern: "*" }'),
        ("chat/model", 'clears { pattern: "chat*" }'),
        ("chat/model", 'set_quota { pattern: "chat/*" }'),
        ("chat/model", "quota_report { sequence: 1 }"),
        ("chat/x*", f"claims {{ {key_field('key', 'chat/x*')} attempt: 1 size_bytes: 1 }}"),
        ("chat/*", f"clears {{ name_space: {namespace_id('hidden/model')} }}"),
    ]:
        with Line(meta.listen, token=writer, namespace=namespace) as line:
            line.send(request)
            assert line.admitted and line.receive_rest() == b""
    assert run("clear", "chat/*", "--address", pool.address, "--token", writer).stdout.startswith("cleared 3")
    assert objects_in(pool) == {"chatter/hidden": 7, "hidden/model": 7}

    rejected = {
        at: metric(pool, f'kvtarn_meta_rejected_credentials_total{{at="{at}"}}')
        for at in ("connection", "request", "http")
    }
    assert rejected["connection"] > 0 and (rejected["request"], rejected["http"]) == (6, 6)
    assert scrape(node.http, TOKEN)['kvtarn_node_rejected_credentials_total{at="http"}'] == 3
