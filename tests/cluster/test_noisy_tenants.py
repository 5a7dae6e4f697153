"""What one tenant's token can do to the other tenants, at its worst."""

import base64
import itertools
import json
import ssl
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from harness import KIB, MIB, Pool, missing, run, save, wait_until
from harness.wire import Line, field, frame, key_of, namespace_id

TOKEN = "the-pool-token-of-these-tests"


def record_version(pool: Pool) -> int:
    """How many swaps etcd has taken."""
    tls = ssl.create_default_context(cafile=pool.dir / "tls/ca.crt")
    tls.load_cert_chain(pool.dir / "tls/tls.crt", pool.dir / "tls/tls.key")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
    )
    query = json.dumps({"key": base64.b64encode(b"kvtarn/pool").decode()}).encode()
    with opener.open(f"https://{pool.servers('etcd')[0].listen}/v3/kv/range", query, timeout=60) as answer:
        return int(json.load(answer)["kvs"][0]["version"])  # etcd's own count of the writes to that key.


def first_request_of_clear(namespace: str) -> bytes:
    return frame(field(10, b"\x08\x01\x11" + namespace_id(namespace).to_bytes(8, "little")))


def test_a_tenant_that_clears_ever_more_namespaces_leaves_room_for_the_others(make_pool):
    pool = make_pool(meta=1, nodes=2, token=TOKEN)
    token = pool.token("--write=chat/*")

    def begin_clear(number: int) -> bytes:
        with Line(pool.address, token=token, namespace=f"chat/{number}") as line:
            line.send_bytes(first_request_of_clear(f"chat/{number}"))
            return line.receive_frame()

    with ThreadPoolExecutor(14) as threads:
        answers = list(threads.map(begin_clear, range(700)))
    assert 100 < sum(b"cleared too many" not in answer for answer in answers) < 600
    assert not pool.client(namespace="chat/one-more", token=token).clear()
    assert pool.client(namespace="chat/0", token=token).clear()

    other = pool.client(namespace="search/model", token=pool.token("--write=search/*"))
    objects = save(other, "key", 3, KIB)
    assert other.clear() and missing(other, objects) == list(objects)

    as_tenant = ["--address", pool.address, "--token", token]
    assert "clearing a whole tenant" in run("clear", "chat/one-more", *as_tenant, code=3).stderr
    run("clear", "chat/*", *as_tenant)
    run("clear", "chat/one-more", *as_tenant)


def test_a_tenant_that_clears_without_pause_is_paced_and_holds_nobody_up(make_pool):
    pool = make_pool(meta=1, nodes=2, token=TOKEN)
    noisy = pool.client(namespace="chat/model", token=pool.token("--write=chat/*"), timeout=1)
    other = pool.client(namespace="search/model", token=pool.token("--write=search/*"))
    began, version = time.monotonic(), record_version(pool)

    def flood() -> None:
        while time.monotonic() < began + 4:
            noisy.clear()

    with ThreadPoolExecutor(300) as threads:
        floods = [threads.submit(flood) for _ in range(300)]
        wait_until(lambda: record_version(pool) > version + 20, "the flood to begin")
        assert other.clear()
        for each in floods:
            each.result()
    swaps = record_version(pool) - version
    assert swaps <= 52 + 10 * (time.monotonic() - began)  # A burst, and then ten a second.


def test_a_reader_that_names_every_node_as_its_own_evicts_little(make_pool):
    pool = make_pool(meta=1, nodes=8, memory="32MiB", replicas=1, token=TOKEN, node_flag=["--max-rate=64MiB"])
    victim = pool.client(namespace="search/model")
    objects = save(victim, "old", 215, MIB)
    bait = save(pool.client(namespace="chat/model"), "bait", 24, MIB)
    lost_before = len(missing(victim, objects))

    nodes = pool.names("node")
    with Line(pool.address, token=pool.token("--read=chat/*"), namespace="chat/model") as line:
        for key, node in itertools.product(bait, nodes):
            line.join_crowd(key_of(key, "chat/model"), node)
    assert pool.status()["meta"][0]["counters"]["fan_out_copies"] > 8, "the attack never began"
    # One copy fits in a thirty-second of each node.
    assert len(missing(victim, objects)) - lost_before <= 8
