#!/usr/bin/env python3
"""A drain that leaves fewer nodes than an object has pieces never ends, and neither the command nor `status` says so.

Six nodes are drained down to four. Only the metadata servers' logs say "a drain is stuck", while `status` calls the pool healthy.
Passes if the command ends within 30 s, in whatever way, or `status` names a problem. With `control`, seven are drained down to five.
"""

import subprocess

import kvtarn
import rig

count = 7 if rig.CONTROL else 6
rig.start_metas()
nodes = [rig.start_node(i, 96) for i in range(count)]
rig.wait_for_nodes(count)
rig.save(kvtarn.Client(rig.ADDRESS), 60)
assert rig.cli("drain", "n0").returncode == 0
drain = rig.start("drain", rig.BINARY, "drain", "n1", f"--address={rig.ADDRESS}")
try:
    rig.verdict(False, f"the second drain ended with status {drain.wait(30)}")
except subprocess.TimeoutExpired:
    print(rig.cli("status").stdout)
    now = rig.status()
    said = (rig.FOLDER / "drain.log").read_text().splitlines()[-1]
    rig.verdict(
        not now["problems"],
        f"after 30 s the drain still says '{said}', and status has the problems {now['problems']} and remarks {now['remarks']}",
    )
