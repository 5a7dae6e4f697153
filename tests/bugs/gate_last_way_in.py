"""The nodes can reach only one metadata server, and go through it to the others. `status` says so, but the
gate lets that server restart.

With it away every node is absent, and nothing can be read. It is what a firewall that was never opened for
two new servers would do.
Passes if the gate says no, or if everything can be read while that server is away. With the argument
`control`, nothing is cut.
"""

import os
import subprocess
import sys
import time

import racked
from harness import start
from verdict import verdict

# The nodes run as a user of their own, for whom there is no route to the ports of m1 and m2.
rules = ["add pref 10 lookup local", "del pref 0"]
rules += ["add pref 5 uidrange 65534-65534 ipproto tcp dport 7002-7003 prohibit"] * (
    "control" not in sys.argv
)
for rule in rules:
    subprocess.run(["ip", "rule", *rule.split()], check=True)
servers = {}


def start_server(role, name, *flags, **options):
    if role == "node":
        flags, options = (
            [flag for flag in flags if "--memory-dir" not in flag],
            options | dict(preexec_fn=lambda: os.setuid(65534)),
        )
    servers[name] = start(role, name, *flags, **options)
    return servers[name]


racked.start = start_server
pool = racked.RackedPool(6, 0, "64MiB")
keys = pool.store(32)
assert not pool.unreadable(keys)
print("status says:", pool.status()["problems"])
if not pool.may_restart("m0"):
    verdict(False, "the gate said no")
servers["--name=m0"].terminate()
time.sleep(5)
failed = len(pool.unreadable(keys))
verdict(
    failed, f"the gate said yes, and with that server away {failed} of {len(keys)} objects cannot be read"
)
