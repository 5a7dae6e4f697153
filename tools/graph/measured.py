"""Runs one test on the cores that CTest gave it: measured.py NAME COMMAND...

It leaves the output in build/logs/NAME.log, and the verdict and what the test used in NAME.json. The kernel
counts no time for processes that end with their namespace, so the usage is sampled from /proc.
"""

import contextlib
import ctypes
import dataclasses
import json
import os
import shlex
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from weights import LOGS, Result, Usage

PR_SET_CHILD_SUBREAPER = 36
SAMPLE_EVERY_S = 1


def family_of(pid: int) -> list[int]:
    """The process and its descendants, parents first."""
    family = [pid]
    for member in family:
        with contextlib.suppress(OSError):
            for thread in os.listdir(f"/proc/{member}/task"):
                with contextlib.suppress(OSError), open(f"/proc/{member}/task/{thread}/children") as children:
                    family += map(int, children.read().split())
    return family


def sample() -> tuple[float, float]:
    """The CPU seconds that the test has used, and the MiB in its processes and in any /dev/shm of its own."""
    ticks = pages = 0
    shm_bytes = {os.stat("/dev/shm").st_dev: 0}
    for pid in family_of(os.getpid()):
        with contextlib.suppress(OSError, IndexError):
            fields = Path(f"/proc/{pid}/stat").read_bytes().rpartition(b")")[2].split()
            ticks += sum(map(int, fields[11:15]))
            pages += int(fields[21])
            shm = f"/proc/{pid}/root/dev/shm"
            space = os.statvfs(shm)
            shm_bytes.setdefault(os.stat(shm).st_dev, (space.f_blocks - space.f_bfree) * space.f_frsize)
    memory_bytes = pages * os.sysconf("SC_PAGE_SIZE") + sum(shm_bytes.values())
    return ticks / os.sysconf("SC_CLK_TCK"), memory_bytes / 2**20


def watch(pid: int) -> tuple[bool, Usage]:
    """Reaps every orphan until the test has ended. Returns whether it passed, and what it used."""
    began = sampled = time.monotonic()
    cpu_s = memory_mib = 0.0
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
    while True:
        ended, status = os.waitpid(-1, os.WNOHANG)
        if ended == pid or time.monotonic() >= sampled + SAMPLE_EVERY_S:
            sampled = time.monotonic()
            cpu_now, memory_now = sample()
            cpu_s, memory_mib = max(cpu_s, cpu_now), max(memory_mib, memory_now)
        if ended == pid:
            return status == 0, Usage(sampled - began, cpu_s, memory_mib)
        if not ended:
            signal.sigtimedwait([signal.SIGCHLD], SAMPLE_EVERY_S)


def main(name: str, command: list[str]) -> int:
    given = os.environ.get("CTEST_RESOURCE_GROUP_0_BLOCK") or os.environ["CTEST_RESOURCE_GROUP_0_SHARED"]
    cores = [int(core) for core in given.removeprefix("id:").partition(",")[0].split("_")]
    os.sched_setaffinity(0, cores)
    # Servers that detach then stay descendants of this process, which counts them and ends them.
    ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
    for number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(number) != signal.SIG_IGN:
            signal.signal(number, signal.default_int_handler)

    # In pytest's usual folder, later tests would delete what a failed one has left.
    scratch = tempfile.mkdtemp(prefix="kvtarn-test-")
    environment = {key: value for key, value in os.environ.items() if not key.startswith("CTEST_")}
    environment["PYTEST_ADDOPTS"] = f"--basetemp={scratch} -p no:cacheprovider"
    began = time.time()
    with open(LOGS / f"{name}.log", "w") as log:
        print(f"$ {shlex.join(command)}", file=log, flush=True)
        # In the caller's process group, a server that the test has paused gets SIGHUP if the caller's shell
        # ends. Only root leaves that group, since sudo must be in it to ask for a password.
        group = 0 if os.geteuid() == 0 else None
        test = subprocess.Popen(
            command, env=environment, stdin=subprocess.DEVNULL, stdout=log, stderr=log, process_group=group
        )
    try:
        passed, usage = watch(test.pid)
    finally:
        for pid in family_of(os.getpid())[1:]:
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)
    if passed or not os.listdir(scratch):
        shutil.rmtree(scratch, ignore_errors=True)
    (LOGS / f"{name}.json").write_text(json.dumps(dataclasses.asdict(Result(passed, began, usage))))
    return 0 if passed else 1


if __name__ == "__main__":
    sys.exit(main(sys.argv[1], sys.argv[2:]))
