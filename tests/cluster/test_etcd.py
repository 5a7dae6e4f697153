"""The pool needs etcd only for changes, and never trusts an etcd member's disk (R12)."""

import base64
import contextlib
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import KIB, missing, run, save, scrape, start, wait_until, wire
from harness.etcd import call
from harness.holds import release_hold

KEY = base64.b64encode(b"a write that was acknowledged").decode()
POOL_KEY = base64.b64encode(b"kvtarn/pool").decode()


def has_the_write(member) -> bool:
    return "kvs" in call(member, "kv/range", key=KEY)


def members(member) -> dict[str, dict]:
    has_the_write(member)  # A linearizable read brings its membership up to date.
    return {entry["name"]: entry for entry in call(member, "cluster/member/list")["members"]}


def keep_disk(pool, name: str):
    """Copies the member's disk. Returns a function that makes it old, empty or damaged later."""
    data, copy = pool[name].dir / "data", pool[name].dir / "copy"
    with pool.paused(name):
        subprocess.run(["cp", "-a", "--sparse=always", data, copy], check=True)

    def spoil(state: str) -> None:
        if state == "damaged":
            for file in data.glob("member/*/*"):
                file.write_bytes(b"\x17" * 8192)
        elif state != "intact":
            shutil.rmtree(data)
        if state == "old":
            copy.rename(data)

    return spoil


def leave_a_write_on_one_disk(pool, state: str) -> None:
    """a and b acknowledge a write while c is down. Then both die, and b forgets."""
    spoil = keep_disk(pool, "etcd-b")
    pool.kill("etcd-c")
    call(pool["etcd-a"], "kv/put", key=KEY, value=KEY)
    pool.kill("etcd-a", "etcd-b")
    spoil(state)


@pytest.mark.parametrize("state", ["old", "empty"])
def test_without_the_safeguard_a_forgetful_member_votes_away_a_write(make_pool, state):
    pool = make_pool(meta=1, nodes=1)
    commands = {
        m.name: Path(f"/proc/{m.pid}/cmdline").read_text().split("\0")[:-1] for m in pool.servers("etcd")
    }
    leave_a_write_on_one_disk(pool, state)
    pool.kill("meta-a")
    with contextlib.ExitStack() as stack:
        for name in ("etcd-b", "etcd-c"):
            member = stack.enter_context(subprocess.Popen(commands[name], stderr=subprocess.DEVNULL))
            stack.callback(member.kill)
            wait_until((pool[name].dir / "data/member/wal").exists, f"{name} to start")
        assert not has_the_write(pool["etcd-c"])


@pytest.mark.parametrize("state", ["old", "empty", "damaged"])
def test_with_the_safeguard_the_same_write_survives(make_pool, state):
    pool = make_pool(meta=1, nodes=1)
    leave_a_write_on_one_disk(pool, state)
    for name in ("etcd-b", "etcd-c"):
        assert "kvtarn up" in pool.run("restart", name, code=3).stderr
    pool.up()
    assert all(map(has_the_write, pool.servers("etcd")))
    assert [entry.get("isLearner") for entry in members(pool["etcd-b"]).values()] == [None] * 3


@pytest.mark.parametrize("state", ["intact", "old", "empty", "damaged"])
def test_a_member_rejoins_as_a_new_one_whatever_its_disk(make_pool, state):
    pool = make_pool(meta=1, nodes=1)
    before = members(pool["etcd-c"])
    spoil = keep_disk(pool, "etcd-b")
    call(pool["etcd-a"], "kv/put", key=KEY, value=KEY)
    pool.kill("etcd-b")
    spoil(state)
    pool.restart("etcd-b")
    pool.kill("etcd-a")  # The newcomer's vote is needed now.
    assert has_the_write(pool["etcd-b"])
    assert members(pool["etcd-c"])["etcd-b"]["ID"] != before["etcd-b"]["ID"]


def test_a_member_that_the_quorum_needs_is_left_running(make_pool):
    pool = make_pool(meta=1, nodes=1)
    pool.kill("etcd-a")
    pool.run("restart", "etcd-b", code=3)
    call(pool["etcd-b"], "kv/put", key=KEY, value=KEY)


