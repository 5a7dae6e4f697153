"""Overloads real pools, prints one JSON object for each result, and fails if one misses its target."""

import argparse
import itertools
import json
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from harness import payload, run, save, wait_until
from ssd import report, started

MB = 1_000_000
CHUNK_BYTES = 4 * MB
PROMPT_CHUNKS = 4
names = itertools.count()


def surge(clients: int, traffic: str, distinct_prompts: int) -> dict[str, bool]:
    """Two nodes carry 1.6 Gbit/s, and are offered half of that, then three times it, then half again."""
    capacity_gbit_per_s, memory_bytes, timeout_s = 1.6, 500 * MB, 2
    with tempfile.NamedTemporaryFile("w") as trace:
        for i in range(2000):
            ids = [i % distinct_prompts * PROMPT_CHUNKS + chunk for chunk in range(PROMPT_CHUNKS)]
            print(json.dumps({"timestamp": i, "hash_ids": ids, "chunk_bytes": CHUNK_BYTES}), file=trace)
        trace.flush()
        pool = ["--loopback", "--nodes=2", f"--memory={memory_bytes}", "--node-flag=--max-rate=100MB"]
        load = [f"--load={capacity_gbit_per_s / 2}", "--surge=6", "--seconds=40", f"--timeout={timeout_s}"]
        crowd = [f"--clients={clients}", "--client-threads=1", f"--buffers={64 * MB + 1000 * MB // clients}"]
        result = json.loads(run("bench", "replay", trace.name, *pool, *load, *crowd, "--json").stdout)
    figures, resident = result["surge"], result["most_resident_bytes"]["node"]
    report(surge=traffic, clients=clients, **figures, node_resident_bytes=resident)
    # A miss takes a millisecond, so twice its wait would measure only the scheduler.
    normal_ms = max(2 * float(figures["p99_before_ms"]), 50)
    return {
        "goodput": min(figures["goodput_gbit_per_s"], figures["early_goodput_gbit_per_s"])
        > 0.8 * capacity_gbit_per_s,
        "deadlines": figures["longest_call_ms"] < 1050 * timeout_s,
        "recovery": float(figures["p99_from_2_s_after_ms"]) < normal_ms,
        "memory": resident < memory_bytes + 64 * MB,
    }


class Contest:
    """Callers that restore or publish as fast as they can, and what the nodes copy meanwhile."""

    def __init__(self, pool) -> None:
        self.pool = pool
        self.keys = list(save(pool.client(), "hot", 8 * PROMPT_CHUNKS, CHUNK_BYTES))
        self.chunks = [payload("cold", CHUNK_BYTES)] * PROMPT_CHUNKS

    def restore(self, client, stop: threading.Event) -> None:
        buffers = [bytearray(CHUNK_BYTES) for _ in self.chunks]
        while not stop.is_set():
            assert client.restore(self.keys[next(names) % 8 :: 8], buffers).stopped_by is None

    def publish(self, client, stop: threading.Event) -> None:
        while not stop.is_set():
            client.publish([f"new-{next(names)}" for _ in self.chunks], self.chunks)

    def totals(self, clients) -> list[float]:
        nodes = [node for node in self.pool.status()["nodes"] if node["up"]]
        received = sum(node["payload_bytes_received"] for node in nodes)
        restored = sum(client.counters()["bytes_restored"] for client in clients)
        written = sum(client.counters()["bytes_written"] for client in clients)
        return [time.perf_counter(), restored, written, received - written]

    def mb_per_s(self, *callers) -> dict[str, int]:
        """With four of each kind of caller."""
        stop, clients = threading.Event(), [self.pool.client() for _ in callers * 4]
        with ThreadPoolExecutor(len(clients) + 1) as threads:
            calls = [
                threads.submit(call, client, stop) for call, client in zip(callers * 4, clients, strict=True)
            ]
            time.sleep(1)
            before = self.totals(clients)
            time.sleep(4)
            seconds, *moved = (b - a for a, b in zip(before, self.totals(clients), strict=True))
            stop.set()
        for call, client in zip(calls, clients, strict=True):
            call.result()
            client.close()
        return {
            kind: round(n / seconds / MB) for kind, n in zip(("restore", "put", "repair"), moved, strict=True)
        }


def priorities_on_a_link() -> dict[str, bool]:
    """Two nodes, each capped at 100 MB/s each way, replace the replicas of a third."""
    with started(nodes=3, replicas=2, memory="4GB", node_flag=["--max-rate=100MB"]) as pool:
        contest, clients = Contest(pool), [pool.client(timeout=120) for _ in range(4)]
        with ThreadPoolExecutor(len(clients)) as threads:
            keys = [[f"old-{i}-{j}" for j in range(150)] for i in range(len(clients))]
            list(
                threads.map(
                    lambda client, mine: client.publish(mine, contest.chunks[:1] * 150), clients, keys
                )
            )
        pool.kill(pool.names("node")[0])
        both = contest.mb_per_s(contest.restore, contest.publish)
        wait_until(lambda: pool.status()["under_replicated"] > 0, "the node to count as lost")
        wait_until(lambda: sum(m["counters"].get("repairs", 0) for m in pool.status()["meta"]), "repair")
        restores, puts, alone = (
            contest.mb_per_s(contest.restore),
            contest.mb_per_s(contest.publish),
            contest.mb_per_s(),
        )
    report(
        link_mb_per_s=200,
        restores_and_puts=both,
        restores_and_repair=restores,
        puts_and_repair=puts,
        repair=alone,
    )
    return {
        "restores before Puts on a link": both["restore"] > 180,
        "restores before repair": restores["restore"] > 160 and restores["restore"] > 4 * restores["repair"],
        "Puts before repair": puts["put"] > 140 and puts["put"] > 3 * puts["repair"],
    }


def priorities_on_a_thread() -> dict[str, bool]:
    """One node with one thread, and no cap."""
    with started(nodes=1, replicas=1, memory="4GB", node_flag=["--threads=1"]) as pool:
        contest = Contest(pool)
        restores = contest.mb_per_s(contest.restore)["restore"]
        both = contest.mb_per_s(contest.restore, contest.publish)
        puts = contest.mb_per_s(contest.publish)["put"]  # Last, since it evicts what the restores read.
    report(threads=1, restores_alone=restores, puts_alone=puts, together=both)
    return {"restores before Puts on a thread": both["restore"] / restores > 2 * both["put"] / puts}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", choices=["surge", "link", "thread"])
    parser.add_argument("--clients", type=int, default=200, help="processes, in the surge")
    options = parser.parse_args()
    targets = {}
    if options.only in (None, "surge"):
        for traffic, distinct_prompts in (("restores", 16), ("publishes", 2000)):
            met = surge(options.clients, traffic, distinct_prompts)
            targets |= {f"{target} with {traffic}": ok for target, ok in met.items()}
    if options.only in (None, "link"):
        targets |= priorities_on_a_link()
    if options.only in (None, "thread"):
        targets |= priorities_on_a_thread()
    if missed := [target for target, met in targets.items() if not met]:
        sys.exit("missed: " + "; ".join(missed))


if __name__ == "__main__":
    main()
