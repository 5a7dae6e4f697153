"""A caller reaches a metadata server through another, whichever of the two has restarted."""

import contextlib

import pytest
from harness import Pool, wait_until
from harness.wire import ask


@pytest.mark.parametrize("restarted", ["meta-a", "meta-b"], ids=["relay", "server"])
def test_a_caller_is_passed_on_after_a_restart(pool: Pool, restarted: str) -> None:
    pool.restart(restarted)
    pool.wait_healthy()

    def answer() -> dict:
        with contextlib.suppress(ConnectionError):
            return ask(pool["meta-a"].listen, "status_request {}", forward_to=pool["meta-b"].listen)
        return {}

    assert wait_until(answer, "an answer", 20)["meta_status"][0]["name"] == "meta-b"
