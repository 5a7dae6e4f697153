"""up, restart, add, retire and down."""

import json
import os
import shutil
import signal
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from harness import KIB, is_running, missing, run, save, scrape, start, wait_until


def running(pool) -> list[str]:
    return [server.name for server in pool.servers() if server.pid and is_running(server.pid)]


def occupy(address: str) -> socket.socket:
    host, port = address.split(":")
    return socket.create_server((host, int(port)))


def test_up_returns_a_ready_pool_and_describes_it(make_pool):
    pool = make_pool(nodes=3, memory="32MiB")
    status = pool.status()
    assert (status["ready"], status["objects"], status["under_replicated"], status["problems"]) == (
        True,
        0,
        0,
        [],
    )
    assert sum(server["leads"] for server in status["meta"]) == 64
    assert [server["in_sync"] for server in status["meta"]] == [64] * 3
    assert [(node["up"], node["memory_bytes"]) for node in status["nodes"]] == [(True, 32 << 20)] * 3

    assert [server.role for server in pool.servers()] == ["etcd"] * 3 + ["meta"] * 3 + ["node"] * 3
    assert pool.address == ",".join(server.listen for server in pool.servers("meta"))
    assert running(pool) == pool.names()
    assert all((server.dir / "log").exists() for server in pool.servers())


def test_the_smallest_pool_works(make_pool):
    client = make_pool(meta=1, nodes=1).client()
    assert not missing(client, save(client, "key", 10, KIB))


def test_pools_started_at_once_share_no_port(make_pool):
    pools = [make_pool(up=False, meta=1, nodes=1, memory="1MiB") for _ in range(3)]
    with ThreadPoolExecutor() as threads:
        list(threads.map(lambda pool: pool.up(), pools))
    addresses = [server.listen for pool in pools for server in pool.servers()]
    assert len(set(addresses)) == len(addresses)


def test_down_stops_paused_processes_too(pool):
    pool.pause("etcd-a", "meta-b", "store-c")
    pool.down()
    assert not running(pool)
    pool.down()


def test_down_spares_a_stranger_that_has_inherited_a_pid(pool):
    pool.kill("store-a")
    with subprocess.Popen(["sleep", "600"]) as stranger:
        try:
            listing = json.loads((pool.dir / "pool.json").read_text())
            next(entry for entry in listing["processes"] if entry["name"] == "store-a")["pid"] = stranger.pid
            (pool.dir / "pool.json").write_text(json.dumps(listing))
            pool.down()
            assert stranger.poll() is None
        finally:
            stranger.kill()


@pytest.mark.parametrize("ending", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL, "down"])
def test_a_pool_in_the_foreground_ends_with_its_launcher(make_pool, ending):
    pool = make_pool(up=False)
    launcher = pool.start("up", "--nodes=2", "--memory=8MiB")
    assert "ready" in launcher.stdout.readline()
    pool.pause("meta-a")
    if ending == "down":
        pool.down()
    else:
        launcher.send_signal(ending)
    assert launcher.wait(60) == (-ending if ending == signal.SIGKILL else 0)
    if ending == signal.SIGKILL:
        wait_until(lambda: not running(pool), "the kernel to kill the pool")
    assert not running(pool)
    pool.down()


def test_an_interrupted_start_leaves_nothing_running(make_pool):
    pool = make_pool(up=False)
    launcher = pool.start("up", "--detach", "--memory=8MiB", "--node-flag=--address=127.0.0.1:1")
    wait_until(
        lambda: (pool.dir / "pool.json").exists() and "store-d" in running(pool), "the last node to start"
    )
    launcher.send_signal(signal.SIGINT)
    assert launcher.wait(60) == 3
    assert not running(pool)
    pool.down()


def test_a_server_that_cannot_start_is_quoted_and_nothing_is_left(make_pool):
    pool = make_pool(up=False)
    error = pool.run("up", "--detach", "--node-flag=--no-such-flag", code=3).stderr
    assert "store-" in error and "--no-such-flag" in error
    assert not running(pool)
    pool.up()  # The bad setting is not remembered.


