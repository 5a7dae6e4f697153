"""Each server's HTTP port: who may use it, that it tells the truth, and that abusing it harms nothing."""

import contextlib
import random
import socket
from collections import Counter

from harness import KIB, MIB, fetch, free_address, missing, repeatedly, run, save, scrape, start, wait_until
from harness.wire import connect

TOKEN = "the-pool's-secret"


def totals(pool) -> Counter:
    """Each series, summed over the servers that are running."""
    sums = Counter()
    for server in pool.own_servers():
        if fetch(server.http, "/healthz")[0]:
            sums.update(scrape(server.http))
    return sums


def test_only_the_probes_are_open_in_a_pool_with_a_token(make_pool):
    pool = make_pool(meta=1, nodes=2, token=TOKEN)
    monitor = pool.run("token", "--monitor").stdout.strip()
    wrong = [
        "",
        TOKEN[:-1],
        monitor[:-1],
        pool.run("token", "--write", "*").stdout.strip(),
        run("token", "--monitor", "--token", "another pool's").stdout.strip(),
    ]
    pool.client(namespace="shown-tenant/private-model").put("private-prompt", b"private-payload")

    seen = ""
    for server in pool.own_servers():
        # A node's view of the pool may be a heartbeat behind that by which `up` called it ready.
        if server.role == "node":
            wait_until(lambda server=server: fetch(server.http, "/readyz")[0] == 200, "readiness", 5)
        assert fetch(server.http, "/healthz") == fetch(server.http, "/readyz") == (200, "ok\n")
        for path in ["/metrics", "/", "/status.json"] if server.role == "meta" else ["/metrics"]:
            for token in wrong:
                status, body = fetch(server.http, path, token)
                assert status == 401 and not any(
                    word in body for word in ("store-a", "meta-a", "kvtarn_", "shown-")
                )
            assert fetch(server.http, f"{path}?token={monitor}")[0] == 401
            assert fetch(server.http, path, TOKEN, method="POST")[0] == 405
            for token in (TOKEN, monitor):
                status, body = fetch(server.http, path, token)
                assert status == 200
                seen += body
    seen += str(pool.logs())
    assert not [secret for secret in (TOKEN, monitor, "private-") if secret in seen]
    # A tenant's name is for those who may monitor, and is still kept out of the logs.
    assert "shown-tenant" in seen and "shown-tenant" not in str(pool.logs())


def test_a_token_that_leaves_the_file_stops_working(make_pool):
    pool = make_pool(meta=1, nodes=1, token=TOKEN)
    tokens, address = pool.dir / "token", pool["store-a"].http
    tokens.write_text(f"{TOKEN}\nold\n")
    assert fetch(address, "/metrics", "old")[0] == 200
    tokens.write_text(f"{TOKEN}\n")
    assert fetch(address, "/metrics", "old")[0] == 401


def test_a_server_without_its_pool_is_healthy_but_not_ready():
    for role, flags in [
        ("node", ["--address", free_address(), "--memory", "1MiB"]),
        ("meta", ["--etcd", f"http://{free_address()}"]),
    ]:
        address = free_address()
        with start(role, "--listen", "127.0.0.1:0", "--http", address, *flags) as server:
            try:
                wait_until(lambda address=address: fetch(address, "/healthz")[0] == 200, "health")
                status, reason = fetch(address, "/readyz")
                assert status == 503 and reason.startswith("not ready: ")
            finally:
                server.kill()


def test_a_restarted_metadata_server_is_ready_only_once_it_is_in_sync(make_pool):
    pool = make_pool(nodes=2)
    pool.kill("meta-b")
    with pool.paused("meta-a", "meta-c"):  # So it can join, but has nobody to copy from.
        pool.restart("meta-b")
        wait_until(lambda: "not yet in sync" in fetch(pool["meta-b"].http, "/readyz")[1], "it to join")
    wait_until(lambda: fetch(pool["meta-b"].http, "/readyz")[0] == 200, "readiness")
    metrics = scrape(pool["meta-b"].http)
    assert metrics["kvtarn_meta_in_sync_shards"] == metrics["kvtarn_meta_pool_shards"]


def test_a_taken_port_stops_start_up():
    with socket.create_server(("127.0.0.1", 0)) as holder:
        taken = f"127.0.0.1:{holder.getsockname()[1]}"
        for role in (["node", "--address", free_address()], ["meta", "--etcd", f"http://{free_address()}"]):
            result = run(*role, "--listen", "127.0.0.1:0", "--http", taken, code=None)
            assert result.returncode > 0
            assert f"--http: cannot listen on {taken}: Address already in use" in result.stderr


