"""`drain --cancel` and `retire --dead` cannot find a drained node that has been away for an hour.

Its order stays in etcd, so a node that starts under that name takes nothing. The script makes that state at
once, by ordering the drain of a name that the pool does not list. Passes if each command ends the drain.
"""

from harness import wait_until
from harness.wire import Line, Message
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=2)


def is_drained(order: bool = False) -> bool:
    line = Line(pool.address)
    line.put(Message(map_request={"version": 0}))
    latest = line.get().map
    if order and "gone" not in latest.draining:
        line.put(Message(node_order={"node": "gone", "kind": "DRAIN", "as_of": latest.version}))
        line.get()
    return "gone" in latest.draining


for command in (["drain", "gone", "--cancel"], ["retire", "gone", "--dead"]):
    wait_until(lambda: is_drained(order=True), "the order")
    assert all(node["name"] != "gone" for node in pool.status()["nodes"])
    result = pool.run(*command, code=None)
    if result.returncode != 0 or is_drained():
        verdict(True, f"`{command[0]}` exited with {result.returncode}: {result.stderr.strip()}")
verdict(False, "both commands ended the drain")
