"""A read-only token that has long since hung up keeps a metadata server deaf, for good, to clients that
cannot reach a node. `status` is then healthy, the gate lets a second node go, and another tenant's saved
objects cannot be read.

A server keeps 4,096 clients' reports of unreachable nodes, and forgets one only when its connection ends.
That end overtakes the frames that are waiting, so a report that is sent just before it is never forgotten.

Passes if the gate says no, or if all stays readable. With `control`, each report is acted on before its
connection ends. Needs Debian's nftables.
"""

import os
import subprocess
import sys
import time
from signal import SIGTERM

from harness import MIB, save, turn_near_copies_off
from lib import TOKEN, Message, Raw, framed, key_of, new_pool, tenant
from verdict import verdict

turn_near_copies_off("its reads must depend on the nodes that hold the pieces")

EVIL, ENGINES_GROUP = "evil/model", 4321
pool = new_pool(nodes=6, token=TOKEN)
token = pool.token(f"--read={EVIL}")
busy = [Raw(pool.address, token, EVIL) for _ in range(100)]
some_work = framed(Message(complaints=[{"key": key_of("k", EVIL)}] * 1900))
report = framed(Message(ping=True, unreachable_nodes={"addresses": [pool["store-f"].listen]}))
address = pool.address
time.sleep(4)  # Nobody is believed about a node that has just arrived.
for _ in range(20):
    lines = [Raw(address, token, EVIL) for _ in range(400)]
    for line in busy:  # So that the reports have to queue for a few milliseconds.
        line.send_bytes(some_work)
    for line in lines:
        line.send_bytes(report)
        if "control" not in sys.argv:
            line.socket.close()
    for line in lines if "control" in sys.argv else []:
        line.get()
        line.socket.close()
for line in busy:
    line.socket.close()
time.sleep(4)
pool.wait_healthy()

# From here on, the sockets of this process cannot reach store-a. Those of the servers and the commands can.
victim = tenant(pool, "chat", timeout=5)
keys = list(save(victim, "k", 20, MIB))
port = pool["store-a"].listen.rpartition(":")[2]
rule = f"meta skgid {ENGINES_GROUP} tcp dport {port} reject with tcp reset"
table = f"table ip t {{ chain o {{ type filter hook output priority 0; {rule}; }}; }}"
subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
victim.close()
os.setgid(ENGINES_GROUP)
victim = tenant(pool, "chat", timeout=5)


def unreadable() -> int:
    return list(victim.restore(keys, [bytearray(MIB) for _ in keys], past_gaps=True).found).count(False)


assert not unreadable(), "one node's absence should cost nothing"
save(victim, "more", 10, MIB)  # So that the client reports store-a.
time.sleep(4)
print(pool.run("status", group=0).stdout.splitlines()[0])
gate = pool.run("status", "--may-restart", "store-b", code=None, group=0)
if gate.returncode:
    verdict(False, (gate.stdout + gate.stderr).strip())
pool.kill("store-b", number=SIGTERM)
time.sleep(2)
failed = unreadable()
verdict(
    failed, f"the gate said yes, and {failed} of {len(keys)} objects are unreadable while store-b restarts"
)
