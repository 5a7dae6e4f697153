"""Checks `kvtarn bench meta` against reality.

Real clients make the benchmark's requests of a real pool, and then its stand-ins make them of a pool of the
same shape. The metadata servers count what they are sent, and the two counts are printed side by side.
The exit code is 1 if the frames, the items in all, or any kind that is a twentieth of them differ by a tenth.
"""

import argparse
import collections
import json
import math
import random
import sys
import tempfile
import time
from pathlib import Path

import kvtarn
from harness import Pool, run, scrape

MOST_PROMPT_CHUNKS = 63
MOST_PUT_CHUNKS = 15
MEAN_PROMPT_CHUNKS = (MOST_PROMPT_CHUNKS + 1) // 2
TOLERANCE = 0.1


def received(pool: Pool) -> collections.Counter:
    counts = collections.Counter()
    for server in pool.servers("meta"):
        for series, count in scrape(server.http).items():
            if series.startswith("kvtarn_meta_received_"):
                counts[series.split('"')[1] if '"' in series else "frames"] += count
    return counts


def key_of(number: int) -> bytes:
    """Grouped as in bench/meta/ledger.cc."""
    return kvtarn.group_keys(map(str, range(number - number % MEAN_PROMPT_CHUNKS, number + 1)))[-1]


class Traffic:
    """The requests of bench/meta/stand_in_clients.cc."""

    def __init__(self, pool: Pool, args: argparse.Namespace) -> None:
        self.clients = [pool.client(local_node=name) for name in pool.names("node")]
        self.chunk = random.randbytes(args.object_bytes)
        self.buffers = [
            [bytearray(args.object_bytes) for _ in range(MOST_PROMPT_CHUNKS)] for _ in self.clients
        ]
        self.restoring = [None] * len(self.clients)
        self.publishing = []
        self.objects = self.next_key = args.objects

    def preload(self) -> None:
        """As in the benchmark's ledger, memory is left with the most read sixteenth and the least read."""
        edge = self.objects // 16
        order = [
            *range(self.objects - edge)[: edge - 1 : -1],
            *range(self.objects - edge, self.objects),
            *range(edge),
        ]
        for start in range(0, len(order), 8):
            keys = [key_of(key) for key in order[start : start + 8]]
            self.clients[0].publish(keys, [self.chunk] * len(keys))

    def restore(self) -> int:
        rank = math.floor((self.objects / MEAN_PROMPT_CHUNKS + 2) ** random.random())
        first, chunks = (rank - 1) * MEAN_PROMPT_CHUNKS, random.randint(1, MOST_PROMPT_CHUNKS)
        i = random.randrange(len(self.clients))
        if self.restoring[i]:
            self.restoring[i].result()
        keys = [key_of((first + n) % self.objects) for n in range(chunks)]
        self.clients[i].lookup(keys)
        self.restoring[i] = self.clients[i].start_restore(keys, self.buffers[i][:chunks])
        return chunks

    def publish(self) -> int:
        chunks = random.randint(1, MOST_PUT_CHUNKS)
        keys = [key_of(self.next_key + n) for n in range(chunks)]
        self.next_key += chunks
        self.publishing.append(random.choice(self.clients).start_publish(keys, [self.chunk] * chunks))
        return chunks

    def play(self, seconds: float, lookups_per_s: float, puts_per_s: float) -> tuple[float, float]:
        """Returns the two rates as they came out."""
        rates = {self.restore: lookups_per_s / MEAN_PROMPT_CHUNKS, self.publish: puts_per_s / 8}
        chunks = collections.Counter()
        due = began = time.monotonic()
        while (due := due + random.expovariate(sum(rates.values()))) < began + seconds:
            time.sleep(max(0, due - time.monotonic()))
            [call] = random.choices(list(rates), list(rates.values()))
            chunks[call] += call()
        took = time.monotonic() - began
        return chunks[self.restore] / took, chunks[self.publish] / took


def measure_real_pool(args: argparse.Namespace) -> tuple[dict, list[str]]:
    """What its servers were sent each second, and the benchmark's flags for the same requests."""
    per_node = int(args.objects * args.object_bytes * args.redundancy / args.nodes)
    # A node keeps an eighth of its memory free for demotions, and a sixty-fourth of its SSD.
    sizes = {"memory": per_node // 7 >> 20 << 20, "ssd": per_node * 8 // 9 >> 20 << 20}
    with tempfile.TemporaryDirectory() as folder:
        pool = Pool(Path(folder) / "pool", nodes=args.nodes, node_flag=["--ssd-writes-per-day=0"], **sizes)
        try:
            pool.up()
            traffic = Traffic(pool, args)
            traffic.preload()
            traffic.play(args.warmup, args.lookups, args.puts)
            before, began = received(pool), time.monotonic()
            lookups, puts = traffic.play(args.seconds, args.lookups, args.puts)
            counts, took = received(pool) - before, time.monotonic() - began
        finally:
            pool.close()
    flags = [
        f"--{name.replace('_', '-')}={getattr(args, name)}"
        for name in ("nodes", "objects", "object_bytes", "seconds", "chunk_ms")
    ]
    return {kind: count / took for kind, count in counts.items()}, [
        *flags,
        f"--node-memory-bytes={sizes['memory']}",
        f"--lookups={lookups}",
        f"--puts={puts}",
    ]


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--objects", type=int, default=4000)
    parser.add_argument("--object-bytes", type=int, default=1 << 20, help="the least that makes four pieces")
    parser.add_argument("--redundancy", type=float, default=1.25, help="bytes held for each byte, by default")
    parser.add_argument("--lookups", type=float, default=1070, help="the target's is 67 for each node")
    parser.add_argument("--puts", type=float, default=133, help="the target's is 8.3 for each node")
    parser.add_argument("--chunk-ms", type=float, default=1, help="how long an object takes to move here")
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--warmup", type=float, default=2, help="seconds of traffic before the count")
    args = parser.parse_args()

    real, flags = measure_real_pool(args)
    report = json.loads(
        run("bench", "meta", "--json", "--drive-writes-per-day=0", *flags, timeout=600).stdout
    )
    played = report["received_per_s"]
    for counts in (real, played):
        counts["items in all"] = sum(count for kind, count in counts.items() if kind != "frames")

    print("| Received a second | Real | Stand-ins | Difference |\n|---|--:|--:|--:|")
    agree = True
    for kind, count in sorted(real.items()):
        difference = played[kind] / count - 1
        print(f"| {kind} | {count:.0f} | {played[kind]:.0f} | {difference:+.0%} |")
        agree &= abs(difference) <= TOLERANCE or count < real["items in all"] / 20
    return 0 if agree else 1


if __name__ == "__main__":
    sys.exit(main())
