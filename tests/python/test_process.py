"""The GIL, fork, Ctrl-C and exit. Each story that could kill an interpreter gets its own."""

import asyncio
import itertools
import json
import os
import subprocess
import sys
import textwrap
import threading
from pathlib import Path

import kvtarn
import pytest
from harness import PATIENCE_S, all_paused, is_running, wait_until


def start(script: str, *arguments: str) -> subprocess.Popen:
    prelude = "import os, signal, sys, threading, time, kvtarn\n"
    # From 3.12 on, Python itself warns of any fork beside threads.
    command = [
        sys.executable,
        "-u",
        "-Wignore:This process:DeprecationWarning",
        "-c",
        prelude + textwrap.dedent(script),
        *arguments,
    ]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)


def output_of(child: subprocess.Popen) -> str:
    """What it printed, once it has ended cleanly."""
    try:
        output, errors = child.communicate(timeout=3 * PATIENCE_S)
    finally:
        child.kill()
    assert (child.returncode, errors) == (0, "")
    return output.strip()


def test_a_waiting_call_lets_other_threads_run(pool):
    client, entered, results = pool.client(timeout=PATIENCE_S), threading.Event(), []

    def lookup():
        entered.set()
        results.append(client.start_lookup(["key"]).result().stopped_by)

    # With so long an interval, this thread runs again only if the call gives the GIL up.
    interval = sys.getswitchinterval()
    with all_paused(pool):
        sys.setswitchinterval(3600)
        caller = threading.Thread(target=lookup)
        caller.start()
        entered.wait()
        sys.setswitchinterval(interval)
        assert results == []
    caller.join()
    assert len(results) == 1


def test_ctrl_c_ends_a_call_and_returns_its_buffer(pool):
    script = """
        signal.signal(signal.SIGINT, signal.default_int_handler)
        client, buffer = kvtarn.Client(sys.argv[1], timeout=3600), bytearray(1)
        call = client.start_restore(["key"], [buffer])
        sys.setswitchinterval(3600)  # So the other thread goes on only once this one waits in the call.
        go = threading.Event()
        threading.Thread(target=lambda: go.wait() and os.kill(os.getpid(), signal.SIGINT)).start()
        go.set()
        try:
            call.result()
        except KeyboardInterrupt:
            call.cancel() if not call.done() else print(call.result().stopped_by)
            buffer.append(0)
    """
    with all_paused(pool):  # A call that was left to end by itself would say "unavailable".
        assert output_of(start(script, pool.address)) == "timeout"


def test_children_forked_under_load_use_the_client_and_leave_the_parent_unharmed(shared_pool, namespace):
    script = """
        client, data = kvtarn.Client(sys.argv[1], sys.argv[2], timeout=30), os.urandom(1 << 20)
        client.put("parent", data)
        stop = threading.Event()
        def read():
            while not stop.is_set():
                assert client.get("parent") == data
        readers = [threading.Thread(target=read, daemon=True) for _ in range(3)]
        for reader in readers:
            reader.start()
        for n in range(20):
            call = client.start_get("parent")
            if (child := os.fork()) == 0:
                if n % 2:
                    assert client.get("parent") == data
                    assert client.put(f"child {n}", data) is kvtarn.PutResult.STORED
                sys.exit(0)  # Destroys what was inherited.
            assert os.waitpid(child, 0)[1] == 0
            assert call.result() == data
        stop.set()
        for reader in readers:
            reader.join()
        print(client.lookup([f"child {n}" for n in range(1, 20, 2)]))
    """
    assert output_of(start(script, shared_pool.address, namespace)) == "10"


def test_exit_does_not_wait_for_calls_in_flight(pool):
    script = """
        client = kvtarn.Client(sys.argv[1], timeout=3600)
        call = client.start_restore(["key"], [bytearray(1)])
        threading.Thread(target=client.get, args=["key"], daemon=True).start()
        time.sleep(0.1)
    """
    with all_paused(pool):
        output_of(start(script, pool.address))


@pytest.mark.parametrize("call", ["client.remove('key')", "client.clear()"])
def test_closing_stops_a_client_in_which_another_thread_waits(pool, call):
    """Exit relies on this: threads that outlived it would run while the libraries are torn down."""
    script = f"""
        client = kvtarn.Client(sys.argv[1], timeout=3600)
        sys.setswitchinterval(3600)  # So this thread goes on only once the other waits in its call.
        waiter = threading.Thread(target=lambda: print({call}))
        waiter.start()
        other = client.start_lookup(["key"])
        client.close()
        assert other.done()
        waiter.join()
    """
    with all_paused(pool):
        assert output_of(start(script, pool.address)) == "False"


