"""A client waits 30 s on a connection whose handshake was never answered, and dials no other to that node.

    lost_handshake_wedges_client [control]

For 0.2 s a firewall answers the nodes' data with resets, which only they get. A client dials them just
then. The network is whole afterwards, and a new client works at once. The first one goes on restoring in
three threads, with the default timeout. Passes if no call fails that began 2 s or more after the
fault. In `control` the resets go to the client instead.
"""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import kvtarn
from harness import MIB, turn_near_copies_off
from lib import new_pool
from verdict import verdict

turn_near_copies_off("its reads must depend on the nodes that hold the pieces")

pool, data = new_pool(nodes=6, memory="256MiB"), bytes(4 * MIB)
assert pool.client().put("saved", data).cached
client = pool.client(timeout=5)
assert client.lookup(["saved"])


def call(by: kvtarn.Client) -> str | None:
    return by.restore(["saved"], [bytearray(len(data))]).stopped_by


def until_it_works(delay: float) -> list[tuple[float, str]]:
    time.sleep(delay)
    failures = []
    while (began := time.monotonic()) < give_up and (why := call(client)):
        failures.append((began, why))
    return failures


ports = ",".join(pool[name].listen.rpartition(":")[2] for name in pool.names("node"))
way = "--dports" if "control" in sys.argv else "--sports"
rule = f"INPUT -p tcp --tcp-flags PSH PSH -m multiport {way} {ports}".split()
rule += ["-j", "REJECT", "--reject-with", "tcp-reset"]
subprocess.run(["iptables", "-A", *rule], check=True)
give_up = time.monotonic() + 50
threads = [ThreadPoolExecutor().submit(until_it_works, delay) for delay in (0, 0.6, 1.1)]
time.sleep(0.2)
subprocess.run(["iptables", "-D", *rule], check=True)
healed = time.monotonic()
assert call(pool.client(timeout=5)) is None

late = [why for thread in threads for began, why in thread.result() if began > healed + 2]
seconds = time.monotonic() - healed
verdict(bool(late), f"{len(late)} later calls failed {set(late) or ''}; it worked after {seconds:.1f} s")
