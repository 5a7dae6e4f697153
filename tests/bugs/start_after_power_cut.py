"""A metadata server that starts while etcd has no quorum still exits after 15 s, if etcd's member has restarted too.

That is the usual way to lack a quorum: after a power cut, one machine of three boots first. A member that starts
without a quorum accepts connections but answers no request, so Gateway::HasHeldPool never says yes.
Passes if the server is still waiting after 25 s. With `control`, the member has kept running.
"""

import contextlib
import subprocess
import sys
import tempfile
from pathlib import Path

from harness import Pool, start
from verdict import verdict

pool = Pool(Path(tempfile.mkdtemp()), meta=3, nodes=2)
pool.up()
old, member = pool["meta-a"], pool["etcd-a"]
command = Path(f"/proc/{member.pid}/cmdline").read_text().split("\0")[:-1]
pool.kill(*pool.names("meta"), "etcd-b", "etcd-c")
if "control" not in sys.argv:
    pool.kill(member.name)
    etcd = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
members = ",".join(each.listen for each in pool.servers("etcd"))
server = start("meta", f"--name={old.name}", f"--listen={old.listen}", f"--etcd={members}")
with contextlib.suppress(subprocess.TimeoutExpired):
    server.wait(timeout=25)
assert "control" in sys.argv or etcd.poll() is None
ended = server.poll() is not None
verdict(ended, f"the server has exited: {server.stderr.read()[-200:]}" if ended else "the server is waiting")
