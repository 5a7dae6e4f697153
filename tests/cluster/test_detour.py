"""A caller reaches a metadata server through another, whichever of the two has restarted."""

import contextlib
import resource
import select
from collections.abc import Callable

import pytest
from harness import Pool, wait_until
from harness.wire import Line, ask


@pytest.mark.parametrize("restarted", ["meta-a", "meta-b"], ids=["relay", "server"])
def test_a_caller_is_passed_on_after_a_restart(pool: Pool, restarted: str) -> None:
    pool.restart(restarted)
    pool.wait_healthy()

    def answer() -> dict:
        with contextlib.suppress(ConnectionError):
            return ask(pool["meta-a"].listen, "status_request {}", forward_to=pool["meta-b"].listen)
        return {}

    assert wait_until(answer, "an answer", 20)["meta_status"][0]["name"] == "meta-b"


def test_detours_leave_a_server_the_descriptors_for_its_own_callers(make_pool: Callable[..., Pool]) -> None:
    pool = make_pool(meta=2, nodes=0)
    relay, descriptors = pool["meta-a"], 256
    resource.prlimit(relay.pid, resource.RLIMIT_NOFILE, (descriptors, descriptors))

    def is_answered(lines: contextlib.ExitStack, forward_to: str = "") -> bool:
        with contextlib.suppress(ConnectionError):
            line = lines.enter_context(Line(relay.listen, forward_to=forward_to))
            line.send("status_request {}")
            return bool(line.receive())
        return False

    with contextlib.ExitStack() as lines:
        wait_until(lambda: is_answered(lines, forward_to=pool["meta-b"].listen), "a first detour")
        for _ in range(descriptors):
            if not is_answered(lines, forward_to=pool["meta-b"].listen):
                break
        for _ in range(descriptors // 4):
            assert is_answered(lines)
    assert "cannot accept" not in (pool.dir / "meta-a/log").read_text()


def test_an_idle_detour_is_closed_and_a_busy_one_is_not(pool: Pool) -> None:
    relay, server = pool["meta-a"].listen, pool["meta-b"].listen
    with Line(relay, forward_to=server) as busy, Line(relay, forward_to=server) as idle:
        idle.send("status_request {}")
        assert idle.receive()

        def only_the_idle_one_has_ended() -> bool:
            ended = bool(select.select([idle.socket], [], [], 0)[0])
            busy.send("status_request {}")
            assert busy.receive()
            return ended

        wait_until(only_the_idle_one_has_ended, "the server to hang up", 30)
        assert idle.socket.recv(1) == b""
