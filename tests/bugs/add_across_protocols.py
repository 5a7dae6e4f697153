"""`kvtarn add` changes a local pool that still runs another protocol, and does not exit with 5.

`add node` waits a minute, and never names the protocol. The node stays in pool.json, so the next `up` starts
it. A valve makes the metadata server seem older. Passes if `add node` and `add meta` exit with 5, name both
protocols, and leave pool.json alone.
"""

from harness import Valve
from harness.wire import PROTOCOL
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=2)
valve = Valve(pool.address)
valve.protocols_behind = 1
file = pool.dir / "pool.json"
file.write_text(before := file.read_text().replace(f'"{pool.address}"', f'"{valve.address}"'))
for role in ("node", "meta"):
    result = pool.run("add", role, code=None)
    named = f"version {PROTOCOL - 1} and the caller version {PROTOCOL}" in result.stderr
    if result.returncode != 5 or not named or file.read_text() != before:
        verdict(True, f"`add {role}` exited with {result.returncode}, and pool.json lists {pool.names()}")
verdict(False, "both exited with 5, and changed nothing")
