"""Measures the SSD tier on real pools, and prints one JSON object for each result."""

import argparse
import contextlib
import csv
import ctypes
import itertools
import json
import mmap
import os
import re
import statistics
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import KIB, MIB, Pool, payload, run, wait_until
from kvtarn import Client

TOKEN = "the-pool-token-of-these-runs"
DISK_QUEUES = ((4, 4 * MIB), (16, 2 * MIB), (32, 512 * KIB))  # Depth and size. The best of them counts.
LONGEST_NOTICE_S = 2  # A prefetch is only a hint, so it may never be complete.


@contextlib.contextmanager
def started(**settings):
    with tempfile.TemporaryDirectory(prefix="kvtarn-ssd-") as folder:
        pool = Pool(Path(folder), **settings)
        try:
            pool.up()
            yield pool
        finally:
            problems = pool.close()
        assert not problems, problems


def report(**result) -> None:
    print(json.dumps(result | {"load_average": round(os.getloadavg()[0], 1)}), flush=True)


def disk_gb_per_s(file: Path, size: int, threads: int, block: int) -> float:
    """Direct reads of the file's first bytes into huge pages, without which a disk seems half as fast."""
    memory = mmap.mmap(-1, threads * block + 2 * MIB, flags=mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS)
    memory.madvise(mmap.MADV_HUGEPAGE)
    memory.write(bytes(len(memory)))
    aligned = memoryview(memory)[-ctypes.addressof(ctypes.c_char.from_buffer(memory)) % (2 * MIB) :]

    def read(first: int) -> None:
        for offset in range(first * block, size, threads * block):
            os.preadv(fd, [aligned[first * block :][:block]], offset)

    fd = os.open(file, os.O_RDONLY | os.O_DIRECT)
    began = time.perf_counter()
    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(read, range(threads)))
    os.close(fd)
    return size / (time.perf_counter() - began) / 1e9


def cpu_seconds(pids: list[int]) -> float:
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)  # As clock_getcpuclockid names them.


