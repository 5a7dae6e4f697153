"""A command that is running does not follow its `--token-file`, so it fails at the last step of a
replacement.

Here that is `kvtarn roll`, which stops part way. Passes if it ends well. With `control`, step 3 is left out.
"""

import sys
import time

from harness import BINARY, start, wait_until
from lib import TOKEN, new_pool
from verdict import verdict

pool = new_pool(nodes=2, token=TOKEN)
began, go_on, new = pool.dir / "began", pool.dir / "go-on", "the-next-pool-token"
script = f'touch {began}; until [ -e {go_on} ]; do sleep 0.1; done; {BINARY} restart "$1" --dir {pool.dir}'
roll = start(
    "roll", f"--address={pool.address}", f"--token-file={pool.dir}/token", "--nodes-only", "--run", script
)
wait_until(began.exists, "the roll to begin")
for tokens in [[TOKEN, new], [new, TOKEN], [new]][: 2 if "control" in sys.argv else 3]:
    (pool.dir / "next").write_text("\n".join(tokens))
    (pool.dir / "next").rename(pool.dir / "token")
    time.sleep(1.5)
go_on.touch()
error = roll.communicate()[1]
verdict(roll.returncode, f"the roll exited with {roll.returncode}. {error.strip()[-150:]}")
