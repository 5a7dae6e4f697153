"""Cuts a machine's logs down to what the report needs, since they have to be carried off."""

import json
import re
from collections import Counter
from collections.abc import Iterable, Iterator
from datetime import datetime
from pathlib import Path

_MOST_ALIKE = 300
_LOSSES_APART_S = 10
_MESSAGE = re.compile(rb'time=\S+ level=(?:info|warning) msg=("[^"]*"|\S+)')
_KEY = re.compile(rb" key=(\w+)")
_LOST = re.compile(rb'"replica dropped" .* node=(\S+) reason=lost')
_EVICTED = re.compile(rb'"object dropped" .* reason=evicted')


def second_of(line: bytes) -> int:
    return int(datetime.fromisoformat(f"{line[len('time=') :][:19].decode()}Z").timestamp())


def _without_repeats(lines: Iterable[bytes]) -> Iterator[bytes]:
    seen: Counter[bytes] = Counter()
    for line in lines:
        if message := _MESSAGE.match(line):
            seen[message[1]] += 1
        if not message or seen[message[1]] <= _MOST_ALIKE:
            yield line


def trim(log: Path) -> None:
    """Errors and crashes all stay."""
    with log.open("rb") as lines:
        kept = list(_without_repeats(lines))
    log.write_bytes(b"".join(kept))


def keep_meta_log(log: Path, folder: Path, recorded_keys: set[str], audit_offset: float) -> None:
    """Of other keys, it keeps only enough lost replicas to name their nodes, and counts the evictions.

    Whatever was stored past `audit_offset` may be the audit's, and so counts as recorded.
    """
    evicted: Counter[int] = Counter()
    losses: set[tuple[bytes, int]] = set()
    with log.open("rb") as lines, (folder / log.name).open("wb") as kept:
        for line in lines:
            key = _KEY.search(line)
            if key and b'"object stored"' in line and lines.tell() > audit_offset:
                recorded_keys.add(key[1].decode())
            is_wanted = not key or key[1].decode() in recorded_keys
            if _EVICTED.search(line):
                evicted[second_of(line)] += 1
            elif lost := _LOST.search(line):
                loss = lost[1], second_of(line) // _LOSSES_APART_S
                is_wanted |= loss not in losses
                losses.add(loss)
            if is_wanted:
                kept.write(line)
    counts = {"log_bytes": log.stat().st_size, "evicted_keys_by_second": evicted}
    (folder / "meta.counts").write_text(json.dumps(counts))
