"""Two of eight machines were cloned from one image and have one host name, which is a node's default name.

It passes if `kvtarn status` or a node's log speaks of the name, or all eight take part.
`control` gives each its own host name, and a number makes so many clones.
"""

import sys
import time

from harness.program import BINARY
from hosts import Site, prompt, publish, restore, summary
from verdict import verdict

site = Site()
site.start_metadata()
clones = 0 if "control" in sys.argv else int(sys.argv[1]) if sys.argv[1:] else 2
for i in range(8):
    name = "ubuntu" if i < clones else f"gpu{i}"
    site.spawn(
        f"gpu{i}",
        "unshare",
        "--uts",
        "sh",
        "-c",
        f'hostname {name}; exec "$@"',
        "-",
        BINARY,
        "node",
        "--memory=128MiB",
        f"--listen={site.machine(f'gpu{i}', 10 + i)}:7101",
        "--address",
        site.address,
        "--token-file",
        site.token_file,
        on=f"gpu{i}",
    )
time.sleep(6)
client, saved, puts = site.client(), [], []
for _ in range(20):
    puts.append(publish(client, *(each := prompt())))
    saved += [each] * (puts[-1][0] == "stored")
    time.sleep(0.2)
print("publishes:", summary(puts), "\nrestores:", summary([restore(client, *each) for each in saved]))
status = site.status()
warnings = sum(
    "level=info" not in line and "name" in line for i in range(8) for line in site.log(f"gpu{i}").splitlines()
)
verdict(
    len(status["nodes"]) < 8
    and warnings == 0
    and not any("name" in problem for problem in status["problems"]),
    f"status lists {len(status['nodes'])} of 8 nodes, with the problems {status['problems']}; "
    f"the nodes logged {warnings} warnings",
)
