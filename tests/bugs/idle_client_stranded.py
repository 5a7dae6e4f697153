"""A client that makes no call while the metadata servers are replaced, one at a time, never finds the pool
again.

docs/operations.md says that running clients follow. But a client asks for the map only for a call, even when
a server hangs up on it, so it knows none of the new servers. Every call then fails until its process is
restarted.
Passes if it reads everything. With `one`, the pool has only one metadata server at a time. With `control`, it makes one call after each replacement.
With `unused`, the client has never made a call.
"""

import sys
import time

import kvtarn
import racked
from harness import run, start
from verdict import verdict

if "one" in sys.argv:
    racked.METAS = {"m0": racked.METAS["m0"]}
    racked.ADDRESS = racked.METAS["m0"]
pool = racked.RackedPool(6, 0, "64MiB")
keys = pool.store(20)
if "unused" in sys.argv:
    pool.client = kvtarn.Client(racked.ADDRESS)
time.sleep(5)
for i, old in enumerate(racked.METAS):
    new = f"127.0.0.1:{7011 + i}"
    start(
        "meta",
        f"--name=new{i}",
        f"--listen={new}",
        "--etcd=http://127.0.0.1:2379",
        "--threads=1",
        **pool.quiet,
    )
    time.sleep(2)
    run("retire", old, f"--address={new}")
    time.sleep(3)
    if "control" in sys.argv:
        assert not pool.unreadable(keys)
run("get", keys[0], f"--address={new}", text=False)  # The pool is well.
for _ in range(5):
    failed = pool.unreadable(keys)
    time.sleep(2)
verdict(failed, f"after five tries in 10 s, the client cannot read {len(failed)} of {len(keys)} objects")
