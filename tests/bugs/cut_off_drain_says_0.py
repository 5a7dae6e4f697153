"""A drain exits with 0 on its node's old counts, if that node cannot reach the metadata servers.

Six nodes become five. One more is drained, and keeps its pieces. Its link to the metadata server breaks, and
another node dies. Passes if a 0 from `kvtarn drain` means that stopping the node loses nothing. `control`
leaves the link alone.
"""

import subprocess
import sys

from harness import MIB, missing, save, wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=5)
leaver = pool.add_node("leaver", group=4242)
pool.wait_healthy()
objects = save(client := pool.client(near_copies=False), "key", 12, MIB)
pool.run("retire", "store-e")
assert "it can be stopped" in pool.run("drain", "leaver").stdout
port = pool["meta-a"].listen.rpartition(":")[2]
rule = f"OUTPUT -p tcp --dport {port} -m owner --gid-owner 4242 -j DROP".split()
if "control" not in sys.argv:
    subprocess.run(["iptables", "-A", *rule], check=True)
pool.kill("store-b")
drain = pool.run("drain", "leaver", "--timeout=10s", code=None)
print(drain.stdout, drain.stderr)
subprocess.run(["iptables", "-F"], check=True)
wait_until(lambda: not missing(client, objects), "every object to be readable while the node runs")
if drain.returncode == 0:
    leaver.terminate()
    leaver.wait()
lost = missing(client, objects)
verdict(
    bool(lost),
    f"the drain exited with {drain.returncode}, and {len(lost)} of {len(objects)} objects cannot be read",
)
