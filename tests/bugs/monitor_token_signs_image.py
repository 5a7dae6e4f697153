"""A wrong token still costs a node its memory, if it is the pool's monitoring token.

That is put in a running node's file by mistake, and the node is stopped. The operator puts the right token
back, and starts it. Passes if every object is then read. With `control`, the wrong token is a tenant's.
"""

import sys
import time

from harness import MIB, free_address, missing, save
from lib import TOKEN, new_pool
from verdict import verdict

pool, listen = new_pool(nodes=0, replicas=1, token=TOKEN), free_address()
file = pool.dir / "node-token"


def write(token: str) -> None:
    (pool.dir / "next").write_text(token)
    (pool.dir / "next").rename(file)
    time.sleep(2)


write(TOKEN)
node = pool.add_node("n", "--token-file", file, listen=listen)
objects = save(pool.client(), "k", 10, MIB)
write(pool.token("--write=chat/*" if "control" in sys.argv else "--monitor"))
node.terminate()
assert node.wait() == 0
write(TOKEN)
pool.add_node("n", "--token-file", file, listen=listen)
lost = missing(pool.client(), objects)
print(*(line for _, lines in pool.logs() for line in lines if "tokens" in line), sep="\n")
verdict(lost, f"{len(lost)} of {len(objects)} objects are gone")
