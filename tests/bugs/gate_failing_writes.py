"""The gate lets a node restart whose drive takes no writes, and so could not be opened again.

That drive has single copies, and no other node has room for them. Passes if the gate says no until they have
moved.
"""

import resource

from harness import MIB, missing, save, wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=0, replicas=1, memory="16MiB")
node, client = pool.add_node("n", "--ssd=256MiB"), pool.client()
doomed, objects = save(client, "doomed", 1, MIB), save(client, "k", 40, MIB)
pool.run("status", "--may-restart=n", "--wait=60s")
resource.prlimit(node.pid, resource.RLIMIT_FSIZE, (0, 0))
assert all(client.remove(key) for key in doomed)  # Its erasure fails each second.
wait_until(lambda: "SSD" in str(pool.status()["problems"]), "the first error")

answer = pool.run("status", "--may-restart=n", "--wait=5s", code=None)
if answer.returncode == 0:
    verdict(True, f"the gate says: {answer.stdout.strip()}")

pool.add_node("heir", "--memory=256MiB")
pool.run("status", "--may-restart=n", "--wait=90s")
wait_until(lambda: pool.node_status("n")["ssd_failed"], "the drive to be given up")
lost = missing(client, objects)
verdict(lost, f"the gate said no, and then yes; {len(lost)} of {len(objects)} objects are gone")
