"""The command that each server runs before it stops, and `kvtarn close`, which ends its wait."""

import contextlib
import os
import re
import signal
import subprocess
from collections.abc import Callable, Iterator

import pytest
from harness import KIB, Pool, free_address, missing, save, start, wait_until
from harness.program import BINARY, TREE


@contextlib.contextmanager
def waiting_hook(name: str, address: str) -> Iterator[subprocess.Popen[str]]:
    hook = start(
        "status", f"--address={address}", f"--may-restart={name}", "--wait=1s", "--wait-if-refused=1h"
    )
    try:
        expect_waiting(hook, 5)
        yield hook
    finally:
        hook.kill()


def expect_waiting(hook: subprocess.Popen[str], seconds: float) -> None:
    with pytest.raises(subprocess.TimeoutExpired):
        hook.wait(timeout=seconds)


def await_loss_of_etcd(pool: Pool) -> None:
    wait_until(lambda: not any(meta["etcd_reachable"] for meta in pool.status()["meta"]), "it to be noticed")


def test_the_charts_stop_hook_asks_the_gate_once(make_pool: Callable[..., Pool]) -> None:
    chart = (TREE / "deploy/helm/kvtarn/templates/_helpers.tpl").read_text()
    (hook,) = re.findall(r"preStop:\s+exec:\s+command: \[sh, -c, '(.*)'\]", chart)
    pool = make_pool(meta=3, nodes=2)
    pool.wait_healthy()
    path = f"{BINARY.parent}:{os.environ['PATH']}"
    pod = {"PATH": path, "KVTARN_NAME": "meta-a", "KVTARN_ADDRESS": pool.address}
    ran = subprocess.run(["sh", "-c", hook], env=pod, capture_output=True, text=True, timeout=200)
    assert (ran.returncode, ran.stdout) == (0, "Yes, meta-a may restart now.\n"), ran.stderr


@pytest.mark.parametrize(("ending", "code"), [("it returns", 0), ("close", 0), ("the pool ends", 3)])
def test_a_hook_waits_while_another_node_is_away(
    make_pool: Callable[..., Pool], ending: str, code: int
) -> None:
    pool = make_pool(meta=1, nodes=3)
    save(pool.client(), "key", 20, KIB)
    pool.kill("store-a", number=signal.SIGTERM)
    with waiting_hook("store-b", pool.address) as hook:
        if ending == "it returns":
            pool.restart("store-a")
        elif ending == "close":
            pool.run("close")
        else:
            pool.kill("meta-a")
        assert hook.wait(timeout=90) == code


def test_a_close_ends_a_hook_whose_addresses_are_stale(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=1)
    with waiting_hook("store-a", f"{pool.address},{free_address()},{free_address()}") as hook:
        pool.run("close")
        assert hook.wait(timeout=90) == 3


def test_two_nodes_that_have_died_do_not_wait_for_each_other(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=3)
    save(pool.client(), "key", 20, KIB)
    pool.kill("store-a", "store-b", number=signal.SIGTERM)
    pool.run("status", "--may-restart=store-b", "--wait=1s", "--wait-if-refused=1h", code=3)


def test_a_hook_ends_with_a_yes_when_etcd_returns(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=3, nodes=2)
    with pool.paused(*pool.names("etcd")):
        await_loss_of_etcd(pool)
        with waiting_hook("meta-a", pool.address) as hook:
            pool.resume(*pool.names("etcd"))
            assert hook.wait(timeout=90) == 0


@pytest.mark.parametrize("silent", [["meta-b"], ["meta-a"], ["store-a", "store-b"]], ids="+".join)
def test_without_etcd_a_hook_outlasts_a_silence_but_not_a_close(
    make_pool: Callable[..., Pool], silent: list[str]
) -> None:
    """The hook has only its own server's address, as under systemd."""
    pool = make_pool(meta=3, nodes=2)
    pool.wait_healthy()
    with pool.paused(*pool.names("etcd")):
        await_loss_of_etcd(pool)
        with waiting_hook("meta-a", pool["meta-a"].listen) as hook, pool.paused(*silent):
            expect_waiting(hook, 18)
            pool.run("close")
            assert hook.wait(timeout=90) == 0


def test_a_cancel_that_a_server_misses_is_not_confirmed(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=3, nodes=2)
    pool.run("close")
    with pool.paused("meta-a"):
        assert "meta-a" in pool.run("close", "--cancel", code=3).stderr
    wait_until(lambda: pool.run("close", "--cancel", code=None).returncode == 0, "a cancel that all hear")
    pool.kill("meta-b", "meta-c")
    pool.run("status", "--may-restart=store-a,store-b", code=3)


def test_a_closed_pool_serves_and_says_so_until_it_is_opened(make_pool: Callable[..., Pool]) -> None:
    def may_all_stop() -> bool:
        return not pool.run("status", "--may-restart=store-a,store-b,meta-a,meta-b", code=None).returncode

    pool = make_pool(meta=3, nodes=2, token="a-secret-of-this-test")
    objects = save(pool.client(), "key", 5, KIB)
    assert (
        "only the pool's own token" in pool.run("close", f"--token={pool.token('--monitor')}", code=4).stderr
    )
    assert not may_all_stop()

    pool.run("close")
    assert may_all_stop() and pool.status()["closed"] and not missing(pool.client(), objects)
    assert "The pool is closed" in pool.run("status", code=None).stdout
    assert "the pool is closed" in pool.run("roll", "--run=true", code=3).stderr
    pool.run("close", "--cancel")
    assert not may_all_stop() and not pool.status()["closed"]

    pool.run("close")
    pool.kill("meta-c")
    assert may_all_stop()
    pool.restart("meta-c")
    wait_until(lambda: not pool.status()["closed"], "the new server to open it")
    assert not may_all_stop()
    pool.wait_healthy()
    pool.kill("meta-c")
    assert not may_all_stop() and not pool.status()["closed"]
