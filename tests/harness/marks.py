"""Objects whose bytes can be found in files."""

import re
from pathlib import Path

_MARKS = re.compile(rb"\[marked (.{7})\]\[marked \1\]")


def marked(name: str, size: int) -> bytes:
    """Bytes that spell out a name of up to seven characters, over and over."""
    return (f"[marked {name:7}]".encode() * (size // 16 + 1))[:size]


def marks_in(folder: Path) -> set[str]:
    """The names of which some file has a few dozen bytes or more."""
    files = [path for path in folder.rglob("*") if path.is_file()]
    return {name.decode().strip() for path in files for name in set(_MARKS.findall(path.read_bytes()))}
