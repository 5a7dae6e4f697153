"""Many writers of one prompt: one wins each key, and only its bytes move."""

import json
import os
import signal
import time

import pytest
from harness import MIB, pause, payload, wait_until

TAKEOVER_BOUND_S = 2
RESERVATION_BOUND_S = 5
LONGEST_COPY_LIFE_S = 15
SCHEDULING_SLACK_S = 1
CHUNKS = 16
# Each writer is a process. `kvtarn bench storm` runs 900 of them.
WRITERS = min(200, 20 * len(os.sched_getaffinity(0)))


def storm(pool, *flags: object) -> dict:
    run = pool.run("bench", "storm", "--json", "--writers", WRITERS, "--chunk-bytes=1MiB", *flags)
    return json.loads(run.stdout)


def counter(pool, name: str) -> int:
    return sum(server["counters"][name] for server in pool.status()["meta"])


def kill(pid: int) -> None:
    os.kill(pid, signal.SIGKILL)


@pytest.mark.parametrize("meta", [1, 3])
def test_one_writer_wins_each_key_and_only_its_bytes_move(make_pool, meta):
    pool = make_pool(meta=meta)
    before = pool.failovers()
    report = storm(pool)
    assert report["puts"]["stored"] <= CHUNKS and report["chunks_stored_once"] == report["puts"]["stored"]
    assert report["next_get"]["wrong"] == 0
    if pool.failovers() > before:
        # Claims die with their leader, so a winner may send its bytes twice, or never learn that it won.
        assert report["puts"]["stored"] + report["puts"]["unknown"] >= CHUNKS
        assert report["next_get"]["hits"] == WRITERS
        return
    assert report["puts"] == {"stored": CHUNKS, "exists": CHUNKS * (WRITERS - 1), "refused": 0, "unknown": 0}
    assert report["chunks_stored_once"] == CHUNKS
    assert report["bytes_received"] == CHUNKS * MIB * 1.5  # Two pieces and their parity.
    assert report["next_get"] == {"hits": WRITERS, "misses": 0, "wrong": 0, "short_lookups": 0}


@pytest.mark.parametrize("fan_out", [False, True])
def test_with_a_quarter_of_the_writers_killed_the_rest_finish_and_the_space_comes_back(make_pool, fan_out):
    # Slow nodes keep the storm going while writers are killed.
    pool = make_pool(node_flag=["--max-rate=10MB"], meta_flag=["--no-fan-out"] * (not fan_out))
    report = storm(pool, "--kill=0.25", "--kill-within=500ms")
    survivors = report["writers"]["finished"]
    assert report["writers"]["killed"] == WRITERS - survivors > WRITERS // 5
    assert report["puts"]["stored"] + report["puts"]["exists"] == CHUNKS * survivors
    assert report["next_get"]["hits"] == survivors
    assert float(report["space_back_ms"]) < RESERVATION_BOUND_S * 1000
    assert pool.status()["objects"] == CHUNKS
    # The survivors have read the prompt back, and relays keep their copies for longer.
    wait_until(
        lambda: not pool.total("reserved_bytes"), "the copies to go", LONGEST_COPY_LIFE_S + SCHEDULING_SLACK_S
    )


@pytest.mark.parametrize("fate", [kill, pause], ids=["killed", "paused"])
@pytest.mark.parametrize("step", ["claimed", "copying", "sealed", "publishing"])
def test_a_waiter_takes_over_from_a_winner_that_stops(make_pool, tmp_path, step, fate):
    size = 8 * MIB
    pool = make_pool(nodes=0, replicas=1)
    valve = pool.add_valved_node("store-a")
    versions = [payload(f"writer-{i}", size) for i in range(9)]
    (tmp_path / "object").write_bytes(versions[-1])
    waiters = [pool.client() for _ in versions[:-1]]
    for waiter in waiters:
        waiter.lookup(["key"])

    valve.hold(**{"claimed": {"sent": 0}, "copying": {"sent": size // 2}}.get(step, {"replies_after": size}))
    winner = pool.start("put", "key", tmp_path / "object", "--timeout=5m")
    valve.wait_until_holding()
    calls = [waiter.start_publish(["key"], [data]) for waiter, data in zip(waiters, versions, strict=False)]
    wait_until(lambda: counter(pool, "claims_waited") >= len(waiters), "the others to wait")
    if step == "publishing":
        with pool.paused(*pool.names("meta")):
            valve.release()
            time.sleep(0.1)  # For the publish to leave. If it has not, this repeats the step before.
            fate(winner.pid)
    else:
        fate(winner.pid)
    valve.release()

    stopped_at = time.monotonic()
    results = [call.result()[0].value for call in calls]
    took = time.monotonic() - stopped_at
    print(f"the waiters were done {took:.2f} s after the winner stopped")
    assert took < TAKEOVER_BOUND_S + SCHEDULING_SLACK_S
    stored = [i for i, result in enumerate(results) if result == "stored"]
    assert len(stored) == 1 or (step == "publishing" and not stored)
    assert results.count("exists") == len(results) - len(stored)

    winner.send_signal(signal.SIGCONT)
    assert not (winner.communicate(timeout=120)[0] == "stored\n" and stored)
    for waiter in waiters:
        assert waiter.get("key") == versions[stored[0] if stored else -1]
    wait_until(
        lambda: pool.total("reserved_bytes") == 0, "the space", RESERVATION_BOUND_S + SCHEDULING_SLACK_S
    )