def test_metrics_count_what_happened(make_pool):
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="8MiB", ssd="16MiB")
    client = pool.client()
    objects = save(client, "first", 10, 100 * KIB)
    assert not missing(client, objects) and client.get("never put") is None

    # A client that is kept waiting asks again, so some counts are only lower bounds.
    counted = wait_until(
        lambda: (now := totals(pool))["kvtarn_node_read_seconds_count"] >= 10 and now, "reads"
    )
    assert counted["kvtarn_meta_objects"] == counted["kvtarn_meta_publishes_total"] == 10
    assert counted["kvtarn_node_write_seconds_count"] == counted["kvtarn_node_replicas"] == 10
    assert counted["kvtarn_node_received_bytes_total"] == 1000 * KIB
    assert counted['kvtarn_meta_lookup_hits_total{tier="memory"}'] >= 10
    assert counted['kvtarn_meta_lookup_misses_total{reason="unknown"}'] >= 1
    assert counted["kvtarn_meta_lookup_seconds_count"] >= 11
    assert counted["kvtarn_node_read_seconds_sum"] > 0
    assert counted['kvtarn_meta_lookup_hits_total{tier="ssd"}'] == counted["kvtarn_meta_evictions_total"] == 0

    objects = save(client, "second", 60, MIB)
    assert missing(client, objects)
    counted = totals(pool)
    assert counted['kvtarn_meta_lookup_hits_total{tier="ssd"}'] > 0
    assert counted['kvtarn_node_reads_total{tier="ssd"}'] > 0
    assert counted["kvtarn_node_ssd_written_bytes_total"] >= counted['kvtarn_node_used_bytes{tier="ssd"}'] > 0
    assert counted["kvtarn_meta_eviction_age_seconds_count"] == counted["kvtarn_meta_evictions_total"] > 0
    assert counted["kvtarn_meta_eviction_age_seconds_sum"] > 0


def test_failures_show_in_the_metrics_and_the_status(make_pool):
    pool = make_pool(nodes=3)
    save(pool.client(), "key", 30, KIB)
    pool.add_node("diskless", "--ssd", "8MiB", "--http", address := free_address(), folder="/proc/nowhere")
    assert scrape(address)["kvtarn_node_ssd_failed"] == 1 and totals(pool)["kvtarn_node_ssd_failed"] == 0
    assert "diskless: its SSD" in pool.run("status", code=None).stdout

    pool.kill("store-a", pool.busiest_leader())
    wait_until(lambda: totals(pool)["kvtarn_meta_failovers_total"] > 0, "a failover")
    wait_until(lambda: totals(pool)['kvtarn_meta_made_copies_total{purpose="repair"}'] > 0, "a repair")
    assert totals(pool)['kvtarn_meta_nodes{state="absent"}'] == 2  # One, as two servers hear it.
    assert "store-a: absent" in pool.run("status", code=None).stdout


def test_slow_and_garbled_callers_shut_out_neither_probes_nor_clients(make_pool):
    pool = make_pool(meta=1, nodes=2)
    client = pool.client()
    objects = save(client, "key", 10, 100 * KIB)
    rng = random.Random(1)
    garbage = [
        b"\r\n\r\n",
        b"GET\r\n\r\n",
        b"GET /%zz%00/../ HTTP/1.1\r\n\r\n",
        b"GET /" + b"a" * 9000 + b" HTTP/1.1\r\n\r\n",
        b"GET /metrics HTTP/1.1\r\n" + b"A: b\r\n" * 100_000,
        b"GET /metrics HTTP/1.1\r\nRange: bytes=" + b"0-," * 2700 + b"0-\r\n\r\n",
        b"GET /metrics HTTP/1.1\r\nRange: bytes=" + b"9" * 8000 + b"-\r\n\r\n",
        b"GET /metrics HTTP/1.1\r\nRange: bytes=99999999-5\r\n\r\n",
        b"POST /metrics HTTP/1.1\r\nContent-Length: 99999999999\r\nExpect: 100-continue\r\n\r\n",
        *(rng.randbytes(size) + b"\r\n\r\n" for size in (1, 100, 10_000, 1_000_000)),
    ]

    def garble(address: str) -> None:
        for text in garbage:
            with connect(address) as caller, contextlib.suppress(ConnectionError):
                caller.sendall(text)
                assert len(caller.makefile("rb").read()) < 100 * KIB

    for address in (pool["meta-a"].http, pool["store-a"].http):
        with contextlib.ExitStack() as held:
            # More than the server keeps: silent, stopped halfway, and never reading.
            callers = [held.enter_context(connect(address)) for _ in range(900)]
            for i, caller in enumerate(callers):
                with contextlib.suppress(ConnectionError):
                    caller.sendall(
                        [b"", b"GET /healthz HTTP/1.1\r\nHo", b"GET /metrics HTTP/1.1\r\n\r\n"][i % 3]
                    )
            late = held.enter_context(connect(address))
            with repeatedly(lambda address=address: garble(address)):
                for _ in range(10):
                    assert fetch(address, "/healthz")[0] == fetch(address, "/metrics")[0] == 200
                    assert not missing(client, objects)
            assert late.recv(1) == b""  # Nobody is kept for ever.