def rate(args: argparse.Namespace) -> None:
    """one client's restores from SSD: their rate against the disk's own, and their CPU for each GB"""
    for chunk_kib in args.chunk_kib:
        sizes = {"memory": 256 * MIB // args.nodes, "ssd": 6144 * MIB // args.nodes}
        redundancy = {"replicas": 1} if args.nodes == 1 else {}
        with started(meta=1, nodes=args.nodes, token=TOKEN, **sizes, **redundancy) as pool:
            token = pool.token("--write=default") if args.narrow else TOKEN
            rounds = list(restore_rounds(pool, token, chunk_kib * KIB))
        medians = {name: round(statistics.median(each[name] for each in rounds), 2) for name in rounds[0]}
        least = round(min(each["share"] for each in rounds), 2)
        report(what="rate", chunk_kib=chunk_kib, **medians, least_share=least)


def restore_rounds(pool: Pool, token: str, chunk: int) -> Iterator[dict[str, float]]:
    """Restores six prompts of 512 MiB, each only once, so that none is promoted."""
    client, count = pool.client(threads=0, token=token), 512 * MIB // chunk
    chunks = [payload(os.urandom(8).hex(), chunk) for _ in range(count)]
    keys = [[f"{prompt}-{i}" for i in range(count)] for prompt in range(7)]
    for prompt in keys:  # The last one only pushes the others out of memory.
        assert {result.value for result in client.publish(prompt, chunks, timeout=120)} == {"stored"}
    buffers = [bytearray(chunk) for _ in chunks]
    nodes = [node.pid for node in pool.servers("node")]
    everyone = [os.getpid(), *(server.pid for server in pool.own_servers())]
    for prompt in keys[:-1]:
        for buffer in buffers:
            buffer[:] = bytes(chunk)
        before = time.perf_counter(), cpu_seconds(nodes), cpu_seconds(everyone)
        result = client.restore(prompt, buffers)
        after = time.perf_counter(), cpu_seconds(nodes), cpu_seconds(everyone)
        assert result.count == count and buffers == chunks, result
        wall, node_cpu, cpu = ((b - a) * 1e9 / (count * chunk) for a, b in zip(before, after, strict=True))
        segment = pool["store-a"].dir / "segment-0000"
        size = min(512 * MIB, 2048 // len(nodes) // 4 * 4 * MIB)
        disk = max(disk_gb_per_s(segment, size, *shape) for shape in DISK_QUEUES)
        rates = {"gb_per_s": 1 / wall, "disk_gb_per_s": disk, "share": 1 / wall / disk}
        yield rates | {"cpu_s_per_gb": cpu, "node_cpu_s_per_gb": node_cpu}
    assert pool.total("memory_reads") == 0


def prefetch(_: argparse.Namespace) -> None:
    """restores of 256 MiB in a pool whose memory is full: from memory, from SSD, and after each hint"""
    with started(meta=1, nodes=5, memory="256MiB", ssd="2GiB") as pool:
        client = pool.client(threads=0)
        chunks = [payload(os.urandom(8).hex(), 4 * MIB) for _ in range(64)]
        ways = ["memory", "ssd", "prefetched", "read_ahead"] * 5
        prompts = [[f"{prompt}-{i}" for i in range(len(chunks))] for prompt in range(len(ways) + 4)]
        for keys in prompts:  # The last four only push the others out of memory.
            assert all(result.cached for result in client.publish(keys, chunks))
        for way, keys in zip(ways, prompts, strict=False):
            report(what="prefetch", way=way, **restore_after_hint(client, way, keys, chunks))


def restore_after_hint(client: Client, way: str, keys: list[str], chunks: list[bytes]) -> dict[str, float]:
    buffers = [bytearray(b"x") * len(chunk) for chunk in chunks]
    if way == "memory":
        keys = [f"fresh-{key}" for key in keys]
        client.publish(keys, chunks)
    time.sleep(1)  # For the demotions to end.
    hinted = time.perf_counter()
    if way == "prefetched":
        client.prefetch(keys)
        while client.probe(keys).in_memory < len(keys) and time.perf_counter() < hinted + LONGEST_NOTICE_S:
            time.sleep(0.02)
    else:
        client.start_lookup(keys, read_ahead=way == "read_ahead").result()
        time.sleep(0.03)  # An engine restores in its next step.
    in_memory = client.probe(keys).in_memory
    began = time.perf_counter()
    result = client.restore(keys, buffers)
    ended = time.perf_counter()
    assert result.count == len(keys) and buffers == chunks, result
    times = {"notice_ms": round(1e3 * (began - hinted)), "wait_ms": round(1e3 * (ended - began), 1)}
    return times | {"chunks_in_memory": in_memory}


def capped(_) -> None:
    """lone restores from SSD in a small fleet, where the link or else the disks are the lower limit"""
    link_gbit_per_s, prompt_bytes, prompts = 2.5, 256 * MIB, 6
    for disk_bytes_per_s, chunk in itertools.product((20e6, 1000e6), (MIB, 4 * MIB)):
        count = prompt_bytes // chunk
        # Each is published and later restored once. The last only pushes the others out of memory.
        order = [*range(prompts + 1), *range(prompts)]
        with tempfile.TemporaryDirectory() as folder, open(f"{folder}/trace", "w") as trace:
            for i, prompt in enumerate(order):
                ids = list(range(prompt * count, (prompt + 1) * count))
                request = {"timestamp": i, "hash_ids": ids, "chunk_bytes": chunk, "client": 0}
                print(json.dumps(request), file=trace, flush=True)
            fleet = ["--scale=1", f"--link={link_gbit_per_s}", "--memory=24MB", "--ssd=400MB", "--replicas=1"]
            load = ["--load=0.75", f"--disk-rate={disk_bytes_per_s:.0f}", "--requests", f"{folder}/table"]
            run("bench", "replay", trace.name, *fleet, *load, timeout=600)
            table = csv.DictReader(Path(folder, "table").read_text().splitlines())
            rows = [row for row in table if int(row["restored"]) > 0]
        disks_ms = [1e3 * int(row["restored_bytes"]) / (8 * disk_bytes_per_s) for row in rows]
        shares = [
            round(max(disk_ms, float(row["link_limit_ms"])) / float(row["wait_ms"]), 2)
            for row, disk_ms in zip(rows, disks_ms, strict=True)
        ]
        report(what="capped", disk_bytes_per_s=disk_bytes_per_s, chunk_bytes=chunk, shares_of_lower=shares)


def share(_) -> None:
    """how many times a chunk on SSD is read from the disk when many clients ask for it at once"""
    readers, chunks = 32, 6
    for size in (4 * MIB, 40 * 10**6):
        with started(meta=1, nodes=1, replicas=1, memory=8 * size, ssd=24 * size) as pool:
            clients, data = [pool.client() for _ in range(readers)], payload("shared", size)
            for i in range(chunks + 10):
                assert clients[0].put(str(i), data).value == "stored"
            buffers, times = [bytearray(size) for _ in clients], []
            for i in range(chunks):
                before = bytes_read(pool["store-a"].pid)
                calls = [
                    each.start_restore([str(i)], [into]) for each, into in zip(clients, buffers, strict=True)
                ]
                assert all(call.result().count == 1 for call in calls) and buffers == [data] * readers
                times.append(round((bytes_read(pool["store-a"].pid) - before) / size, 1))
            report(what="share", chunk_bytes=size, readers=readers, times_read=times)


def bytes_read(pid: int) -> int:
    return int(re.search(r"^read_bytes: (\d+)", Path(f"/proc/{pid}/io").read_text(), re.MULTILINE)[1])


def restart(_) -> None:
    """how soon a killed node with 100,000 objects on SSD serves them again"""
    with started(nodes=1, replicas=1, memory="16MiB", ssd="2GiB") as pool:
        client, data = pool.client(), payload("restart", 16 * KIB)
        for batch in range(102):
            results = client.publish([f"{batch}-{i}" for i in range(1000)], [data] * 1000)
            assert all(result.value == "stored" for result in results)
        sample = [f"{batch}-{i}" for batch in range(100) for i in range(0, 1000, 100)]  # From every shard.
        buffers = [bytearray(len(data)) for _ in sample]
        for _ in range(2):  # Leaders that hear no node at all are slow to forget one.
            pool.run("add", "node")
        for away_s in (0, 0, 20, 20):  # After 20 s the leaders have forgotten it.
            pool.kill("store-a")
            time.sleep(away_s)
            assert away_s == 0 or pool.status()["objects"] == 0
            began = time.perf_counter()
            pool.restart("store-a")
            wait_until(lambda: client.restore(sample, buffers).count == len(sample), "the node to serve")
            seconds = round(time.perf_counter() - began, 2)
            report(what="restart", away_s=away_s, serving_after_s=seconds, objects=pool.status()["objects"])


def replay(args, *, replicas: int = 2, memory: int, node_flag: tuple[str, ...] = ()) -> dict:
    with started(
        replicas=replicas, memory=memory, ssd=4 * args.memory_mib * MIB, node_flag=list(node_flag)
    ) as pool:
        flags = ["--replicas", replicas, "--clients", 4, "--client-threads", 2, "--json"]
        began = time.monotonic()
        result = json.loads(pool.run("bench", "replay", *args.traffic, *flags, timeout=3600).stdout)
        seconds = min(time.monotonic() - began, result["setup"]["seconds"])
        return {
            name: result[name] for name in ("hit_rate", "hit_rate_largest_tenth", "wrong_chunks", "wait_ms")
        } | {
            "traffic": result["setup"]["traffic"],
            "refused_puts": result["puts"]["refused"],
            "ssd_bytes_written": (written := pool.total("ssd_bytes_written")),
            "drive_writes_per_day": round(written / pool.total("ssd_bytes") / seconds * 86400),
        }


def hits(args) -> dict:
    """the hit rate with a fifth of the pool in memory, and no write budget"""
    report(what="hits", **(result := replay(args, memory=args.memory_mib * MIB)))
    return result


def admission(args) -> None:
    """the same with a share of the writes that it would like, under each policy; and with one copy on SSD"""
    wanted = hits(args)["drive_writes_per_day"]

    def play(case) -> None:
        share, policy, replicas = case
        flags = (f"--ssd-writes-per-day={share * wanted}", f"--ssd-admission={policy}")
        # One replica in half the memory holds what two would that kept a single copy on SSD.
        memory = args.memory_mib * MIB * replicas // 2
        result = replay(args, replicas=replicas, memory=memory, node_flag=flags)
        report(what="admission", budget_share=share, policy=policy, ssd_copies=replicas, **result)

    variants = (("first-come", 2), ("likeliest", 2), ("likeliest", 1))
    with ThreadPoolExecutor(len(variants)) as threads:
        list(threads.map(play, [(share, *variant) for share in (0.1, 0.25, 0.5) for variant in variants]))


def main() -> None:
    parser = argparse.ArgumentParser(prog="./dev measure ssd", description=__doc__)
    commands = parser.add_subparsers(required=True)
    for measure in (rate, prefetch, capped, share, restart, hits, admission):
        command = commands.add_parser(measure.__name__, help=measure.__doc__)
        command.set_defaults(measure=measure)
        if measure is rate:
            command.add_argument("--chunk-kib", type=int, nargs="+", default=[224, 4096, 32768])
            command.add_argument("--nodes", type=int, default=1, help="which share the disk of $TMPDIR")
            command.add_argument("--narrow", action="store_true", help="read with a narrow token")
        if measure in (hits, admission):
            command.add_argument(
                "memory_mib", type=int, help="of each of 4 nodes, which get 4 times as much SSD"
            )
            command.add_argument(
                "traffic", nargs=argparse.REMAINDER, help="arguments for kvtarn bench replay"
            )
    args = parser.parse_args()
    args.measure(args)


if __name__ == "__main__":
    main()
