"""Notes how full and how whole a pool is until SIGTERM, which must come once faults and load have stopped.

Then it records whether the pool mends itself, reads back what is recent, and empties the pool.
"""

import argparse
import json
import secrets
import signal
import subprocess
import threading
import time
from collections.abc import Callable

import recorder
from traffic import LARGEST, REPLICAS, prompt, size_of

# Seconds. The documents' own bounds are in the comments; the rest is for a busy machine.
SPACE_RETURNS_S = 10  # An abandoned write's space is free within 5 s.
HEALTHY_S = 45  # A rebuilt shard takes Puts after 15 s, and repair follows.
EMPTY_S = 15  # A lease ends within 10.2 s.
READ_BACK_S = 60
STARVED_TRIES = 3


def status(binary: str, address: str) -> dict | None:
    result = subprocess.run(
        [binary, "status", "--json", "--address", address], capture_output=True, timeout=60
    )
    return json.loads(result.stdout) if result.returncode == 0 else None


class Audit:
    def __init__(self, options: argparse.Namespace) -> None:
        self._options = options
        self._client = recorder.Recorder(options.address, options.name, options.out, options.movers)

    def note_state(self) -> None:
        asked, pool = time.time(), self._status() or {"ready": False, "nodes": []}
        nodes = [node for node in pool["nodes"] if node["up"]]
        if pool["ready"] and not pool["problems"] and not pool["under_replicated"] and nodes == pool["nodes"]:
            self._client.note(whole=asked)
        # The tier that evicts for good. In front of an SSD, a node keeps an eighth of its memory free.
        tier = "ssd" if any(node["ssd_bytes"] for node in nodes) else "memory"
        if capacity := sum(node[f"{tier}_bytes"] for node in nodes):
            used = sum(node[f"{tier}_used_bytes"] for node in nodes)
            self._client.note(fill=used / capacity, all_up=nodes == pool["nodes"])

    def finish(self) -> None:
        stopped = time.time()
        self._expect("a healthy pool", HEALTHY_S, lambda pool: pool["problems"] or not pool["ready"])
        self._expect("no reserved space", SPACE_RETURNS_S, lambda pool: _held(pool, "reserved_bytes"))

        rate = self._options.prompts
        for number in range(int((stopped - READ_BACK_S) * rate), int(stopped * rate)):
            self._client.restore(*prompt(number), past_gaps=True)
        self._expect_puts()

        began = time.time()
        unconfirmed = [namespace for namespace in REPLICAS if not self._fairly(self._client.clear, namespace)]
        self._client.note(audit="clears", seconds=time.time() - began, trouble=unconfirmed)
        self._expect(
            "an empty pool", EMPTY_S, lambda pool: _held(pool, "memory_used_bytes", "ssd_used_bytes")
        )

    def _expect_puts(self) -> None:
        """Enough new keys to try every shard, once the read-back's leases have left room for them."""
        time.sleep(recorder.PATIENT_S)

        def put() -> bool:
            while size_of(key := secrets.token_hex(8)) > self._options.largest:
                pass
            return self._client.publish("usual", [key]) == ["stored"]

        began = time.time()
        stored = all(self._fairly(put) for _ in range(300))
        self._client.note(
            audit="puts", seconds=time.time() - began, trouble=not stored and "one was not stored"
        )

    def _fairly(self, call: Callable[..., bool], *arguments: object) -> bool:
        """A failure counts unless this process was kept off the processor for half of the call's time."""
        for _ in range(STARVED_TRIES):
            stalled_s = self._client.stalled_s
            if call(*arguments):
                return True
            time.sleep(0.1)  # For the last stall to be noted.
            if self._client.stalled_s - stalled_s < recorder.PATIENT_S / 2:
                break
        return False

    def _expect(self, what: str, seconds: float, trouble_in: Callable[[dict], object]) -> None:
        began = time.time()
        while True:
            asked = time.time()
            trouble = trouble_in(pool) if (pool := self._status()) else "no status"
            if not trouble or asked > began + seconds:
                break
            time.sleep(0.2)
        self._client.note(audit=what, seconds=asked - began, trouble=trouble)

    def _status(self) -> dict | None:
        return status(self._options.binary, self._options.address)


def _held(pool: dict, *counters: str) -> list[str]:
    return [
        f"{node['name']} {name}={node[name]}" if node["up"] else f"{node['name']} is down"
        for node in pool["nodes"]
        for name in counters
        if node[name] or not node["up"]
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    recorder.add_arguments(parser)
    parser.add_argument("--binary", default="kvtarn")
    parser.add_argument("--largest", type=int, default=LARGEST, help="put no object of more bytes")
    audit = Audit(parser.parse_args())
    over = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: over.set())
    while not over.wait(1):
        audit.note_state()
    audit.finish()


if __name__ == "__main__":
    main()
