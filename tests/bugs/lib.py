"""The project's test harness, and what the scripts about tenants share."""

import collections
import itertools
import statistics
import tempfile
import time
from pathlib import Path

import numpy
from harness import Pool
from harness.wire import Key, Line, Message, NodeLine, NodeMessage, framed, key_of, message_type  # noqa: F401

TOKEN = "the-pool-token-of-these-scripts"
Raw = Line.logged_in


def new_pool(**settings):
    pool = Pool(Path(tempfile.mkdtemp()), meta=1, **settings)
    pool.up()
    return pool


def tenant(pool, name, **options):
    """A client of NAME/model, whose token is good for NAME/* alone."""
    return pool.client(namespace=f"{name}/model", token=pool.token(f"--write={name}/*"), **options)


def gather_crowd(pool: Pool, keys: list[str], nodes: list[str]) -> None:
    """For the next 2 s, those nodes' readers get the keys through fan-out copies in them."""
    with Line(pool.address) as meta:
        for key, node in itertools.product(keys, nodes):
            meta.join_crowd(key_of(key, "default"), node)


def quota(pool):
    return " ".join(pool.run("quota").stdout.strip().splitlines()[-1].split())


def time_restores(client, keys, size, count=20, limit_s=12):
    """The median wait in ms, and how the restores ended."""
    buffers, waits, ends = numpy.zeros((len(keys), size), numpy.uint8), [], collections.Counter()
    end = time.monotonic() + limit_s
    while len(waits) < count and (began := time.monotonic()) < end:
        result = client.restore(keys, buffers)
        waits.append(time.monotonic() - began)
        ends["whole" if result.count == len(keys) else f"{result.stopped_by}"] += 1
    return statistics.median(waits) * 1e3, dict(ends)


def judge_restores(normal, attacked):
    """For verdict(): the victim's restores must be whole, and within 10 times their normal wait."""
    assert set(normal[1]) == {"whole"}, normal
    shown = set(attacked[1]) != {"whole"} or attacked[0] > 10 * normal[0]
    return (
        shown,
        f"the victim's median restore went from {normal[0]:.0f} to {attacked[0]:.0f} ms, {attacked[1]}",
    )
