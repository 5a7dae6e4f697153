"""An engine runs in a rootless container, whose connections slirp4netns makes from the host. The pool has a
token.

The engine dials every server at the address that it advertises, and one of the six nodes is on its own host.
It passes if it can publish, and restore what others have. `control` runs it on the host itself. It needs
Debian's slirp4netns.
"""

import sys
import time

from hosts import Site, prompt, publish, restore, sh, summary
from verdict import verdict

site = Site()
site.start_metadata()
for i in range(6):
    site.node(f"gpu{i}", f"--listen={site.machine(f'gpu{i}', 10 + i)}:7101", on=f"gpu{i}")
site.wait_healthy(6)
saved, other = [prompt() for _ in range(20)], site.client()
assert all(publish(other, *each)[0] == "stored" for each in saved)

sh("ip netns add container")
site.move_to("gpu0")
site.spawn(
    "slirp",
    "slirp4netns",
    "--configure",
    "--disable-dns",
    "--disable-host-loopback",
    "--mtu=65520",
    "--netns-type=path",
    "/run/netns/container",
    "tap0",
)
time.sleep(1)
if "control" not in sys.argv:
    site.move_to("container")
client = site.client()
puts = [publish(client, *prompt()) for _ in range(20)]
reads = [restore(client, *each) for each in saved]
site.move_to("gpu1")
print("problems:", site.status()["problems"])
refusals = site.log("gpu0").count("passed on by another program")
verdict(
    refusals > 0 or any(how not in ("stored", "whole") for how, _ in puts + reads),
    f"its own node logged {refusals} refusals; publishes: {summary(puts)}; restores: {summary(reads)}",
)
