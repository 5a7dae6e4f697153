"""Running the kvtarn program, and waiting for things."""

import contextlib
import fcntl
import itertools
import os
import resource
import select
import signal
import socket
import subprocess
import threading
import time
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

TREE = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("KVTARN_TEST_BINARY", TREE / "build/release/kvtarn")).resolve()
# A sanitizer takes memory of its own and keeps what is freed, so no bound on memory holds under it.
SANITIZED = BINARY.parent.name in ("asan", "tsan")
_PASSED_ON = "KVTARN_MUTANT", "KVTARN_NEAR_COPIES"
_PORTS = range(3000, 10000)
_started: weakref.WeakSet[subprocess.Popen] = weakref.WeakSet()


def _environment(extra: dict[str, str] | None) -> dict[str, str]:
    """A developer's own settings must not reach the servers under test."""
    own = {k: v for k, v in os.environ.items() if not k.startswith("KVTARN_") or k in _PASSED_ON}
    return own | (extra or {})


def turn_near_copies_off(why: str) -> None:
    """For all the nodes that a script starts. Under pytest, use the mark `without_near_copies(why)`."""
    assert why, "users get near copies, so a test needs a reason to do without"
    os.environ["KVTARN_NEAR_COPIES"] = "false"


def start(*args: object, env: dict[str, str] | None = None, **options) -> subprocess.Popen:
    """Starts `kvtarn ARGS`, with its output piped as text unless `options` say otherwise."""
    options = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE, "text": True} | options
    _started.add(process := subprocess.Popen([BINARY, *map(str, args)], env=_environment(env), **options))
    return process


def _exits() -> str:
    """How the programs that `start` began have ended, and what they left unread in their standard error."""
    lines = []
    for process in list(_started):
        if process.poll() is not None:
            lines.append(f"\n{process.args!r} has exited {process.returncode}")
            if process.stderr and not process.stderr.closed and select.select([process.stderr], [], [], 0)[0]:
                lines.append(
                    ": " + os.read(process.stderr.fileno(), 1 << 16).decode(errors="replace")[-2000:]
                )
    return "".join(lines)


def run(
    *args: object, code: int | None = 0, env: dict[str, str] | None = None, timeout: float = 300, **options
) -> subprocess.CompletedProcess:
    """Runs `kvtarn ARGS`, which must exit with `code` unless that is None."""
    command = [BINARY, *map(str, args)]
    options = {"capture_output": True, "text": True} | options
    result = subprocess.run(command, env=_environment(env), timeout=timeout, **options)
    assert code in (None, result.returncode), f"{command[1:]} exited {result.returncode}:\n{result.stderr}"
    return result


def wait_until(condition: Callable[[], object], what: str, timeout: float = 60):
    """Returns the first true value of `condition`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"waited {timeout} s in vain for {what}{_exits()}"
        time.sleep(0.05)
    return value


@contextlib.contextmanager
def repeatedly(*steps: Callable[[], object]):
    """Calls each step over and over, on its own thread, until the block ends; then raises any failure.

    Yields a function that raises any failure so far.
    """
    over = threading.Event()

    def loop(step):
        while not over.is_set():
            step()

    def check():
        for future in futures:
            if future.done():
                future.result()

    with ThreadPoolExecutor(len(steps)) as threads:
        futures = [threads.submit(loop, step) for step in steps]
        try:
            yield check
        finally:
            over.set()
    check()


def is_running(pid: int) -> bool:
    """Whether any thread of the process has yet to exit."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return False
    return fields[0] not in "ZX" or int(fields[17]) > 1


def pause(pid: int) -> None:
    """Returns once every thread has stopped.

    The signal alone is not enough: the other threads run on until the one that was given it gets a core.
    """
    os.kill(pid, signal.SIGSTOP)
    wait_until(lambda: _is_stopped(pid) or not is_running(pid), f"process {pid} to pause")


def _is_stopped(pid: int) -> bool:
    try:
        states = [
            stat.read_text().rpartition(")")[2].split()[0]
            for stat in Path(f"/proc/{pid}/task").glob("*/stat")
        ]
    except OSError:  # A thread ended meanwhile.
        return False
    return all(state in "Tt" for state in states)


def peak_memory(pid: int) -> int:
    """The most bytes that the process has had resident."""
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) << 10


def open_files(pid: int) -> dict[Path, str]:
    """What each of the process's descriptors leads to. One that closes meanwhile is left out."""
    targets = {}
    for descriptor in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            targets[descriptor] = os.readlink(descriptor)
    return targets


def raise_file_limit() -> int:
    """Lets this process open as many files as it may, and returns that number."""
    most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    return most


def free_address() -> str:
    """A loopback port below those of `kvtarn up`, and of outgoing connections.

    All of this user's tests take them in rotation, so none gets a port that another has yet to bind.
    """
    with open(f"/tmp/kvtarn-next-test-port.{os.getuid()}", "a+") as rotation:
        fcntl.flock(rotation, fcntl.LOCK_EX)
        rotation.seek(0)
        for turn in itertools.count(int(rotation.read() or 0) + 1):
            port = _PORTS[turn % len(_PORTS)]
            with socket.socket() as probe, contextlib.suppress(OSError):
                probe.bind(("127.0.0.1", port))
                break
        rotation.truncate(0)
        rotation.write(str(turn))
    return f"127.0.0.1:{port}"
