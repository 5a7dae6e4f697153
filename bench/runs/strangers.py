"""Times one client's reads while a peer with no credential attacks each port of a pool with TLS and a token.

Prints a JSON object for each attack and port: the longest read, and the longest first read of a new client.
"""

import argparse
import json
import multiprocessing
import random
import tempfile
import time
from pathlib import Path

from harness import Pool, raise_file_limit, save
from harness.stranger import replay_hello, stranger
from harness.wire import frame


def key_updates(address: str) -> None:
    with stranger(address) as peer:
        peer.shake_hands()
        for _ in range(10):
            peer.update_keys(20_000)
            if not peer.flush():
                return


def tiny_records(address: str) -> None:
    with stranger(address) as peer:
        peer.shake_hands()
        for byte in frame(random.randbytes(16_000)):
            peer.write(bytes([byte]))
        peer.flush()
        peer.read()


ATTACKS = {
    "none": lambda _: time.sleep(1),
    "key-updates": key_updates,
    "tiny-records": tiny_records,
    "costly-group": lambda address: replay_hello(address, "P-521", 500),
    "handshakes": lambda address: replay_hello(address, "P-256", 500),
}


def attack_for_ever(name: str, address: str) -> None:
    while True:
        ATTACKS[name](address)


def measure(pool: Pool, attack: str, address: str, seconds: float) -> dict:
    attackers = [
        multiprocessing.get_context("spawn").Process(target=attack_for_ever, args=(attack, address))
        for _ in range(2)
    ]
    client, longest = pool.client(), {"longest_ms": 0, "longest_first_ms": 0, "failed": 0}
    client.get("key-0")

    def read(by, figure: str) -> None:
        began = time.monotonic()
        longest["failed"] += by.get("key-0") is None
        longest[figure] = max(longest[figure], round(1000 * (time.monotonic() - began), 1))

    for attacker in attackers:
        attacker.start()
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        for _ in range(50):
            read(client, "longest_ms")
        with pool.client() as newcomer:
            read(newcomer, "longest_first_ms")
    for attacker in attackers:
        attacker.kill()
        attacker.join()
    return longest


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("attacks", nargs="*", default=ATTACKS, help=f"by default all: {' '.join(ATTACKS)}")
    parser.add_argument("--seconds", type=float, default=4)
    options = parser.parse_args()
    raise_file_limit()
    with tempfile.TemporaryDirectory() as folder:
        pool = Pool(Path(folder) / "pool", meta=1, nodes=1, tls=True, token="the-token-of-this-measurement")
        try:
            pool.up()
            save(pool.client(), "key", 1, 4096)
            for attack in options.attacks:
                for server in pool.own_servers():
                    for port in ("listen", "http"):
                        figures = measure(pool, attack, getattr(server, port), options.seconds)
                        print(
                            json.dumps({"attack": attack, "port": f"{server.role} {port}", **figures}),
                            flush=True,
                        )
        finally:
            pool.close()


if __name__ == "__main__":
    main()
