"""`kvtarn up` starts a pool that was made with a token without one, and says nothing, if DIR/token has gone.

Any user of the machine can then read what was on its SSDs. Passes if `up` refuses, or a caller with no token
is rejected.
"""

import time

import kvtarn
from harness import MIB, save
from lib import TOKEN, new_pool, tenant
from verdict import verdict

pool = new_pool(nodes=2, memory="16MiB", ssd="256MiB", token=TOKEN)
objects = save(tenant(pool, "bank"), "v", 40, MIB)
time.sleep(2)
pool.down()
(pool.dir / "token").unlink()
up = pool.run("up", "--detach", code=None)
try:
    stranger = pool.client(namespace="bank/model", token=None, timeout=2)
    read = sum(stranger.get(key) == data for key, data in objects.items()) if up.returncode == 0 else 0
except kvtarn.Rejected:
    read = 0
print(up.stdout + up.stderr)
verdict(
    read,
    f"`up` exited with {up.returncode}, and a caller with no token read {read} of {len(objects)} objects",
)