def test_a_missing_etcd_is_explained(make_pool, tmp_path):
    error = make_pool(up=False).run("up", env={"PATH": str(tmp_path)}, code=3).stderr
    assert "etcd-server" in error


def test_a_taken_port_is_named(pool):
    pool.kill("store-a")
    with occupy(pool["store-a"].listen):
        assert pool["store-a"].listen in pool.run("restart", "store-a", code=3).stderr
    pool.restart("store-a")
    pool.wait_healthy()


@pytest.mark.parametrize("victim", ["etcd-a", "store-a"])
def test_a_new_pool_that_loses_a_port_chooses_again(make_pool, tmp_path, victim):
    """etcd-a is held after the launcher's last look at its port, and store-a before it."""
    held, go = tmp_path / "held", tmp_path / "go"
    gate = tmp_path / "etcd"
    gate.write_text(
        f'#!/bin/sh\n: >{held}\nuntil [ -e {go} ]; do sleep 0.05; done\nexec {shutil.which("etcd")} "$@"\n'
    )
    gate.chmod(0o755)
    pool = make_pool(up=False)
    launcher = pool.start("up", "--detach", "--memory=8MiB", env={"PATH": f"{tmp_path}:{os.environ['PATH']}"})
    wait_until(held.exists, "the first etcd member to be started")
    with occupy(taken := pool[victim].listen):
        go.touch()
        assert launcher.wait(240) == 0, launcher.stderr.read()
    assert pool[victim].listen != taken
    assert pool.status()["ready"]


def test_up_on_a_running_pool_starts_only_what_has_died(pool):
    client = pool.client()
    objects = save(client, "key", 50, KIB)
    before = pool.servers()
    dead = ["etcd-b", "meta-a", "store-c"]
    pool.kill(*dead)
    assert running(pool) == [name for name in pool.names() if name not in dead]
    pool.up()
    assert [new.name for old, new in zip(before, pool.servers(), strict=True) if old != new] == dead
    assert pool.status()["ready"]
    assert not missing(client, objects)


@pytest.mark.parametrize("how", ["stopped", "killed"])
def test_up_brings_back_a_whole_pool(pool, how):
    client = pool.client()
    save(client, "before", 10, KIB)
    places = [(server.name, server.listen) for server in pool.servers()]
    if how == "stopped":
        pool.down()
    else:
        pool.kill(*pool.names())
    pool.run("up", "--detach")
    assert [(server.name, server.listen) for server in pool.servers()] == places
    status = pool.status()
    assert status["ready"] and [node["memory_bytes"] for node in status["nodes"]] == [64 << 20] * 4
    assert not missing(client, save(client, "after", 100, KIB))


def test_the_token_is_on_no_command_line_and_in_no_shared_file(make_pool):
    secret = "a-secret-" + os.urandom(16).hex()
    pool = make_pool(up=False)
    launcher = pool.start("up", "--nodes=2", "--memory=8MiB", "--token", secret)
    assert "ready" in launcher.stdout.readline()
    for pid in [launcher.pid] + [server.pid for server in pool.servers()]:
        assert secret not in Path(f"/proc/{pid}/cmdline").read_text()
    assert secret not in (pool.dir / "pool.json").read_text() + str(pool.logs())
    assert (pool.dir / "token").stat().st_mode & 0o077 == 0
    assert pool.status()["ready"]
    assert "token" in pool.run("up", "--token=another-secret-of-some-length", code=2).stderr
    pool.down()