def test_exit_while_daemon_threads_are_busy(shared_pool, namespace):
    script = """
        client = kvtarn.Client(sys.argv[1], sys.argv[2], timeout=30)
        client.put("key", bytes(1 << 20))
        def read():
            while True:
                client.restore(["key"], [bytearray(1 << 20)])
                client.remove("other")
        for _ in range(8):
            threading.Thread(target=read, daemon=True).start()
        time.sleep(0.1)
    """
    for _ in range(10):
        output_of(start(script, shared_pool.address, namespace))


def test_closing_frees_threads_and_sockets(shared_pool, namespace):
    def held():
        return len(os.listdir("/proc/self/task")), len(os.listdir("/proc/self/fd"))

    def use_a_client():
        with shared_pool.client(namespace=namespace) as client:
            client.put("key", b"x")
            assert client.get("key") == b"x"

    use_a_client()
    before = held()
    for _ in range(5):
        use_a_client()
    wait_until(
        lambda: all(now <= then for now, then in zip(held(), before, strict=True)), "they are freed", 10
    )


@pytest.mark.parametrize("ending", ["pool.close()", "pass", "os.kill(os.getpid(), signal.SIGKILL)"])
def test_a_local_pool_never_outlives_its_process(ending):
    script = f"""
        import json
        pool = kvtarn.local_pool(nodes=1, memory="32MiB")
        if os.fork() == 0:
            sys.exit(0)
        os.wait()
        assert pool.client(timeout=30).put("key", b"x") is kvtarn.PutResult.STORED
        print(json.dumps([str(pool.dir), [process["pid"] for process in pool.processes()]]))
        {ending}
    """
    folder, pids = json.loads(start(script).communicate()[0])
    assert pids
    wait_until(lambda: all(not is_running(pid) for pid in pids), "the servers are gone")
    wait_until(lambda: not Path(folder).exists(), "the folder is gone")


def test_a_local_pool_that_cannot_start_says_why():
    with pytest.raises(RuntimeError, match="memory"):
        kvtarn.local_pool(memory="plenty")


def test_the_package_carries_the_command(shared_pool, client, namespace):
    client.put("key", b"from Python")
    command = [
        sys.executable,
        "-m",
        "kvtarn",
        "get",
        "key",
        "--dir",
        shared_pool.dir,
        "--namespace",
        namespace,
    ]
    assert subprocess.run(command, capture_output=True, check=True).stdout == b"from Python"


@pytest.mark.parametrize("way", ["restore", "publish", "start_restore", "await restore", "await publish"])
def test_an_interrupt_at_any_point_of_a_call_returns_its_buffer(way):
    """A signal's handler runs as a function begins or a native one returns. This raises at each in turn."""
    package = os.path.dirname(kvtarn.__file__)
    client, completions = kvtarn.AsyncClient("127.0.0.1:1", timeout=0.05), kvtarn.Completions()

    async def is_interrupted_at(point: int) -> bool:
        buffer, passed = bytearray(1), itertools.count()

        def interrupt(frame, event, _):
            if (
                event in ("call", "c_return")
                and frame.f_code.co_filename.startswith(package)
                and next(passed) == point
            ):
                raise InterruptedError

        sys.setprofile(interrupt)
        try:
            if way.startswith("await"):
                await getattr(client, way.split()[1])(["key"], [buffer])
            else:
                options = {"completions": completions} if way.startswith("start") else {}
                getattr(client.blocking, way)(["key"], [buffer], **options)
        except InterruptedError:
            buffer.append(0)  # This raises while a call still has it.
            return True
        finally:
            sys.setprofile(None)
        return False

    points = next(point for point in itertools.count() if not asyncio.run(is_interrupted_at(point)))
    assert points > 4


def test_a_child_cannot_use_its_parents_completions():
    script = """
        client, completions = kvtarn.Client("127.0.0.1:1"), kvtarn.Completions()
        if os.fork() == 0:
            start = lambda: client.start_get("key", completions=completions)
            for use in (completions.drain, completions.fileno, start):
                try:
                    use()
                except ValueError:
                    print("refused")
            os._exit(0)
        os.wait()
    """
    assert output_of(start(script)).split() == ["refused"] * 3
