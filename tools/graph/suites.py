"""Splits the suites into the tests of the graph. Each is a command that also works when run by hand."""

import platform
import re
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass

from weights import TREE, lines_of

MUTANT_GROUPS = 4


@dataclass(frozen=True)
class Test:
    name: str
    command: list[str]
    needs: tuple[str, ...] = ()  # Keys of BUILDS.
    background: bool = False  # It only computes, so it can make do with the time that other tests leave.


# What only some tests need. Each is a line for a shell that has read tools/common.sh.
BUILDS = {
    "check": "build_python_module check; build check",
    "fuzz": "build fuzz fuzzers",
    "wheel": "install_tested_wheel",
    "chart": "need_chart_tools",
}
NEEDS = {"python": ("wheel",), "deploy": ("chart",), "upgrades": ("check",)}


def pytest_files(suite: str) -> Iterator[Test]:
    for path in sorted((TREE / "tests" / suite).rglob("test_*.py")):
        command = [f"tests/{suite}/run", str(path.relative_to(TREE))]
        yield Test(f"{suite}.{path.stem.removeprefix('test_')}", command, NEEDS.get(suite, ()))


def bug_cases() -> Iterator[Test]:
    file, function = "tests/bugs/test_bugs.py", "test_the_bug_does_not_show"
    yield Test("bugs.lists", ["tests/bugs/run", file, "-k", f"not {function}"])
    for _, *words in lines_of(TREE / "tests/bugs/cases.txt"):
        case = "-".join(words)
        yield Test(f"bugs.{case}", ["tests/bugs/run", f"{file}::{function}[{case}]", "--capture=no"])


def fault_pools() -> Iterator[Test]:
    script = "tests/faults/run"
    # The campaign chooses its length by the cores that it sees, and a test sees only some of them.
    length, *pools = subprocess.check_output([script, "--list"], cwd=TREE, text=True).split()
    for pool in pools:
        yield Test(f"faults.pool-{pool}", [script, length, "--pool", pool])
    for flags in lines_of(TREE / "tests/faults/failed-seeds"):
        yield Test("faults." + "-".join(re.findall(r"\w+", " ".join(flags))), [script, length, *flags])


def mutant_groups() -> Iterator[Test]:
    script = "tests/mutants/run"
    catchers = lines_of(TREE / "tests/mutants/catchers")
    in_pools = {bug for bug, _, catcher, *_ in catchers if catcher.startswith("test_")}
    others = sorted({bug for bug, *_ in catchers} - in_pools)
    yield Test("mutants.pools", [script, *sorted(in_pools)], ("check",))
    for group in range(MUTANT_GROUPS):
        yield Test(f"mutants.{group}", [script, *others[group::MUTANT_GROUPS]], ("check",), background=True)


def tests_of(suite: str) -> list[Test]:
    whole = [f"tests/{suite}/run"]
    match suite:
        case "unit":
            return [Test(suite, whole, ("check",))]
        case "spec":
            return [Test(suite, whole, background=True)]
        case "sim":
            return [Test(suite, whole, ("check",), background=True)]
        case "fuzz":
            return [Test(suite, whole, ("fuzz",), background=True)]
        case "engines":
            # It installs the engines itself. After a build of its own, it would wait for room until the end.
            return [Test("engines.quick", [*whole, "quick"])] if platform.machine() == "x86_64" else []
        case "mutants":
            return [*mutant_groups()]
        case "bugs":
            return [*bug_cases()]
        case "faults":
            return [*pytest_files(suite), *fault_pools()]
        case _:
            return [*pytest_files(suite)] or [Test(suite, whole)]


def all_tests(suites: list[str]) -> list[Test]:
    shell = ["bash", "-euo", "pipefail", "-c"]
    builds = [
        Test(f"build.{name}", [*shell, f"source tools/common.sh; {line}"], background=True)
        for name, line in BUILDS.items()
    ]
    lint = Test("lint.quick", ["tools/lint", "--quick"], background=True)
    tidy = Test("lint.tidy", [".venv/bin/python", "tools/tidy.py"], ("check",), background=True)
    return [*builds, lint, tidy, *(test for suite in suites for test in tests_of(suite))]