def test_servers_are_added_and_retired_while_the_pool_serves(make_pool):
    pool = make_pool(nodes=2)
    client = pool.client()
    objects = save(client, "key", 200, 16 * KIB)
    assert "meta-d" in pool.run("add", "meta").stdout
    assert "store-c" in pool.run("add", "node").stdout
    wait_until(lambda: [m["leads"] for m in pool.status()["meta"]] == [16] * 4, "the leaders to spread")
    pool.run("retire", "meta-a")
    pool.run("retire", "store-a")
    assert pool.names("meta") + pool.names("node") == ["meta-b", "meta-c", "meta-d", "store-b", "store-c"]
    assert not missing(client, objects)
    status = wait_until(lambda: (status := pool.status())["ready"] and status, "a ready pool")
    assert [server["in_sync"] for server in status["meta"]] == [64] * 3
    assert (status["objects"], status["under_replicated"]) == (200, 0)
    pool.wait_healthy()  # A node that was told to leave is not missed.


def test_a_dead_metadata_server_is_retired(pool):
    assert "not dead" in pool.run("retire", "meta-a", "--dead", code=2).stderr
    pool.kill("meta-a")
    pool.run("retire", "meta-a", "--dead")
    pool.wait_healthy()
    assert [server["name"] for server in pool.status()["meta"]] == ["meta-b", "meta-c"]


def test_a_node_that_is_called_dead_or_was_drained_is_no_longer_a_problem(make_pool):
    pool = make_pool(nodes=2)
    dead, drained = pool.add_node("dead"), pool.add_node("drained")
    elsewhere = ["--address", pool.address]  # So that the command has no pool.json to tidy instead.
    run("drain", "drained", *elsewhere)
    drained.kill()
    dead.kill()
    wait_until(
        lambda: [problem[:12] for problem in pool.status()["problems"]] == ["dead: absent"], "a problem"
    )
    assert "is retired" in run("retire", "dead", "--dead", *elsewhere).stdout
    assert not pool.status()["problems"]
    for server in pool.servers("meta"):
        series = scrape(server.http)
        assert [series[f'kvtarn_meta_nodes{{state="{state}"}}'] for state in ("up", "absent", "drained")] == [
            2,
            0,
            1,
        ]
    pool.add_node("dead")  # The name is free for a replacement.


def test_only_a_server_that_exists_and_is_silent_can_be_called_dead(make_pool):
    pool = make_pool(meta=1, nodes=2)
    everything = pool.names()
    for name, complaint in (("meta-typo", "has no"), ("etcd-a", "has no"), ("store-a", "not dead")):
        assert complaint in pool.run("retire", name, "--dead", code=2).stderr
    assert pool.names() == everything

    pool.kill("store-a")
    pool.run("retire", "store-a", "--dead")
    assert pool.names("node") == ["store-b"]


def test_up_starts_a_server_that_exits_while_it_waits(make_pool):
    """As one does whose `retire` or `restart` was interrupted."""
    pool = make_pool(meta=1, nodes=2)
    pool.kill("meta-a", "store-b")
    up = pool.start("up", "--detach")  # It waits 12 s for the rebuild.
    try:
        wait_until(lambda: is_running(pool["store-b"].pid), "`up` to have passed store-a")
        pool.kill("store-a")
        assert up.wait(timeout=120) == 0
    finally:
        up.kill()


def test_retire_does_not_believe_a_server_that_has_yet_to_join(make_pool):
    pool = make_pool(meta=4, nodes=2)
    pool.kill("meta-b", "meta-c", "meta-d")  # Some shards have no other copy, so none of these can leave.
    retire = pool.start("retire", "meta-b", "--timeout=8s")
    with pytest.raises(subprocess.TimeoutExpired):
        retire.wait(timeout=3)
    pool.kill("meta-a")
    # One that takes a name from another address joins only after 3 s.
    flags = "--name=meta-c", f"--listen={pool['meta-a'].listen}", f"--etcd={pool['etcd-a'].listen}"
    newcomer = start("meta", *flags, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    said = retire.communicate()
    newcomer.kill()
    newcomer.wait()
    assert retire.returncode != 0, said
    assert "meta-b" in pool.names("meta")
