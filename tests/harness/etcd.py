"""One etcd member's JSON gateway."""

import contextlib
import json
import urllib.request

from harness.program import wait_until


def call(member, path: str, **request) -> dict:
    def attempt():
        with contextlib.suppress(OSError):
            url = f"http://{member.listen}/v3/{path}"
            return json.load(urllib.request.urlopen(url, json.dumps(request).encode(), timeout=2))

    return wait_until(attempt, f"{member.name} to answer {path}")
