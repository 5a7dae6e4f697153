"""kvtarn roll restarts a pool a rack at a time, and stops at the first sign of trouble."""

import signal
import socket
from collections.abc import Callable

from harness import BINARY, KIB, Pool, missing, repeatedly, run, save, wait_until


def restarter(pool) -> str:
    return f'{BINARY} restart --dir {pool.dir} "$1" >/dev/null'


def batches(output: str) -> list[str]:
    return [line.removeprefix("Restarting ") for line in output.splitlines() if line.startswith("Restarting")]


def test_it_restarts_every_server_and_fails_no_restore(pool):
    client = pool.client(timeout=5)
    objects = save(client, "key", 40, 64 * KIB)
    pids = {server.pid for server in pool.own_servers()}

    def restore() -> None:
        assert not missing(client, objects)

    with repeatedly(restore):
        output = pool.run("roll", "--run", f'echo "$2 $1" && {restarter(pool)}').stdout
    assert batches(output) == [server.name for server in pool.own_servers()]
    assert "meta meta-a\n" in output and "node store-a\n" in output
    assert not pids & {server.pid for server in pool.own_servers()}


def test_it_and_the_stop_hooks_do_not_dial_every_node_for_each_restart(pool):
    bystander = pool.add_valved_node("store-z")
    pool.wait_healthy()
    bystander.tapes = {}
    hook = f'{BINARY} status --dir {pool.dir} --may-restart "$1" --wait 60s'
    command = f'{hook} && {{ [ "$1" = store-z ] || {restarter(pool)}; }}'
    output = pool.run("roll", "--nodes-only", "--run", command).stdout
    assert output.count("Yes, ") == len(batches(output)) == len(pool.names("node")) + 1
    others = len(pool.names("node"))
    # Only a status names it. The roll asks on one connection, and its own hook on three.
    tapes = dict(bystander.tapes)
    asked = [b"store-z" in tapes.get((each, "received"), b"") for each in {each for each, _ in tapes}]
    assert 1 <= asked.count(True) < 4 + others
    # The rest are of nodes that examine it, before and after their restarts.
    assert asked.count(False) <= 2 * others


def test_it_leaves_out_a_node_that_departs_before_its_turn(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=3)
    gone = pool.dir / "gone"
    roll = pool.start(
        "roll", "--nodes-only", "--timeout=60s", "--run", f"until [ -e {gone} ]; do sleep 0.1; done"
    )
    try:
        assert roll.stdout is not None and roll.stdout.readline() == "Restarting store-a\n"
        pool.run("depart", "store-b")
        pool.kill("store-b", number=signal.SIGTERM)
        wait_until(lambda: not pool.node_status("store-b")["up"], "the pool to notice")
    finally:
        gone.touch()
    output = roll.stdout.read()
    assert roll.wait() == 0 and batches(output) == ["store-c"]
    assert "Restarted 2 servers" in output and "left out: store-b" in output


def test_a_command_that_fails_stops_it(pool):
    result = pool.run("roll", "--run", '[ "$1" != meta-b ]', code=3)
    assert batches(result.stdout) == ["meta-a", "meta-b"]
    assert "the command failed for meta-b" in result.stderr


def test_a_server_that_does_not_come_back_stops_it(pool):
    victim = pool["store-b"].pid
    command = f'[ "$1" != store-b ] || kill -STOP {victim}'
    try:
        result = pool.run("roll", "--timeout=10s", "--run", command, code=3)
    finally:
        pool.resume("store-b")
    assert batches(result.stdout)[-1] == "store-b"
    assert "store-b did not come back" in result.stderr


def test_a_service_manager_asks_about_its_server_by_the_settings_file(pool, tmp_path):
    def ask(settings: str, code: int) -> str:
        (tmp_path / "server.toml").write_text(settings)
        # As the units do. The answer comes from heartbeats, so a yes may lag behind the pool's health.
        wait = ["--wait=60s"] if code == 0 else []
        result = run("status", "--may-restart-config", tmp_path / "server.toml", *wait, code=None)
        assert result.returncode == code, result.stdout + result.stderr
        return result.stdout + result.stderr

    node, meta = (
        f'name = "store-a"\naddress = "{pool.address}"',
        f'name = "meta-a"\nlisten = "{pool["meta-a"].listen}"',
    )
    pool.wait_healthy()
    assert "Yes, store-a" in ask(node, 0)
    assert "Yes, meta-a" in ask(meta, 0)
    assert socket.gethostname() in ask(f'address = "{pool.address}"', 2)
    assert "server.toml:1" in ask("name =", 2)
    pool.kill("meta-b")
    assert ask(meta, 3).startswith("No.")
