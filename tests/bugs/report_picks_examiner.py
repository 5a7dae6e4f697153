"""A reader's word alone does not close the restart gate, but its machine's real cut from a node must.

Three machines each run a node. A read-only token on the first reports the second's node throughout. Passes if
the gate lets the third go at first, says no while those two machines are cut apart, and yes again afterwards.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from harness import repeatedly, run, wait_until
from harness.wire import Line
from hosts import Site, sh
from lib import Message, Raw, framed
from verdict import verdict

READER = "reader/model"
site = Site()
site.start_metadata()
ips = {name: site.machine(name, 10 + i) for i, name in enumerate(["n0", "n1", "n2"])}
for name, ip in ips.items():
    site.node(name, f"--listen={ip}:7101", memory="16MiB", on=name)
site.wait_healthy(3)
token = run("token", "--token-file", site.token_file, f"--read={READER}").stdout.strip()


def connect() -> Line:
    site.move_to("n0")
    return Raw(site.address.split(",")[0], token, READER)


def report() -> None:
    line.send_bytes(framed(Message(unreachable_nodes={"addresses": [f"{ips['n1']}:7101"]})))
    time.sleep(0.2)


def gate(wait: str) -> str:
    return str(site.run("status", "--may-restart=n2", "--no-reserve", f"--wait={wait}").stdout.strip())


with ThreadPoolExecutor(1) as other_thread:  # So that this one stays where every node is in reach.
    line = other_thread.submit(connect).result()
with repeatedly(report):
    wait_until(lambda: any(node["unreachable_by"] for node in site.status()["nodes"]), "the report")
    before = gate("30s")
    sh(f"ip -n n0 route add blackhole {ips['n1']}")
    give_up_at = time.monotonic() + 40
    while (
        "n1 is out of reach of some clients' machines" not in (during := gate("0s"))
        and time.monotonic() < give_up_at
    ):
        time.sleep(0.5)
    sh(f"ip -n n0 route del blackhole {ips['n1']}")
    after = gate("30s")
verdict(
    not (before.startswith("Yes") and "clients' machines" in during and after.startswith("Yes")),
    f"before: {before} During the cut: {during} After: {after}",
)
