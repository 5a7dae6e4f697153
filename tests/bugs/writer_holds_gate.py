"""A token that may write holds the restart gate at no for good, by saying that it cannot reach a sound node.

Such a client may be telling the truth, so the gate must say no at first. Passes if it does, and if it then
says yes to an asker who waits.
"""

import time

from harness import KIB, repeatedly, save, wait_until
from lib import TOKEN, Message, Raw, framed, new_pool, tenant
from verdict import verdict

LIAR = "liar/model"
pool = new_pool(nodes=3, token=TOKEN)
save(tenant(pool, "chat"), "k", 20, KIB)
line = Raw(pool.address, pool.token(f"--write={LIAR}"), LIAR)
named = [pool["store-a"].listen]


def report() -> None:
    line.send_bytes(framed(Message(unreachable_nodes={"addresses": named})))
    time.sleep(0.2)


with repeatedly(report):
    wait_until(lambda: pool.node_status("store-a")["unreachable_by"], "the report")
    first = pool.run("status", "--may-restart", "store-b", code=None)
    later = pool.run("status", "--may-restart", "store-b", "--wait=100s", code=None, timeout=200)
verdict(
    not first.returncode or later.returncode,
    f"at first: {first.stdout.strip()} Later: {later.stdout.strip()}",
)
