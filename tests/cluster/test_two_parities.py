"""Objects that outlive any two nodes at once."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import kvtarn
import pytest
from harness import KIB, MIB, Pool, missing, payload, run, save


def test_a_byte_still_costs_a_quarter_more_and_any_two_nodes_may_stop(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=11, memory="32MiB", parities=2)
    client = pool.client()
    objects = save(client, "chunk", 8, 2 * MIB + 1)
    assert 1.25 <= pool.total("payload_bytes_received") / sum(map(len, objects.values())) <= 1.26
    explanation = pool.run("explain", "chunk-0").stdout
    assert "any 8 of its 10 pieces" in explanation
    assert explanation.count("(parity)") == 2

    keys = [kvtarn.group_keys(["run"])[0] + bytes([n]) for n in range(8)]
    members: dict[Any, bytes] = {key: payload(key.hex(), 300 * KIB + 1) for key in keys}
    assert all(put.cached for put in client.publish(keys, list(members.values())))
    names = pool.names("node")
    with pool.paused(*names[:2]):
        assert not missing(client, objects | members)
    pool.wait_healthy()
    pool.kill(*names[2:4])
    assert not missing(client, objects | members)


@pytest.mark.parametrize(("nodes", "said"), [(3, "it wants 3"), (5, "any 2 of its 4 pieces")])
def test_a_small_pool_outlives_two_nodes(make_pool: Callable[..., Pool], nodes: int, said: str) -> None:
    pool = make_pool(meta=1, nodes=nodes, parities=2)
    client = pool.client()
    objects = save(client, "large", 4, 2 * MIB + 1) | save(client, "small", 4, KIB)
    assert said in pool.run("explain", "large-0").stdout
    assert not pool.status()["problems"]
    pool.kill("store-a", "store-b")
    assert not missing(client, objects)


def test_a_client_chooses_for_its_own_puts(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=7, replicas=2)
    for parities, said in ((None, "it wants 2"), (1, "any 4 of its 5"), (2, "any 4 of its 6")):
        save(pool.client(parities=parities), str(parities), 1, 4 * MIB)
        assert said in pool.run("explain", f"{parities}-0").stdout

    pool = make_pool(meta=1, nodes=2)
    assert pool.client(parities=2).put("key", b"x").value == "refused"
    assert "Puts that need 3 are refused" in pool.run("status").stdout


def test_the_pool_keeps_its_limit_on_data_pieces(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=1, nodes=9, memory="16MiB", parities=2, data_pieces=4)
    pool.restart("meta-a")
    pool.wait_healthy()
    save(pool.client(), "chunk", 1, 4 * MIB)
    assert "any 4 of its 6 pieces" in pool.run("explain", "chunk-0").stdout


def test_plan_counts_both_parities(tmp_path: Path) -> None:
    trace = tmp_path / "trace"
    trace.write_text(run("bench", "replay", "--dump", "--seconds=5", "--seed=1", "--scale=1").stdout)

    def hits(*flags: str) -> float:
        plan = run("plan", trace, "--nodes=12", "--memory=64MiB", "--json", *flags)
        return json.loads(plan.stdout)["hit_rate"]

    assert hits("--parities=2", "--data-pieces=2") == hits("--replicas=2") < hits("--parities=2")


def test_bad_values_are_named(tmp_path: Path) -> None:
    for parities, replicas, said in (
        (0, None, "must be 1 or 2"),
        (3, None, "must be 1 or 2"),
        (2, 2, "not both"),
    ):
        with pytest.raises(ValueError, match=said):
            kvtarn.Client("127.0.0.1:1", replicas=replicas, parities=parities)
    for flags, said in (
        (["--parities=3"], "--parities"),
        (["--parities=2", "--replicas=2"], "cannot go with --parities"),
        (["--data-pieces=5"], "at most 4 for each"),
        (["--parities=2", "--nodes=2"], "needs at least 3 --nodes"),
    ):
        assert said in run("up", "--detach", "--dir", tmp_path / "pool", *flags, code=2).stderr
