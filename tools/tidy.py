"""Runs clang-tidy on each source that has not yet passed as it is now. tools/lint runs this after the builds.

A pass is recorded in the user's cache, under a hash of all that decides it: the version of clang-tidy, the
checks, the compiler's command, and every file that the compiler read. The tree's own path is left out of the
hash, so clones and worktrees share their passes.
"""

import functools
import hashlib
import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

TREE = Path(__file__).resolve().parents[1]
PASSES = Path(os.environ.get("XDG_CACHE_HOME") or Path.home() / ".cache") / "kvtarn-tidy"
BEGAN = time.time()
PROGRAM = TREE / ".venv/bin/clang-tidy"
# The compile commands are GCC's, and Asio 1.22 does not see that Clang has coroutines.
FLAGS = ["-Wno-unknown-warning-option", "-Wno-error", "-DASIO_HAS_CO_AWAIT", "-DASIO_HAS_STD_COROUTINE"]


@dataclass(frozen=True)
class Source:
    path: Path
    build: Path
    inputs: list[str]
    record: Path  # Exists if it has passed.


@functools.cache
def hash_of(build: Path, name: str) -> str:
    return hashlib.sha256((build / name).read_bytes()).hexdigest()


def inputs_by_object(build: Path) -> dict[str, list[str]]:
    listing = subprocess.check_output(["ninja", "-C", build, "-t", "deps"], text=True)
    entries = (entry.splitlines() for entry in listing.strip().split("\n\n"))
    return {head.partition(": ")[0]: [name.strip() for name in names] for head, *names in entries}


def sources_of(preset: str, *folders: str) -> Iterator[Source]:
    build = TREE / "build" / preset
    inputs = inputs_by_object(build)
    version = subprocess.check_output([PROGRAM, "--version"], text=True)
    exempt = {TREE / name for name in (TREE / "tools/lint-exempt.txt").read_text().splitlines()}
    for entry in json.loads((build / "compile_commands.json").read_text()):
        path, words = Path(entry["file"]).resolve(), entry["command"].split()
        read = inputs.get(words[words.index("-o") + 1])  # None for a target that is built only on request.
        if read and path not in exempt and any(path.is_relative_to(TREE / folder) for folder in folders):
            facts = [version, hash_of(TREE, ".clang-tidy"), *FLAGS, entry["command"].replace(str(TREE), "")]
            facts += sorted({hash_of(build, name) for name in read})
            yield Source(path, build, read, PASSES / hashlib.sha256("\n".join(facts).encode()).hexdigest())


def passes(source: Source) -> bool:
    flags = [f"--extra-arg={flag}" for flag in FLAGS]
    ran = subprocess.run(
        [PROGRAM, "--quiet", "-p", source.build, *flags, source.path], capture_output=True, text=True
    )
    if ran.returncode != 0:
        print(ran.stdout + ran.stderr, flush=True)
    elif all((source.build / name).stat().st_mtime < BEGAN for name in source.inputs):
        source.record.touch()  # After an edit meanwhile, the hash would not be of what was checked.
    return ran.returncode == 0


def main() -> int:
    PASSES.mkdir(parents=True, exist_ok=True)
    sources = [*sources_of("release", "src", "bench", "python", "examples"), *sources_of("check", "tests")]
    assert sources, "the builds name no source of this tree"
    changed = [source for source in sources if not source.record.exists()]
    print(f"clang-tidy: checking {len(changed)} of {len(sources)} files; the rest passed before", flush=True)
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        failures = list(threads.map(passes, changed)).count(False)
    print(f"clang-tidy: {failures} files have findings")
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
