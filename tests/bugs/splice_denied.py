"""The nodes run where splice() is not allowed, although vmsplice() is. strace stands for the seccomp filter.

It passes if what was stored can be restored. `control` forbids vmsplice() instead, after which a node copies.
"""

import sys

from hosts import HUB, Site, prompt, publish, restore, summary
from verdict import verdict

call = "vmsplice" if "control" in sys.argv else "splice"
site = Site()
site.start_metadata()
for i in range(3):
    site.node(
        f"node-{i}",
        f"--listen={HUB}:{7101 + i}",
        under=[
            "strace",
            "-f",
            "--seccomp-bpf",
            "-o/dev/null",
            f"-etrace={call}",
            f"-einject={call}:error=EPERM",
        ],
    )
site.wait_healthy(3)
client, saved = site.client(), [prompt(2, 8 << 20) for _ in range(5)]
assert all(publish(client, *each)[0] == "stored" for each in saved)
reads = [restore(client, *each) for each in saved]
warnings = sum("level=info" not in line for i in range(3) for line in site.log(f"node-{i}").splitlines())
verdict(
    any(how != "whole" for how, _ in reads),
    f"restores: {summary(reads)}; the nodes logged {warnings} warnings; problems: {site.status()['problems']}",
)
