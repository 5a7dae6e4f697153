"""An idle client is not told of a server at an address that the pool has had before.

Passes if it reads everything. With `control`, the second server comes back at a new address.
"""

import sys
import time

import kvtarn
import racked
from harness import run, start
from verdict import verdict

racked.METAS = {"m0": racked.METAS["m0"]}
racked.ADDRESS = racked.METAS["m0"]
pool = racked.RackedPool(6, 0, "64MiB")
keys = pool.store(20)


def add(address):
    flags = "--name=new", f"--listen={address}", "--etcd=http://127.0.0.1:2379", "--threads=1"
    server = start("meta", *flags, **pool.quiet)
    time.sleep(3)
    return server


first = add("127.0.0.1:7011")
run("retire", "new", f"--address={racked.ADDRESS}")
first.wait(20)
pool.client = kvtarn.Client(racked.ADDRESS)
assert not pool.unreadable(keys)
time.sleep(2)
add(new := "127.0.0.1:7012" if "control" in sys.argv else "127.0.0.1:7011")
run("retire", "m0", f"--address={new}")
time.sleep(3)
run("get", keys[0], f"--address={new}", text=False)  # The pool is well.
for _ in range(3):
    failed = pool.unreadable(keys)
    time.sleep(2)
verdict(failed, f"after three tries, the client cannot read {len(failed)} of {len(keys)} objects")
