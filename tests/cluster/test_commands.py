"""status, put, get, remove, clear, explain and drain."""

import json

from harness import KIB, MIB, free_address, missing, payload, run, save, wait_until


def test_an_object_goes_in_comes_out_and_is_removed(pool, tmp_path):
    file, data = tmp_path / "chunk", payload("key", 5 * MIB + 1)
    file.write_bytes(data)
    assert "miss" in pool.run("get", "key", code=1).stderr
    assert pool.run("put", "key", file).stdout == "stored\n"
    assert pool.run("put", "key", "-", input="other bytes").stdout == "exists\n"
    assert run("get", "key", "--address", pool.address, text=False).stdout == data
    assert run("get", "key", env={"KVTARN_ADDRESS": pool["meta-c"].listen}, text=False).stdout == data
    assert pool.client().get("key") == data
    pool.run("get", "key", "--output", tmp_path / "copy")
    assert (tmp_path / "copy").read_bytes() == data

    pool.run("remove", "key")
    assert pool.run("get", "key", code=1).stdout == ""
    wait_until(lambda: pool.total("memory_used_bytes") == 0, "the space to come back")


def test_clear_empties_one_namespace_and_no_other(pool):
    kept, cleared = pool.client(namespace="kept"), pool.client(namespace="cleared")
    objects = save(kept, "key", 100, KIB)
    save(cleared, "key", 100, KIB)
    pool.run("clear", "cleared")
    assert missing(cleared, objects) == list(objects)
    assert not missing(kept, objects)
    assert pool.run("put", "key-0", "-", "--namespace=cleared", input="new").stdout == "stored\n"
    assert cleared.get("key-0") == b"new"
    wait_until(lambda: pool.total("replicas") == 202, "the space to come back")


def test_the_counters_are_current(pool):
    client = pool.client()
    for count in range(1, 6):
        objects = save(client, f"round{count}", 1, MIB)
        assert pool.status()["objects"] == count
        assert pool.total("payload_bytes_received") == pool.total("memory_used_bytes") == 1.5 * count * MIB
        assert pool.total("reserved_bytes") == 0
        assert not missing(client, objects)
        assert pool.total("payload_bytes_sent") >= count * MIB


def test_status_says_what_is_wrong(make_pool):
    pool = make_pool(nodes=2)
    save(pool.client(), "key", 20, KIB)
    assert pool.run("status").stdout.startswith("The pool is ready: 20 objects")
    with pool.paused("store-b", "meta-b"):
        status = pool.status()
        assert not status["ready"]
        assert [s["name"] for s in status["meta"] + status["nodes"] if not s["up"]] == ["meta-b", "store-b"]
        wait_until(
            lambda: pool.status()["under_replicated"] == 20, "the absent node's replicas to count as missing"
        )
        text = pool.run("status", code=None).stdout
        assert all(
            words in text for words in ("meta-b: not answering", "store-b: absent", "20 objects short")
        )
    pool.wait_healthy()


def test_status_of_a_pool_that_is_not_there():
    address = free_address()
    assert not json.loads(run("status", "--json", "--address", address).stdout)["ready"]
    assert "No metadata server answers" in run("status", "--address", address, code=3).stdout
    assert (
        run("put", "key", "-", "--address", address, "--timeout=0.2", input="x", code=3).stdout == "refused\n"
    )
    run("get", "key", "--address", address, "--timeout=200ms", code=3)


def test_explain_names_the_nodes_or_the_reason(make_pool):
    pool = make_pool(nodes=2)
    save(pool.client(), "key", 1, 3 * KIB)
    text = pool.run("explain", "key-0").stdout
    assert all(words in text for words in ("3 KiB", "memory of store-a", "memory of store-b"))
    assert "shard" in pool.run("explain", "another", code=1).stdout
    pool.kill("store-a", "store-b")
    wait_until(lambda: pool.run("explain", "key-0", code=None).returncode == 1, "the nodes to be missed")


def test_a_drained_node_can_be_killed_without_loss(make_pool):
    pool = make_pool(nodes=3, replicas=1)
    client = pool.client()
    objects = save(client, "key", 200, 64 * KIB)
    assert "replicas to move" in pool.run("drain", "store-a").stderr
    objects |= save(client, "later", 50, 64 * KIB)
    pool.kill("store-a")
    assert not missing(client, objects)


def test_a_drain_with_nowhere_to_go_gives_up_and_loses_nothing(make_pool):
    pool = make_pool(nodes=2)
    client = pool.client()
    objects = save(client, "key", 20, KIB)
    assert "store-z" in pool.run("drain", "store-z", code=2).stderr
    assert "other servers with room" in pool.run("drain", "store-a", "--timeout=2s", code=3).stderr
    pool.run("drain", "store-a", "--cancel")
    assert not missing(client, objects)
    wait_until(lambda: client.put("after", b"x").cached, "the node to take replicas again")
