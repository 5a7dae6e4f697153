"""A read-only token holds the restart gate at no, by saying that it cannot reach a sound node.

Passes if the gate lets another node restart within 10 s. With `control`, the client names no node.
"""

import sys
import time

from harness import KIB, repeatedly, save
from lib import TOKEN, Message, Raw, framed, new_pool, tenant
from verdict import verdict

LIAR = "liar/model"
pool = new_pool(nodes=3, token=TOKEN)
save(tenant(pool, "chat"), "k", 20, KIB)
line = Raw(pool.address, pool.token(f"--read={LIAR}"), LIAR)
named = [] if "control" in sys.argv else [pool["store-a"].listen]


def report() -> None:
    line.send_bytes(framed(Message(unreachable_nodes={"addresses": named})))
    time.sleep(0.2)


with repeatedly(report):
    time.sleep(4)  # Nobody is believed about a node that has just arrived.
    gate = pool.run("status", "--may-restart", "store-b", "--wait=10s", code=None)
verdict(gate.returncode, (gate.stdout + gate.stderr).strip().splitlines()[-1])
