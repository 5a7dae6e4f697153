"""A leaked pool token outlives its replacement, by taking all of a metadata server's file descriptors.

Seats never refuses the pool's own token, so the server cannot open its token file. It shows only at times.
Passes if, 5 s after the token was replaced, no connection that was opened under it is served.
With `control` the leaked token is a narrow one, as in revoked_token_holds_on.py.
"""

import contextlib
import resource
import sys
import threading
import time

from harness import KIB, save
from lib import TOKEN, Message, Raw, key_of, new_pool, tenant
from verdict import verdict

pool = new_pool(nodes=2, token=TOKEN)
leaked = pool.token("--write=chat/*") if "control" in sys.argv else TOKEN
meta = pool.servers("meta")[0]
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
