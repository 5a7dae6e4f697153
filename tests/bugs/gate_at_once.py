"""`status --may-restart` says yes just after another node has failed, before the pool has missed it.

The node is killed, paused, or cut off from the metadata servers while it still answers the command. Each time
the gate is asked at once, and the pool has allowed the same restart a moment before.
Passes if it says no every time.
"""

import os
import subprocess
from signal import SIGCONT, SIGKILL, SIGSTOP

import racked
from harness import start
from verdict import verdict

CUT = "pref 5 uidrange 65534-65534 ipproto tcp dport 7001-7003 prohibit"


def rule(words):
    subprocess.run(["ip", "rule", *words.split()], check=True)


def start_server(role, name, *flags, **options):
    """n0 runs as a user of its own, whose routes can be taken away."""
    if name == "--name=n0":
        flags = [flag for flag in flags if "--memory-dir" not in flag]
        options |= dict(preexec_fn=lambda: os.setuid(65534))
    return start(role, name, *flags, **options)


rule("add pref 10 lookup local")
rule("del pref 0")
racked.start = start_server
pool = racked.RackedPool(6, 0, "64MiB")
pool.store(32)

faults = {
    "cut off": (lambda: rule(f"add {CUT}"), lambda: rule(f"del {CUT}")),
    "paused": (
        lambda: pool.running["n0"].send_signal(SIGSTOP),
        lambda: pool.running["n0"].send_signal(SIGCONT),
    ),
    "killed": (lambda: pool.end(SIGKILL, "n0"), lambda: None),
}
allowed = []
for name, (begin, end) in faults.items():
    pool.wait_for_yes("n1")
    begin()
    allowed += [name] * pool.may_restart("n1")
    end()
verdict(allowed, f"of {len(faults)} faults of n0, the gate overlooked these: {allowed}")
