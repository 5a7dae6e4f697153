"""A local pool's commands, cut short, leave it in a state that `kvtarn up` does not mend.

The first `up` with `--ssd` gets Ctrl-C once a node has labelled its folder. The next makes the pool anew,
with another id, and keeps those folders, so that it and every later `up` fail. Passes if the next `up`
succeeds.

With the argument `learner`, `restart etcd-a` is killed before it has promoted the member. `up` then calls the
pool ready, with two voters, and the failure of one member takes the quorum. Passes if `up` fails, or if a
Clear is confirmed after that failure.
"""

import signal
import sys
import tempfile
import time
from pathlib import Path

from harness import Pool, wait_until
from lib import new_pool
from verdict import verdict

if "learner" in sys.argv:
    pool = new_pool(nodes=2)
    old, restart = pool["etcd-a"].pid, pool.start("restart", "etcd-a")
    while pool["etcd-a"].pid == old and restart.poll() is None:
        time.sleep(0.001)
    restart.kill()
    time.sleep(2)
    if pool.run("up", "--detach", code=None).returncode != 0:
        verdict(False, "`up` objected")
    pool.kill("etcd-b")
    time.sleep(4)
    code = pool.run("clear", "default", code=None).returncode
    verdict(
        code,
        f"`up` said ready; with one etcd member down, `clear` exits with {code}, and status says {pool.status()['problems']}",
    )

pool, flags = Pool(Path(tempfile.mkdtemp())), ["--detach", "--memory=16MiB", "--ssd=32MiB"]
first = pool.start("up", *flags)
wait_until(lambda: any(pool.dir.glob("store-*/pool")), "a node to label its folder")
first.send_signal(signal.SIGINT)
assert first.wait() != 0, "the signal came too late"
second = pool.run("up", *flags, code=None)
verdict(second.returncode, f"the next `up` exited with {second.returncode}: {second.stderr.strip()[-230:]}")