def test_the_pool_serves_without_etcd_and_recovers_with_its_objects_and_its_clears(pool):
    client, cleared = pool.client(), pool.client(namespace="cleared")
    objects, gone = save(client, "before", 100, KIB), save(cleared, "gone", 100, KIB)
    spoil = keep_disk(pool, "etcd-a")
    with pool.paused("store-a"):  # It keeps the cleared objects, and offers them to the rebuilt index.
        assert cleared.clear()
    pool.wait_healthy()
    pool.kill(*pool.names("etcd"))
    spoil("old")

    objects |= save(client, "during", 100, KIB)
    assert not missing(client, objects)
    wait_until(lambda: "etcd is out of reach" in pool.run("status").stdout, "status to say what is wrong")

    pool.up()
    assert not missing(client, objects | save(client, "after", 100, KIB))
    assert missing(cleared, gone) == list(gone)


def test_it_says_that_nothing_is_served_when_two_machines_with_etcd_and_one_with_a_server_are_down(pool):
    client = pool.client(timeout=10)
    objects = save(client, "key", 30, KIB)
    pool.kill("etcd-a", "etcd-b")
    wait_until(lambda: "Shards keep serving" in pool.run("status").stdout, "status to miss etcd")
    pool.kill("meta-a")

    wait_until(lambda: "The pool is DOWN" in pool.run("status", code=3).stdout, "status to say so")
    problems = " ".join(pool.status()["problems"])
    assert "keep serving" not in problems and "stalled" in problems
    leads = next(server["leads"] for server in pool.status()["meta"] if server["name"] == "meta-b")
    assert scrape(pool["meta-b"].http)["kvtarn_meta_stalled_shards"] == leads > 0
    with ThreadPoolExecutor(len(objects)) as threads:
        for _ in range(3):  # The first reads wait for an heir. Later ones are turned away.
            results = threads.map(lambda key: client.restore([key], [bytearray(KIB)]), objects)
            reasons = {result.stopped_by for result in results}
            assert reasons <= {"unavailable", "timeout"}
    assert "unavailable" in reasons

    pool.up()
    assert not missing(client, objects)


def test_a_leader_with_no_backup_reads_through_etcds_log_unless_it_is_the_only_server(make_pool):
    pool = make_pool(nodes=2, meta=2)
    client = pool.client()
    objects = save(client, "saved", 1, KIB)

    def cost_of_lookups() -> tuple[int, int]:
        """The entries that 50 lookups add to etcd's log, and the revisions to its database."""
        wait_until(lambda: not missing(client, objects), "a leader")
        before = call(pool["etcd-a"], "maintenance/status")
        for _ in range(50):
            assert not missing(client, objects)
        has_the_write(pool["etcd-a"])  # The member catches up.
        after = call(pool["etcd-a"], "maintenance/status")
        revisions = int(after["header"]["revision"]) - int(before["header"]["revision"])
        return int(after["raftIndex"]) - int(before["raftIndex"]), revisions

    pool.kill("meta-b")
    entries, revisions = cost_of_lookups()
    assert entries >= 50 and revisions < 10

    pool.run("retire", "meta-b", "--dead")
    entries, revisions = cost_of_lookups()
    assert entries < 25 and revisions < 10


def test_recovery_by_hand_raises_every_epoch_and_keeps_the_objects(make_pool):
    pool = make_pool(nodes=2)
    client, etcd = pool.client(), pool["etcd-a"]

    def epochs() -> list[int]:
        answer = wire.ask(pool["meta-a"].listen, "status_request {}")
        return [shard["epoch"] for shard in answer["meta_status"][0]["map"][0]["shards"]]

    objects, before = save(client, "before", 100, KIB), epochs()
    pool.kill(*pool.names("meta"))
    assert "start the metadata servers" in run("recover", "--etcd", f"http://{etcd.listen}").stdout
    for name in pool.names("meta"):
        pool.restart(name)
    release_hold(pool.address)
    assert min(epochs()) > max(before) + 1_000_000
    assert not missing(client, objects | save(client, "after", 100, KIB))

    pool.kill(*pool.names("meta"))
    call(etcd, "kv/deleterange", key="AA==", range_end="AA==")
    assert "holds no pool" in run("recover", "--etcd", f"http://{etcd.listen}", code=3).stderr


