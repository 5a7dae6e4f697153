"""Objects whose bytes can be found in files."""

import contextlib
import os
import re
from pathlib import Path

_MARKS = re.compile(rb"\[marked (.{7})\]\[marked \1\]")


def marked(name: str, size: int) -> bytes:
    """Bytes that spell out a name of up to seven characters, over and over."""
    return (f"[marked {name:7}]".encode() * (size // 16 + 1))[:size]


def _names_in(data: bytes) -> set[str]:
    return {name.decode().strip() for name in set(_MARKS.findall(data))}


def marks_in(folder: Path) -> set[str]:
    """The names of which some file has a few dozen bytes or more."""
    return {name for path in folder.rglob("*") if path.is_file() for name in _names_in(path.read_bytes())}


def near_regions(pid: int) -> list[Path]:
    """Those that a process keeps."""
    regions = []
    for file in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):  # It has been closed meanwhile.
            if "memfd:kvtarn-shared-buffers" in os.readlink(file):
                regions.append(file)
    return regions


def marks_near(pid: int) -> set[str]:
    """As marks_in, for those regions."""
    return {name for region in near_regions(pid) for name in _names_in(region.read_bytes())}


def marks_in_memory(pid: int) -> set[str]:
    """The same for the private memory that a child keeps out of core dumps, which has a node's --memory."""
    pattern = r"^(\w+)-(\w+) rw-p .*\n(?:[A-Z].*\n)*?VmFlags:(.*)"
    names = set()
    with open(f"/proc/{pid}/mem", "rb", buffering=0) as memory:
        for begin, end, flags in re.findall(pattern, Path(f"/proc/{pid}/smaps").read_text(), re.MULTILINE):
            if {"dd", "dc"} <= set(flags.split()):
                names |= _names_in(os.pread(memory.fileno(), int(end, 16) - int(begin, 16), int(begin, 16)))
    return names
