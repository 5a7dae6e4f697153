"""A node goes on answering /readyz with 200 when no shard has a leader that knows it, however long that
lasts.

docs/monitoring.md says that a node is ready when each shard's leader knows what it holds. The node looks only
at whether its sessions were once opened. Here the only metadata server is dead for 20 s, which is longer than
it would take to give the node up.
Passes if the node then says 503, and 200 again once the server is back.
"""

import time

from harness import fetch, wait_until
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=2, memory="32MiB")
meta, http = pool.names("meta")[0], pool.servers("node")[0].http
wait_until(lambda: fetch(http, "/readyz")[0] == 200, "the node to have the answer to a heartbeat", 5)
pool.kill(meta)
time.sleep(20)
alone = fetch(http, "/readyz")[0]
pool.restart(meta)
wait_until(lambda: fetch(http, "/readyz")[0] == 200, "the node to be ready again")
verdict(alone == 200, f"20 s after the only metadata server died, the node's /readyz says {alone}")