def test_recovery_refuses_a_pool_whose_servers_run(make_pool):
    pool = make_pool(nodes=2)
    client = pool.client()
    objects = save(client, "k", 20, KIB)
    refusal = run("recover", "--etcd", f"http://{pool['etcd-a'].listen}", code=3).stderr
    assert "is running" in refusal
    pool.wait_healthy()
    assert not missing(client, objects | save(client, "after", 20, KIB))


def test_a_server_that_starts_without_a_quorum_waits_for_one(make_pool):
    pool = make_pool(meta=3, nodes=2)
    objects, old = save(pool.client(), "k", 20, KIB), pool["meta-a"]
    wait_until(lambda: "kvs" in call(pool["etcd-a"], "kv/range", key=POOL_KEY), "the member to have the pool")
    pool.kill(old.name)
    with pool.paused("etcd-b", "etcd-c"):
        flags = f"--name={old.name}", f"--listen={old.listen}", f"--etcd={pool['etcd-a'].listen}"
        server = start("meta", *flags, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        with contextlib.suppress(subprocess.TimeoutExpired):
            server.wait(timeout=20)  # One whose --etcd is wrong gives up after 15 s.
    try:
        assert server.poll() is None
        wait_until(
            lambda: [meta["in_sync"] for meta in pool.status()["meta"]] == [64] * 3, "it to join", timeout=90
        )
        wait_until(lambda: not missing(pool.client(), objects), "every object")
    finally:
        server.kill()
        server.wait()


def test_recovery_from_the_one_disk_that_is_left(make_pool):
    pool = make_pool(nodes=2)
    client = pool.client()
    objects = save(client, "key", 100, KIB)
    pool.kill(*pool.names("etcd"))
    for name in ("etcd-a", "etcd-c"):
        shutil.rmtree(pool[name].dir / "data")
    pool.up()
    assert len(members(pool["etcd-a"])) == 3
    with pool.paused(*pool.names("meta")):
        contents = [
            call(member, "kv/range", key="AA==", range_end="AA==")["kvs"] for member in pool.servers("etcd")
        ]
    assert contents == [contents[0]] * 3
    assert missing(client, objects) == list(objects)
    pool.release()
    assert not missing(client, objects)


def test_with_no_etcd_disk_up_refuses_and_the_nodes_keep_what_they_hold(make_pool):
    pool = make_pool(meta=1, nodes=2, ssd="16MiB")
    client = pool.client()
    objects = save(client, "key", 10, KIB)
    pool.kill(*pool.names("etcd"), "meta-a")
    for member in pool.servers("etcd"):
        (member.dir / "data").rename(member.dir / "aside")
    assert "Nothing was erased" in pool.run("up", "--detach", code=3).stderr

    for member in pool.servers("etcd"):
        (member.dir / "aside").rename(member.dir / "data")
    pool.up()
    assert not missing(client, objects)


def test_with_no_etcd_disk_and_empty_nodes_it_is_a_new_pool(make_pool):
    pool = make_pool(nodes=2)
    outsider = pool.add_node("outsider", "--ssd=16MiB", folder=(folder := pool.dir / "outsider" / "data"))
    client = pool.client()
    objects = save(client, "key", 10, KIB)
    pool.down()
    for member in pool.servers("etcd"):
        shutil.rmtree(member.dir / "data")
    assert "new pool" in pool.run("up", "--detach").stderr
    assert missing(client, objects) == list(objects)
    assert not missing(client, save(client, "key", 10, KIB))

    # A node that `up` does not look after behaves as docs/operations.md says.
    log = pool.dir / "outsider" / "log"
    wait_until(
        lambda: "of another pool; restart this node" in log.read_text(), "the node to say why it is idle"
    )
    outsider.kill()
    outsider.wait()
    outsider = pool.add_node("outsider", "--ssd=16MiB", folder=folder)
    assert pool.node_status("outsider")["ssd_failed"] == 1
    wait_until(lambda: "belongs to another pool" in log.read_text(), "the node to say why its SSD has failed")
    outsider.kill()
    outsider.wait()
    shutil.rmtree(folder)
    pool.add_node("outsider", "--ssd=16MiB", folder=folder)


def test_a_drain_is_not_confirmed_without_etcd(make_pool):
    pool = make_pool(nodes=3)
    pool.kill(*pool.names("etcd"))
    assert "etcd did not confirm" in pool.run("drain", "store-a", code=3).stderr
    assert not pool.node_status("store-a")["draining"]
