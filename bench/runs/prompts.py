"""Grows 100 prompts to 256 chunks in 16 turns, behind one system prompt, and counts those that stay whole.

One death shows little, since it matters which nodes die. So nodes are first drawn at random many times, and
paused until they are absent; a prompt is whole if a lookup finds all of it. The last draw is killed, and then
every prompt is restored and compared. Prints one JSON object.
"""

import argparse
import itertools
import json
import random
import re
import statistics
import tempfile
from pathlib import Path

from harness import KIB, MIB, Pool, payload, wait_until

PROMPTS, TURNS = 100, 16


def measure(pool: Pool, args) -> dict:
    client = pool.client()
    system = [f"system/{n}" for n in range(args.system_chunks)]
    prompts = [
        system + [f"{name}/{n}" for n in range(args.system_chunks, args.chunks)] for name in range(PROMPTS)
    ]
    chunks = [payload(str(depth), args.chunk_bytes) for depth in range(args.chunks)]
    for turn, prompt in itertools.product(range(1, TURNS + 1), prompts):
        end = turn * args.chunks // TURNS
        cached = client.lookup(prompt[:end])
        prefix = () if args.no_prefix else prompt[:cached]
        assert all(
            put.cached for put in client.publish(prompt[cached:end], chunks[cached:end], prefix=prefix)
        )
    held = [node["memory_used_bytes"] for node in pool.status()["nodes"]]

    def await_absence(names: list[str]) -> None:
        def absent() -> bool:
            problems = "".join(line for line in pool.status()["problems"] if "absent" in line)
            unnamed = re.search(r" and (\d+) more", problems)
            named = set(re.findall(r"[\w-]+", problems)) & set(names)
            return len(named) + (int(unnamed[1]) if unnamed else 0) == len(names)

        wait_until(absent, "the nodes to be absent")

    def count_whole() -> int:
        return sum(client.lookup(prompt) == args.chunks for prompt in prompts)

    dice, whole = random.Random(args.seed), []
    for _ in range(args.draws):
        wait_until(lambda: count_whole() == PROMPTS, "every prompt to be whole")
        with pool.paused(*(names := dice.sample(pool.names("node"), args.deaths))):
            await_absence(names)
            whole.append(count_whole())

    wait_until(lambda: count_whole() == PROMPTS, "every prompt to be whole")
    pool.kill(*(names := dice.sample(pool.names("node"), args.deaths)))
    await_absence(names)
    buffers, restored = [bytearray(args.chunk_bytes) for _ in chunks], 0
    for prompt in prompts:
        count = client.restore(prompt, buffers).count
        assert buffers[:count] == chunks[:count], "wrong bytes"
        restored += count == args.chunks
    return vars(args) | {
        "bytes_held_per_byte": round(sum(held) / (len(set().union(*prompts)) * args.chunk_bytes), 3),
        "fullest_node_over_mean": round(max(held) / statistics.mean(held), 2),
        "whole_mean": statistics.mean(whole),
        "whole_median": statistics.median(whole),
        "whole": sorted(whole),
        "restored_after_kill": restored,
    }


def main() -> None:
    parser = argparse.ArgumentParser(prog="./dev measure prompts", description=__doc__)
    parser.add_argument("--chunk-bytes", type=int, default=MIB, help="the default needs 64 GB of memory")
    parser.add_argument("--replicas", type=int, default=0)
    parser.add_argument("--parities", type=int, default=1)
    parser.add_argument("--data-pieces", type=int, default=0)
    parser.add_argument("--nodes", type=int, default=32)
    parser.add_argument("--chunks", type=int, default=256, help="of each prompt")
    parser.add_argument("--system-chunks", type=int, default=4, help="of those, how many all prompts share")
    parser.add_argument("--least-piece", type=int, default=256 * KIB, help="lower it with --chunk-bytes")
    parser.add_argument("--deaths", type=int, default=2)
    parser.add_argument("--draws", type=int, default=20)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--no-prefix", action="store_true", help="publish without naming the earlier keys")
    args = parser.parse_args()
    # Room enough that nothing is evicted, though groups fill an empty pool unevenly.
    memory = max(64 * MIB, 2 * PROMPTS * args.chunks * args.chunk_bytes // args.nodes)
    with tempfile.TemporaryDirectory() as folder:
        shape = {"replicas": args.replicas, "parities": args.parities, "data_pieces": args.data_pieces}
        flags = [f"--least-piece={args.least_piece}"]
        pool = Pool(Path(folder), meta=1, nodes=args.nodes, memory=memory, meta_flag=flags, **shape)
        pool.up()
        try:
            print(json.dumps(measure(pool, args)))
        finally:
            pool.close()


if __name__ == "__main__":
    main()
