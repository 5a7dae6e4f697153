"""A quota evicts a tenant's live objects for the space of objects whose Clear has been confirmed.

A tenant has a small namespace that it still wants, and a large one that is obsolete. The operator runs
`kvtarn clear` on the large one, and then gives the tenant a quota of twice what it now takes. Passes if every
object of the small one can still be read. With `control`, ten seconds pass between the two commands.
"""

import sys
import tempfile
import time
from pathlib import Path

from harness import KIB, Pool, missing, save
from verdict import verdict

count = next((int(word) for word in sys.argv[1:] if word.isdigit()), 100_000)
pool = Pool(Path(tempfile.mkdtemp()), meta=3, nodes=3, memory="256MiB")
pool.up()
pool.run("quota", "chat/*", "100GiB")
wanted, obsolete = pool.client(namespace="chat/wanted"), pool.client(namespace="chat/obsolete")
objects = save(wanted, "key", 200, 64 * KIB)
for first in range(0, count, 500):
    assert all(
        result.cached for result in obsolete.publish([f"k{first + i}" for i in range(500)], [b"x"] * 500)
    )
time.sleep(3)
print(pool.run("clear", "chat/obsolete").stdout, end="")
if "control" in sys.argv:
    time.sleep(10)
print(pool.run("quota", "chat/*", "50MiB").stdout, end="")
time.sleep(3)
print(pool.run("quota").stdout, end="")
lost = missing(wanted, objects)
verdict(
    lost, f"{len(lost)} of {len(objects)} objects were evicted from a tenant that takes half of its quota"
)
