"""Ending the hold that follows a restore of etcd, which would otherwise hide a test's failure."""

import json

from harness.program import run, wait_until


def release_hold(address: str) -> None:
    """Waits until the hold is the pool's only problem."""

    def is_only_held() -> bool:
        status = json.loads(run("status", "--json", f"--address={address}", code=None).stdout or "{}")
        return status.get("hold", False) and len(status["problems"]) == 1

    wait_until(is_only_held, "a pool that is healthy but for its hold", timeout=120)
    run("release", f"--address={address}")
