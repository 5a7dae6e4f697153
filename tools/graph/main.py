"""Runs the suites under CTest and reports: main.py 'SUITE...' [quick] [--failed] [CTEST_OPTION...]"""

import os
import re
import shutil
import subprocess
import sys
import time

import plan
from quick import quick_tests
from suites import all_tests
from weights import LOGS, TREE, read_results

GRAPH = TREE / "build/graph"
LOG_LINES_SHOWN = 60
REASON = re.compile(r"[E>]   |DEFECT|\w*Error")  # The servers' logs can push these out of the end of a log.
REASONS_SHOWN = 6


def last_failed() -> list[str]:
    """CTest's list, which includes the tests that it did not start because their build failed."""
    file = GRAPH / "Testing/Temporary/LastTestsFailed.log"
    return sorted(line.partition(":")[2] for line in file.read_text().splitlines()) if file.exists() else []


def report(began: float) -> None:
    """The end of the output, which may be all that a CI service keeps, says what failed and how."""
    results = [result for result in read_results().values() if result.began >= began]
    failed = last_failed()
    reasons: list[str] = []
    for name in failed:
        log = LOGS / f"{name}.log"
        if log.exists() and log.stat().st_mtime >= began:
            lines = log.read_text(errors="replace").splitlines()
            print(f"\n== The end of {log.relative_to(TREE)}", *lines[-LOG_LINES_SHOWN:], sep="\n")
            reasons += [f"{name}: {line[:200]}" for line in lines if REASON.match(line)][:REASONS_SHOWN]
    cpu_s = sum(result.usage.cpu_s for result in results)
    print(f"\n== The tests took {time.time() - began:.0f} s, and {cpu_s:.0f} s of CPU")
    if failed:
        print(*reasons, sep="\n")
        print("== Failed:", *failed, "\n== To run only those: ./dev test --failed")
    print(f"tests: {sum(result.passed for result in results)} passed, {len(failed)} failed")


def main(suites: list[str], options: list[str]) -> int:
    if "--failed" in options:
        if not last_failed():
            sys.exit("dev: no test failed in the last run")
        options.remove("--failed")
        options += ["-R", "^(" + "|".join(map(re.escape, last_failed())) + ")$"]

    tests = all_tests(suites)
    if options[:1] == ["quick"]:
        tests, options = quick_tests(tests), options[1:]
    jobs = plan.jobs_of(tests)
    machine = plan.split_machine(jobs)
    for folder in (GRAPH, LOGS):
        folder.mkdir(exist_ok=True)
    (LOGS / "names").write_text("".join(f"{job.test.name}\n" for job in jobs))
    plan.write_tests(GRAPH / "CTestTestfile.cmake", jobs, machine)
    plan.write_resources(GRAPH / "resources.json", machine)
    ctest = [
        "ctest",
        "--resource-spec-file",
        "resources.json",
        "--no-tests=error",
        f"-j{len(jobs)}",
        *options,
    ]
    if "-N" in options:
        return subprocess.call(ctest, cwd=GRAPH)

    print(
        f"== Seed {os.environ['TEST_SEED']}; {len(machine.shared)} shared cores, {len(machine.blocks)} blocks"
        f" of {plan.CORES_IN_A_BLOCK}, and {machine.memory_mib >> 10} GiB. The logs are in build/logs",
        flush=True,
    )
    shutil.rmtree(GRAPH / "Testing", ignore_errors=True)  # CTest would order the tests by its own records.
    began = time.time()
    status = subprocess.call(ctest, cwd=GRAPH)
    report(began)
    return status


if __name__ == "__main__":
    sys.exit(main(sys.argv[1].split(), sys.argv[2:]))
