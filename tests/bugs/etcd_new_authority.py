"""The certificate authority is replaced as docs/security.md says, and the metadata servers lose etcd for a
day.

libcurl keeps the ca.crt that it first read for 24 hours, so the new authority is not trusted, and the old
one, which may have been stolen, still is. The pool serves on, but the next death of a metadata server is
never failed over.
Passes if the servers still reach etcd, and every object can be read after that death.
"""

import shutil
import sys
import tempfile
import time
from pathlib import Path

from harness import KIB, Pool, missing, save
from lib import TOKEN, new_pool
from verdict import verdict

other = new_pool(nodes=0, tls=True)  # Only for its certificates.
other.down()
pool = Pool(Path(tempfile.mkdtemp()), meta=3, nodes=3, token=TOKEN)
pool.up()
client, old, new = pool.client(timeout=1), pool.dir / "tls", other.dir / "tls"
objects = save(client, "v", 30, 64 * KIB)


def restart_in_turn(role):
    for name in pool.names(role):
        pool.restart(name)
        time.sleep(2)


(old / "ca.crt").write_text((old / "ca.crt").read_text() + (new / "ca.crt").read_text())
restart_in_turn("etcd")  # It reads its authorities only when it starts.
if "control" in sys.argv:
    restart_in_turn("meta")
for file in ("tls.crt", "tls.key"):
    shutil.copy(new / file, old)
restart_in_turn("etcd")  # Any other end of the open connections would do.
time.sleep(10)
cut_off = [meta["name"] for meta in pool.status()["meta"] if not meta["etcd_reachable"]]
pool.kill(pool.busiest_leader())
time.sleep(10)
unreadable = len(missing(client, objects))
verdict(
    cut_off or unreadable,
    f"{len(cut_off)} of 3 servers cannot reach etcd; 10 s after one dies, {unreadable} of {len(objects)} objects cannot be read",
)
