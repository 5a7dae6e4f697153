"""A server that has run out of descriptors refuses honest logins as "passed on by another program".

The caller is on another machine, and both ends of its connection are translated, as for a node in a
container. The node has one descriptor left, which the connection takes. Passes if the login is not refused,
and the same login is admitted once the node has descriptors again.
"""

import itertools
import os
import resource

from harness import wait_until
from harness.wire import Line
from hosts import Site
from verdict import verdict

site = Site()
site.start_metadata()
address = f"{site.machine('far', 2)}:7101"
node = site.node("node", f"--listen={address}", on="far")
wait_until(lambda: all(site.log(f"meta-{i}").count("node is present") for i in range(3)), "the node to join")


def log_in() -> str:
    ends = {"address": address, "server_end": "192.0.2.1:7101", "caller_end": "172.29.0.2:40000"}
    try:
        with Line(address, "NodeMessage", site.token_file.read_text().strip(), addressee=ends) as line:
            return line.rejection or "admitted"
    except ConnectionError:
        return "hung up"


limits = resource.prlimit(node.pid, resource.RLIMIT_NOFILE)
for _ in range(3):
    taken = set(map(int, os.listdir(f"/proc/{node.pid}/fd")))
    first_free = next(number for number in itertools.count() if number not in taken)
    resource.prlimit(node.pid, resource.RLIMIT_NOFILE, (first_free + 1, limits[1]))
    try:
        starved = log_in()
        break
    except TimeoutError:
        # The node's own trial may have taken the last descriptor first. Then the login was never accepted.
        assert os.path.lexists(f"/proc/{node.pid}/fd/{first_free}")
    finally:
        resource.prlimit(node.pid, resource.RLIMIT_NOFILE, limits)
afterwards = log_in()
verdict(
    starved not in ("hung up", "admitted") or afterwards != "admitted",
    f"with no descriptor to spare: {starved}; afterwards: {afterwards}",
)
