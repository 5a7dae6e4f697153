"""A pool token with a space in it is accepted, but the three steps that replace a token then lock every
client out.

Beside another token such a line "looks like text", so servers ignore the files of steps 1 and 2. The clients
have moved to the new token by then. Passes if the old token is refused from the start, or if no call fails.
With `control`, the old token has no spaces.
"""

import sys
import tempfile
import time
from pathlib import Path

import kvtarn
from harness import Pool
from verdict import verdict

OLD, NEW = (
    ("-" if "control" in sys.argv else " ").join(["a", "long", "pass", "phrase"]),
    "the-next-pool-token",
)
pool = Pool(Path(tempfile.mkdtemp()))
if (
    pool.run(
        "up", "--detach", "--meta=1", "--nodes=2", "--memory=16MiB", f"--token={OLD}", code=None
    ).returncode
    == 2
):
    verdict(False, "such a token is refused")


def replace(name: str, *tokens: str) -> None:
    (pool.dir / "next").write_text("\n".join(tokens))
    (pool.dir / "next").rename(pool.dir / name)
    time.sleep(1.5)


def reads() -> bool:
    try:
        return client.get("key") == b"value"
    except kvtarn.Rejected:
        return False


replace("client-token", OLD)
client = kvtarn.Client(pool.address, token_file=pool.dir / "client-token")
assert client.put("key", b"value").value == "stored"
replace("token", OLD, NEW)
replace("token", NEW, OLD)
replace("client-token", NEW)
failed = sum(not reads() for _ in range(5))
client = kvtarn.Client(pool.address, token_file=pool.dir / "client-token")
failed += sum(not reads() for _ in range(5))
verdict(failed, f"after step 2, {failed} of 10 reads by an old and a new client failed")
