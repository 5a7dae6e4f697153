"""Cuts a trace of a large fleet down for a few servers.

A small fleet's own traffic has no popular prompts, since their rates shrink with the fleet. A slice keeps one
prompt in `step`, with all of its requests. So each prompt is as popular as in the large fleet.
"""

import collections
import itertools
import random
from collections.abc import Iterator
from typing import Any

Request = dict[str, Any]  # A line of a trace (docs/benchmarks.md).


def size_bytes(request: Request) -> int:
    return len(request["hash_ids"]) * request["chunk_bytes"]


def slice_of(trace: list[Request], servers: int, step: int, offset: int) -> Iterator[Request]:
    """Prompts are taken at even steps by their bytes, so a slice has its share of the most popular ones.

    In a large fleet a server seldom reads a prompt twice. So a prompt's requests go to all the servers in
    turn, in a random order.
    """
    offered: collections.Counter[int] = collections.Counter()
    for request in trace:
        offered[request["hash_ids"][0]] += size_bytes(request)
    dice = random.Random(1)
    turns = {
        first: collections.deque(dice.sample(range(servers), servers))
        for first, _ in offered.most_common()[offset::step]
    }
    for request in trace:
        if order := turns.get(request["hash_ids"][0]):
            order.rotate()
            yield request | {"client": order[0]}


def cold_prompts(trace: list[Request], wanted_bytes: float) -> Iterator[Request]:
    """Prompts of the trace's shapes that share no chunk, and have at least so many bytes in all."""
    ids = itertools.count()
    for number, shape in enumerate(itertools.cycle(trace)):
        if wanted_bytes <= 0:
            return
        wanted_bytes -= size_bytes(shape)
        fresh = [next(ids) for _ in shape["hash_ids"]]
        yield {"timestamp": number, "hash_ids": fresh, "chunk_bytes": shape["chunk_bytes"]}
