"""Decides what each test reserves of the machine and which start first, and writes that down for CTest.

The cores are split once. Most are shared: a test there sees them all, and reserves a part of their time. The
rest form blocks, each of which runs one test of tests/own-cores.txt at a time. A small machine has no blocks,
and such a test reserves all of it.
"""

import json
import math
import os
import sys
from dataclasses import dataclass
from fnmatch import fnmatchcase
from pathlib import Path

from suites import Test
from weights import TREE, UNKNOWN, Usage, lines_of, read_weights

CORES_IN_A_BLOCK = 4
LEAST_SHARED_CORES = 8  # With fewer, the servers do not start all their threads.
SLOTS_IN_A_CORE = 20
# Tests work in bursts, and a server that waits for a core is taken for dead. So a test reserves more than its
# mean, and the background tests run in what it leaves.
HEADROOM = 1.5
CORES_TO_WAIT = 0.25
BACKGROUND_CORES = 0.5
MIB_FOR_A_COMPILER = 700
USABLE_MEMORY = 0.8
LONG_S = 180


@dataclass(frozen=True)
class Machine:
    shared: list[int]
    blocks: list[list[int]]
    memory_mib: int

    @property
    def slots(self) -> int:
        return len(self.shared) * SLOTS_IN_A_CORE


def memory_bytes() -> int:
    """The machine's, or its container's if that is less."""
    files = [Path("/sys/fs/cgroup/memory.max"), Path("/sys/fs/cgroup/memory/memory.limit_in_bytes")]
    limits = [file.read_text().strip() for file in files if file.exists()]
    installed = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    return min([installed, *(int(limit) for limit in limits if limit.isdigit())])


@dataclass(frozen=True)
class Job:
    test: Test
    usage: Usage
    own_cores: bool

    @property
    def cores(self) -> float:
        """What it reserves, if it shares."""
        return BACKGROUND_CORES if self.test.background else CORES_TO_WAIT + HEADROOM * self.usage.cores

    @property
    def urgency(self) -> tuple[bool, float]:
        """Long jobs start first. The others go by their work, or narrow ones would keep wide ones waiting."""
        if self.test.background or self.usage.wall_s >= LONG_S:
            return True, self.usage.wall_s
        return False, self.cores * self.usage.wall_s


def jobs_of(tests: list[Test]) -> list[Job]:
    """The most urgent comes first."""
    weights = read_weights()
    patterns = [pattern for pattern, *_ in lines_of(TREE / "tests/own-cores.txt")]
    jobs = [
        Job(test, weights.get(test.name, UNKNOWN), any(fnmatchcase(test.name, one) for one in patterns))
        for test in tests
    ]
    return sorted(jobs, key=lambda job: job.urgency, reverse=True)


def split_machine(jobs: list[Job]) -> Machine:
    """Makes as many blocks as let all the jobs end soonest."""
    cores = sorted(os.sched_getaffinity(0))
    block_s = sum(job.usage.wall_s for job in jobs if job.own_cores)
    core_s = sum(job.cores * job.usage.wall_s for job in jobs if not job.own_cores)
    counts = range(1, (len(cores) - LEAST_SHARED_CORES) // CORES_IN_A_BLOCK + 1)
    best = min(
        counts, key=lambda n: max(block_s / n, core_s / (len(cores) - n * CORES_IN_A_BLOCK)), default=0
    )
    blocks = [[cores.pop() for _ in range(CORES_IN_A_BLOCK)] for _ in range(best)]
    return Machine(cores, blocks, int(memory_bytes() * USABLE_MEMORY) >> 20)


def reserved_cores(job: Job, machine: Machine) -> str:
    if job.own_cores:
        return "block:1" if machine.blocks else f"shared:{machine.slots}"
    return f"shared:{min(math.ceil(job.cores * SLOTS_IN_A_CORE), machine.slots)}"


def reserved_mib(job: Job, machine: Machine) -> int:
    # A build that was measured with a warm cache runs a compiler on every core when the cache is cold.
    compiles = job.test.name in ("lint.tidy", "build.check", "build.fuzz")
    least = MIB_FOR_A_COMPILER * len(machine.shared) if compiles else 1
    return min(max(math.ceil(job.usage.memory_mib), least), machine.memory_mib)


def write_tests(file: Path, jobs: list[Job], machine: Machine) -> None:
    lines = []
    for rank, job in enumerate(jobs):
        test = job.test
        properties = {
            "COST": len(jobs) - rank,
            "RESOURCE_GROUPS": f"{reserved_cores(job, machine)},memory:{reserved_mib(job, machine)}",
            "WORKING_DIRECTORY": TREE,
            "ENVIRONMENT": "ALREADY_BUILT=" + " ".join(["release", *test.needs]),
            "FIXTURES_REQUIRED": ";".join(f"build.{need}" for need in test.needs),
            "FIXTURES_SETUP": test.name if test.name.startswith("build.") else "",
        }
        policy = ["chrt", "--idle", "0"] if test.background else []
        command = [sys.executable, TREE / "tools/graph/measured.py", test.name, *policy, *test.command]
        words = " ".join(f"[=[{word}]=]" for word in command)
        settings = " ".join(f"{key} [=[{value}]=]" for key, value in properties.items() if value)
        lines += [
            f"add_test({test.name} {words})",
            f"set_tests_properties({test.name} PROPERTIES {settings})",
        ]
    file.write_text("\n".join(lines) + "\n")


def write_resources(file: Path, machine: Machine) -> None:
    """A set of cores is named by their numbers, which is how measured.py learns them."""
    kinds = {
        "shared": [{"id": "_".join(map(str, machine.shared)), "slots": machine.slots}],
        "block": [{"id": "_".join(map(str, block)), "slots": 1} for block in machine.blocks],
        "memory": [{"id": "mib", "slots": machine.memory_mib}],
    }
    file.write_text(json.dumps({"version": {"major": 1, "minor": 0}, "local": [kinds]}))
