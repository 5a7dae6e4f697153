"""At the full target load on three metadata servers, a call may wait over a second when one is killed.

The survivors shed requests just after the takeover, and a claim that is shed again and again backs off. An
engine's lookup may also outlast its 0.5 s. See journal/failover-at-full-size.md.

It needs 32 cores and nothing else running, so it is not in cases.txt. Arguments replace the load's flags.
Passes if, in ten kills, no call fails or waits a second.
"""

import json
import os
import subprocess
import sys

from verdict import verdict

flags = sys.argv[1:] or ["--nodes=1800", "--objects=3000000", *10 * ["--fault=kill"]]
command = [os.environ["KVTARN_TEST_BINARY"], "bench", "meta", "--plain-keys", "--seconds=3", "--json", *flags]
report = json.loads(subprocess.check_output(command))
faults = [fault for fault in report.values() if isinstance(fault, dict) and "shards_led" in fault]
assert faults, "no server was struck"
print(*faults, sep="\n")
longest_ms = float(report["failover_ms"])
verdict(longest_ms >= 1000, f"in {len(faults)} kills the longest call waited {longest_ms:.0f} ms")
