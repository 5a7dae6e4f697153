"""A drive that a node cannot understand counts as failed, and loses nothing."""

import random
import re
from collections.abc import Callable
from pathlib import Path

import pytest
from harness import KIB, MIB, Pool, missing, save, wait_until

NODE = "store-a"
PATTERNS = ("pool", "format", "catalogue*", "segment*")


def flip_first_bit(file: Path) -> None:
    data = file.read_bytes()
    file.write_bytes(bytes([data[0] ^ 0x80]) + data[1:])


def garble(file: Path) -> None:
    file.write_bytes(random.Random(1).randbytes(file.stat().st_size))
    file.with_name(f"{file.name}-wal").unlink()  # It might have every page.


DAMAGES: dict[str, tuple[str, Callable[[Path], object], str]] = {  # The file, its fate, and the log's words.
    "flipped label": ("pool", flip_first_bit, "is damaged or missing"),
    "lost label": ("pool", Path.unlink, "is damaged or missing"),
    "later format": ("format", lambda file: file.write_text("5\n5\n"), "has format 5"),
    "lost catalogue": ("catalogue.db", Path.unlink, "is missing or empty"),
    "garbled catalogue": ("catalogue.db", garble, "is too damaged to be read"),
}


def contents(folder: Path) -> dict[Path, bytes]:
    return {path: path.read_bytes() for pattern in PATTERNS for path in folder.glob(pattern)}


@pytest.mark.parametrize("name", DAMAGES)
def test_it_is_left_alone_and_opens_whole_once_mended(make_pool: Callable[..., Pool], name: str) -> None:
    file, damage, words = DAMAGES[name]
    pool = make_pool(meta=1, nodes=1, replicas=1, memory="8MiB", ssd="32MiB")
    client, folder = pool.client(), pool[NODE].dir
    objects = save(client, "old", 30, 300 * KIB)
    save(client, "filler", 10, MIB)
    pool.kill(NODE)
    sound = contents(folder)
    damage(folder / file)
    damaged = contents(folder)

    pool.restart(NODE)
    wait_until(lambda: pool.total("unattached_shards") == 0, "the node to join")
    assert pool.node_status(NODE)["ssd_failed"] == 1
    assert not missing(client, save(client, "new", 5, 300 * KIB))
    pool.kill(NODE)
    log = (folder / "log").read_text()
    assert words in log
    assert [path.name for path, data in damaged.items() if contents(folder).get(path) != data] == []

    if file == "pool":  # As the log advises.
        (line,) = re.findall(r"put the line `(.*?)`", log)
        (folder / file).write_text(line + "\n")
    else:
        for path in sound:
            if path.name.startswith(file):
                path.write_bytes(sound[path])
    pool.restart(NODE)
    pool.wait_healthy()
    assert not missing(client, objects)
