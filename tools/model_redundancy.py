"""A model of the hit rate and the link traffic of each way to outlive a node. See journal/pieces.md.

It plays the standard run of `kvtarn bench replay` on nodes that place, demote, promote and evict as the real
ones do, with no queues and no failures. Two of its schemes were never built:

  late-pieces  two whole copies in memory, cut into pieces when they go to SSD
  across       whole chunks, and one parity chunk for every six that one publish brings. To be generous, a
               stripe is taken to stay protected, at no cost, when some of its chunks are evicted.
"""

import argparse
import collections
import heapq
import itertools
import json
import math
import random
import statistics
import subprocess
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

LINK, LOAD, PUBLISH_DELAY = 1.25e9, 0.5, 0.2
MEMORY, SSD = 0, 1
# The sizes of an object's replicas, as shares of its own; and how many nodes make a placement group.
PIECES = [0.25] * 5
SCHEMES = {
    "one": ([1], 5),
    "two": ([1, 1], 6),
    "pieces": (PIECES, 8),
    "late-pieces": ([1, 1], 8),
    "across": ([1], 8),
}
STRIPE = 6  # As many as eight nodes allow, with the parity and a node to repair onto.


@dataclass(eq=False)
class Object:
    id: int
    size: int
    group: int
    replicas: list = field(default_factory=list)
    looked_up: float = -math.inf
    demoted: bool = False
    followers: int = 0


@dataclass(eq=False)
class Replica:
    object: Object
    node: "Node"
    size: float
    depth: int
    tier: int = MEMORY
    merit: int = 0
    last_used: float = 0
    was_read: bool = False
    has_spare: bool = False  # On SSD, since it was promoted under a tight budget.
    version: int = -1  # Of its live entry in its node's heaps.


class Node:
    def __init__(self, memory: float, ssd: float, budget: float):
        self.capacity, self.used = [memory * 7 / 8, ssd * 63 / 64], [0, 0]
        self.heaps = [[[] for _merit in range(4)] for _tier in range(2)]
        self.bucket, self.budget, self.tokens, self.tokens_at = ssd / 16, budget, ssd / 16, 0
        self.due, self.reported_age = 0, math.inf

    def level(self, now: float) -> float:
        self.tokens = min(self.bucket, self.tokens + (now - self.tokens_at) * self.budget)
        self.tokens_at = now
        return self.tokens / self.bucket if self.budget else 1

    def coldest(self, tier: int, now: float) -> Replica | None:
        for heap in self.heaps[tier]:
            while heap and heap[0][1] != heap[0][2].version:
                heapq.heappop(heap)
        heads = [heap[0] for heap in self.heaps[tier] if heap]
        return max(heads, key=lambda head: (now - head[0]) / (8 + head[2].merit))[2] if heads else None

    def age(self, tier: int, now: float) -> float:
        replica = self.coldest(tier, now)
        return (now - replica.last_used) * 8 / (8 + replica.merit) if replica else 0


