"""The systemd units' stop hook does not ask about its own node, if a variable gives that node's name.

docs/settings.md says that a variable beats the file, and a unit's Environment= reaches ExecStop too. Node `b`
is away, so `a` must not stop. The script runs the unit's ExecStop line with a wait of 5 s. Passes if it waits
and says no. It exits with 2 at once instead, which the unit ignores. With `yes`, the shared file names `b`,
and the hook says yes. With `control`, the name is in the file. With `token`, the pool has a token, which only
the file's `token-file` gives.
"""

import subprocess
import sys
import time

from harness import KIB, missing, run, save, start, wait_until
from lib import TOKEN, new_pool
from verdict import verdict

pool = new_pool(nodes=2, replicas=2, **({"token": TOKEN} if "token" in sys.argv else {}))
other = pool.add_node("b")
name = 'name = "a"' if "control" in sys.argv else 'name = "b"' if "yes" in sys.argv else ""
env = {} if "control" in sys.argv else {"KVTARN_NAME": "a"}
config = pool.dir / "node.toml"
config.write_text(f'{name}\nlisten = "127.0.0.1:7101"\naddress = ["{pool.address}"]\nmemory = "64MiB"\n')
if "token" in sys.argv:
    config.write_text(f'{config.read_text()}token-file = "{pool.dir}/token"\n')
node = start("node", "--config", config, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
wait_until(lambda: sum(n["up"] and not n["unattached_shards"] for n in pool.status()["nodes"]) == 4, "nodes")
objects = save(pool.client(), "k", 40, 300 * KIB)
pool.run("status", "--may-restart=b", "--wait=30s")
other.terminate()
other.wait()

began = time.monotonic()
hook = run("status", "--may-restart-config", config, "--wait", "5s", env=env, code=None)
took = time.monotonic() - began
print(hook.stdout, hook.stderr)
if hook.returncode == 3:
    verdict(False, f"the hook held the stop up for {took:.1f} s")
node.terminate()
node.wait()
lost = missing(pool.client(timeout=0.5), objects)
verdict(
    True, f"the hook exited with {hook.returncode} in {took:.1f} s; {len(lost)} of 40 objects cannot be read"
)
