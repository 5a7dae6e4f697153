"""In a pool with a token or TLS, a child that is forked while its parent's client is opening connections can
hang for ever.

The parent's threads hold one of OpenSSL's locks just then, and the child inherits it locked. Its first call
never ends, whatever its timeout. Here the parent forks within 8 ms of starting a new client's first restore,
and the child gets one object. Arguments: `tls` for TLS as well, or `open` for the control, a pool with no
token.
Passes if every child ends within 8 s, with a timeout of 2 s.
"""

import os
import random
import signal
import sys
import time

import kvtarn
from harness import MIB, save
from lib import TOKEN, new_pool
from verdict import verdict

token = None if "open" in sys.argv else TOKEN
pool = new_pool(
    nodes=6, **({"token": token} if token else {}), **({"tls": True} if "tls" in sys.argv else {})
)
objects = save(pool.client(), "v", 4, 2 * MIB)
buffers = [bytearray(2 * MIB) for _ in objects]
tls_dir = pool.dir / "tls" if "tls" in sys.argv else None

forks = hung = 0
end = time.monotonic() + 70
while hung < 3 and time.monotonic() < end:
    with kvtarn.Client(pool.address, timeout=2, token=token, tls_dir=tls_dir) as client:
        call = client.start_restore(list(objects), buffers)
        time.sleep(random.uniform(0, 0.008))
        if (child := os.fork()) == 0:
            try:
                client.get("v-0")
            finally:
                os._exit(0)
        forks += 1
        patience = time.monotonic() + 8
        while not (ended := os.waitpid(child, os.WNOHANG)[0]) and time.monotonic() < patience:
            time.sleep(0.002)
        if not ended:
            hung += 1
            os.kill(child, signal.SIGKILL)
            os.waitpid(child, 0)
        call.result()
verdict(hung, f"{hung} of {forks} children never returned from a get with a timeout of 2 s")
