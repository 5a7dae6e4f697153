"""Times ranks that restore one prefix of DeepSeek-V3's size together, behind one shaped link.

Each rank is a process that runs the vLLM connector's loader, up to the ring from which a GPU would take the
chunks. `./dev test engines eight-ranks` runs it in a network namespace of its own. It needs 20 GB of memory.
"""

import argparse
import ctypes
import statistics
import subprocess
import tempfile
import time
from pathlib import Path

import torch
from harness import Pool, payload
from harness.ranks import Ranks
from kvtarn.engines._cache import Cache, Settings
from kvtarn.engines._metrics import Tally
from kvtarn.engines._mover import Load, Loader
from kvtarn.engines._paged import BlockGroup, Chunk, Mark, Ring
from kvtarn.engines._shared_slots import SharedSlots

# 61 layers keep 576 numbers of 2 bytes for each token. A prefix of 32,768 tokens is 2.3 GB.
CHUNK_BYTES, CHUNKS = 61 * 576 * 2 * 256, 128
KEYS = [f"chunk {n}".encode() for n in range(CHUNKS)]
CPU = torch.device("cpu")
CLONE_NEWNET = 0x40000000


def cache_of(address: str) -> Cache:
    return Cache(Settings(address=address, revision="r", timeout=60, lookup_timeout=5), "bench")


class Rank:
    def __init__(self, rank: int, gather, address: str, shared: bool) -> None:
        group = BlockGroup([torch.empty((1, 1, 1, CHUNK_BYTES), dtype=torch.uint8)], [b""])
        cache = cache_of(address)
        if shared:
            slots, readers = SharedSlots.join(rank, gather, {"latent": CHUNK_BYTES})
            cache.share_reads(slots)
            group.readers = readers.get("latent", ())
        ring = Ring([group], CPU, CHUNK_BYTES, 1 << 30)
        ring._host.zero_()  # Pinned memory would be present too.
        self._loader = Loader(cache, ring, Tally(), 60)

    def restore(self, hits: list) -> tuple[str, float]:
        chunks = [Chunk(key, 0, 1, [], hits={b"": hit}) for key, hit in zip(KEYS, hits, strict=True)]
        self._loader.start(Load("prefix", chunks, Mark(CPU)))
        while not (results := self._loader.take_results()):
            time.sleep(0.001)
        return results[0].load.outcome, time.monotonic()


def go_behind_a_link(pool: Pool, gbit_s: float) -> None:
    """Moves this thread to a new network, from which the pool's loopback addresses lie across the link."""
    assert ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0
    pid = pool.servers("node")[0].pid
    script = f"""
        ip link set lo up; ip address del 127.0.0.1/8 dev lo
        ip link add eth0 mtu 9000 type veth peer name eth1 mtu 9000 netns {pid}
        ip address add 10.0.0.2/24 dev eth0; ip link set eth0 up
        echo 1 >/proc/sys/net/ipv4/conf/eth0/route_localnet; ip route add 127.0.0.0/8 via 10.0.0.1
        nsenter --target {pid} --net sh -ec '
            ip address add 10.0.0.1/24 dev eth1; ip link set eth1 up
            echo 1 >/proc/sys/net/ipv4/conf/eth1/route_localnet
            tc qdisc add dev eth1 root tbf rate {gbit_s}gbit burst 4mb latency 20ms'
    """
    subprocess.run(["sh", "-ec", script], check=True)


def measure(pool: Pool, count: int, shared: bool, repeats: int) -> tuple[list[float], float]:
    """The last rank's waits, and the link's bytes for each byte of the prefix."""

    def sent() -> int:
        return pool.total("payload_bytes_sent")

    scheduler, waits = cache_of(pool.address), []
    with Ranks(count, Rank, pool.address, shared) as ranks:
        for turn in range(repeats + 1):
            time.sleep(3)  # Or the pool would take the prefix for a hot one.
            if turn == 1:
                before = sent()
            began = time.monotonic()
            hits = scheduler.lookup(KEYS, will_load=True).hits()
            outcomes, ends = zip(*ranks.call(range(count), "restore", hits), strict=True)
            assert set(outcomes) == {"whole"}, outcomes
            waits.append(max(ends) - began)
    return waits[1:], (sent() - before) / repeats / (CHUNKS * CHUNK_BYTES)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gbit", type=float, default=25)
    parser.add_argument("--ranks", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=5)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        pool = Pool(Path(folder) / "pool", meta=1, nodes=6, memory="1GiB")
        try:
            pool.up()
            writer = cache_of(pool.address)
            for n, key in enumerate(KEYS):
                assert writer.save([key], [payload(key.decode(), CHUNK_BYTES)], KEYS[:n]).result() == [True]
            go_behind_a_link(pool, options.gbit)
            print("| The last rank's wait, ms | Median | Least | Most | Over one reader's | Link's bytes |")
            print("|---|--:|--:|--:|--:|--:|")
            alone = None
            for what, count, shared in [
                ("One reader", 1, False),
                (f"{options.ranks} ranks, each for itself", options.ranks, False),
                (f"{options.ranks} ranks, through shared memory", options.ranks, True),
            ]:
                waits, carried = measure(pool, count, shared, options.repeats)
                alone = alone or statistics.median(waits)
                figures = (f"{1000 * pick(waits):.0f} |" for pick in (statistics.median, min, max))
                print(
                    f"| {what} |",
                    *figures,
                    f"{statistics.median(waits) / alone:.2f} | {carried:.2f} |",
                    flush=True,
                )
        finally:
            pool.close()


if __name__ == "__main__":
    main()