class Pool:
    def __init__(self, scheme: str, args):
        self.scheme, self.args, (self.shares, self.width) = scheme, args, SCHEMES[scheme]
        self.nodes = [Node(args.memory, args.ssd, args.write_rate) for _ in range(args.nodes)]
        self.index, self.dice, self.versions = {}, random.Random(1), itertools.count()
        self.heard_at, self.published, self.sent, self.fills = -1, 0, 0, []

    def use(self, replica: Replica, when: float, now: float) -> None:
        step = min(replica.node.age(replica.tier, now) / 1024, 0.01)
        replica.last_used, replica.version = when, next(self.versions)
        entry = (when - step * min(replica.depth, 256), replica.version, replica)
        heapq.heappush(replica.node.heaps[replica.tier][replica.merit], entry)

    def release(self, replica: Replica) -> None:
        replica.version = -1
        replica.node.used[replica.tier] -= replica.size
        replica.node.used[SSD] -= replica.size * replica.has_spare

    def hold(self, replica: Replica, tier: int, when: float, now: float) -> None:
        replica.tier = tier
        replica.node.used[tier] += replica.size
        if tier == SSD and not replica.has_spare:
            replica.node.tokens -= replica.size
        replica.has_spare &= tier == MEMORY
        self.use(replica, when, now)

    def place(self, group: int, sizes: list[float], now: float) -> list[Node]:
        if now - self.heard_at > 0.25:
            self.heard_at = now
            self.fills.append(sum(sum(node.used) for node in self.nodes))
            for node in self.nodes:
                full = node.used[SSD] > self.args.ssd * 7 / 8
                node.reported_age = node.age(SSD, now) if full else math.inf
        ranked = random.Random(group).sample(self.nodes, min(len(self.nodes), 32))
        ages = [node.reported_age for node in ranked]
        members = [node for node in ranked if node.reported_age >= 2 / 3 * statistics.median_low(ages)]
        members = (members if len(members) >= len(sizes) else ranked)[: 8 if len(ranked) <= 8 else self.width]
        mean = statistics.fmean([age for age in ages if age < math.inf] or [0])
        weights = [min(2, max(0.5, node.reported_age / mean)) if mean else 2 for node in members]
        latest, longest = max(node.due for node in members), sizes[0] / min(weights)
        for node in members:
            if node.due < latest - 3 * longest:
                node.due = latest - (2 + self.dice.random()) * longest
        chosen = sorted(zip(members, weights, strict=True), key=lambda turn: turn[0].due)[: len(sizes)]
        for (node, weight), size in zip(chosen, sizes, strict=True):
            node.due += size / weight * (0.9 + 0.2 * self.dice.random())
        return self.dice.sample([node for node, _ in chosen], len(chosen))

    def spread(self, chunk: Object, shares: list, depth: int, tier: int, when: float, now: float) -> None:
        sizes = [share * chunk.size for share in shares]
        nodes = self.place(chunk.group, sizes, now)
        chunk.replicas = [Replica(chunk, *each, depth) for each in zip(nodes, sizes, strict=True)]
        for replica in chunk.replicas:
            self.hold(replica, tier, when, now)
        for node in nodes:
            self.make_room(node, now, tiers=range(tier, 2))

    def admits(self, replica: Replica, now: float) -> bool:
        own = level = replica.node.level(now)
        if self.args.shared_budget:
            level = statistics.fmean(node.level(now) for node in self.nodes)
        likely = replica.was_read or level >= 0.9 or math.log2(replica.depth + 1) < 8 * (level - 0.3) / 0.6
        return replica.has_spare or (likely and own > 0) or (replica.object.demoted and own > -1)

    def make_room(self, node: Node, now: float, tiers=(MEMORY, SSD)) -> None:
        for tier in tiers:
            while node.used[tier] > node.capacity[tier]:
                replica = node.coldest(tier, now)
                chunk = replica.object
                if (now - chunk.looked_up) * 17 / 16 + 0.002 < now - replica.last_used:
                    if chunk.looked_up > replica.last_used + 0.1:
                        replica.was_read, replica.merit = True, min(3, replica.merit + 1)
                    self.use(replica, chunk.looked_up, now)
                elif tier == SSD or not self.admits(replica, now):
                    for each in self.index.pop(chunk.id).replicas:
                        self.release(each)
                elif self.scheme == "late-pieces" and not chunk.demoted:
                    for each in chunk.replicas:
                        self.release(each)
                    chunk.demoted = True
                    self.sent += 0.75 * chunk.size  # The two holders keep a piece each.
                    self.spread(chunk, PIECES, replica.depth, SSD, replica.last_used, now)
                else:
                    self.release(replica)
                    chunk.demoted, replica.was_read = True, False
                    self.hold(replica, SSD, replica.last_used, now)

    def put(self, now: float, key: int, size: int, depth: int, group: int, begins_stripe: bool) -> None:
        if key in self.index:
            self.index[key].looked_up = now
            return
        shares = [1, 1] if self.scheme == "across" and begins_stripe else self.shares
        self.index[key] = Object(key, size, group)
        self.published += size
        self.sent += size * sum(shares)
        self.spread(self.index[key], shares, depth, MEMORY, now, now)

    def read(self, now: float, key: int, depth: int) -> None:
        replicas = self.index[key].replicas if key in self.index else []
        for replica in replicas[:4] if len(replicas) == 5 else self.dice.sample(replicas, bool(replicas)):
            if replica.version < 0:
                return
            node, idle = replica.node, now - replica.last_used
            promoted = replica.was_read and replica.tier == SSD and idle < node.age(MEMORY, now)
            replica.was_read, replica.merit, replica.depth = True, min(3, replica.merit + 1), depth
            if not promoted:
                self.use(replica, now, now)
                continue
            replica.has_spare = node.level(now) < 0.9
            node.used[SSD] -= replica.size * (not replica.has_spare)
            self.hold(replica, MEMORY, now, now)
            self.make_room(node, now)

    def play(self, trace: list) -> list[int]:
        """How many chunks each request restores."""
        events, restored = [], []

        def later(when: float, *event) -> None:
            heapq.heappush(events, (when, next(self.versions), *event))

        for now, keys, size in trace:
            while events and events[0][0] <= now:
                when, _, act, *details = heapq.heappop(events)
                act(when, *details)
            cached = len(list(itertools.takewhile(self.index.__contains__, keys)))
            restored.append(cached)
            for key in filter(self.index.__contains__, keys):
                self.index[key].looked_up = now
            for depth in range(cached):
                later(now + depth * size / LINK, self.read, keys[depth], depth)
            group = keys[-1]
            if 0 < cached < len(keys):
                parent = self.index[keys[cached - 1]]
                parent.followers += 1
                group = parent.group if parent.followers <= 3 else group
            began = now + cached * size / LINK + PUBLISH_DELAY
            for n, key in enumerate(keys[cached:]):  # A publish gets half of the link.
                sent_at = began + 2 * (n + 1) * size * sum(self.shares) / LINK
                later(sent_at, self.put, key, size, cached + n, group, n % STRIPE == 0)
        return restored


