"""A leaked token outlives its revocation, by taking all of a metadata server's file descriptors.

Nothing limits a token's connections. The server then cannot open its token file, so the old token stays in
force, and it logs nothing of that. Its limit is lowered here to 4,096, to keep the run small. The server wins
if it happens to close a descriptor just before it looks, so this does not show in every run.
Passes if, 5 s after the token was replaced, no connection that was opened under it is served.
"""

import contextlib
import resource
import threading
import time

from harness import KIB, save
from lib import TOKEN, Message, Raw, key_of, new_pool, tenant
from verdict import verdict

pool = new_pool(nodes=2, token=TOKEN)
leaked, meta = pool.token("--write=chat/*"), pool.servers("meta")[0]
save(tenant(pool, "chat"), "v", 1, KIB)
resource.prlimit(meta.pid, resource.RLIMIT_NOFILE, (4096, 4096))
lines = [Raw(meta.listen, leaked, "chat/model")]


def keep_connecting():
    """Ends up waiting to be accepted, and so takes any descriptor that comes free."""
    with contextlib.suppress(OSError, AssertionError):
        while len(lines) < 5000:
            lines.append(Raw(meta.listen, leaked, "chat/model"))


for _ in range(4):
    threading.Thread(target=keep_connecting, daemon=True).start()
count = 0
while count != len(lines):
    count = len(lines)
    time.sleep(2)

lines[0].put(Message(explain=dict(key=key_of("v-0", "chat/model"))))
assert lines[0].get().HasField("explanation"), "the first connection should be served until the revocation"
(pool.dir / "next").write_text("the-next-pool-token-of-these-scripts")
(pool.dir / "next").rename(pool.dir / "token")
time.sleep(5)
served = False
with contextlib.suppress(OSError):
    lines[0].put(Message(explain=dict(key=key_of("v-0", "chat/model"))))
    served = lines[0].get().HasField("explanation")
verdict(served, f"with {len(lines)} connections open, the old token is still served after 5 s: {served}")