def ideal_lru(trace: list, capacity: float) -> list[int]:
    cache, used, restored, published = collections.OrderedDict(), 0, [], 0

    def use(keys: list[int], size: int) -> None:
        nonlocal used
        for key in reversed(keys):
            used += size * (key not in cache)
            cache[key] = size
            cache.move_to_end(key)
        while used > capacity:
            used -= cache.popitem(last=False)[1]

    for now, keys, size in trace:
        while trace[published][0] + PUBLISH_DELAY <= now:
            use(trace[published][1][restored[published] :], trace[published][2])
            published += 1
        restored.append(len(list(itertools.takewhile(cache.__contains__, keys))))
        use(keys[: restored[-1]], size)
    return restored


def hit_rate(trace: list, restored: list[int]) -> float:
    late = [(request, n) for request, n in zip(trace, restored, strict=True) if request[0] > trace[-1][0] / 4]
    return (
        100 * sum(size * n for (_, _, size), n in late) / sum(size * len(keys) for (_, keys, size), _ in late)
    )


def run(args, workload: str, seed: int) -> dict[str, tuple]:
    shape = [f"--nodes={args.nodes}", f"--memory={args.memory}", f"--ssd={args.ssd}", "--scale=1"]
    dump = [args.binary, "bench", "replay", "--dump", f"--workload={workload}", f"--seed={seed}", *shape]
    lines = map(json.loads, subprocess.check_output(dump).splitlines())
    trace = [(line["timestamp"] / 1000, line["hash_ids"], line["chunk_bytes"]) for line in lines]
    raw = args.nodes * (args.memory + args.ssd)
    results = {"ideal LRU, 3/4 of raw": (hit_rate(trace, ideal_lru(trace, 0.75 * raw)), 1, 1)}
    for scheme in args.schemes.split(","):
        pool = Pool(scheme, args)
        hits = hit_rate(trace, pool.play(trace))
        fill = statistics.median(pool.fills[len(pool.fills) // 4 :]) / raw
        results[scheme] = (hits, pool.sent / pool.published, fill)
    return results


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--schemes", default=",".join(SCHEMES))
    parser.add_argument("--traffic", default="chat,agent,shared,scan,mix")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--nodes", type=int, default=8)
    parser.add_argument(
        "--budget", action="store_true", help="the write budget and sizes of ./dev measure sweep"
    )
    parser.add_argument(
        "--shared-budget", action="store_true", help="nodes admit by the mean of their buckets"
    )
    parser.add_argument("--binary", default=Path(__file__).resolve().parents[1] / "build/release/kvtarn")
    args = parser.parse_args()
    args.memory, args.ssd = (400_000_000, 8_000_000_000) if args.budget else (600_000_000, 3_400_000_000)
    args.write_rate = 3 / 8 * LOAD * LINK / 2 * args.budget
    workloads = args.traffic.split(",")
    with ProcessPoolExecutor() as cores:
        runs = [[cores.submit(run, args, name, 1 + seed) for seed in range(args.seeds)] for name in workloads]
    print("| Hit rate, % |", " | ".join(workloads), "| Bytes sent for each byte | Fill |")
    print("|---|" + "--:|" * (len(workloads) + 2))
    for row in runs[0][0].result():
        means = [
            [statistics.fmean(one.result()[row][i] for one in seeds) for seeds in runs] for i in range(3)
        ]
        sent, fill = f"{min(means[1]):.2f}-{max(means[1]):.2f}", f"{min(means[2]):.3f}"
        print("|", " | ".join([row, *(f"{hits:.1f}" for hits in means[0]), sent, fill]), "|")


if __name__ == "__main__":
    main()
