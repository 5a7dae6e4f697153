"""Any user of a server can stop its restores and Puts for minutes, with one write to the link files in
/dev/shm.

The victim shares a /dev/shm with the first node; each other node has its own. 10.9.0.x exist only in this
namespace.
Passes if the victim's restores are whole, and within 10 times their normal wait (medians).
"""

import glob
import os
import subprocess
import sys
import time

from harness import BINARY, MIB, payload, turn_near_copies_off, wait_until
from lib import judge_restores, new_pool, time_restores
from verdict import verdict

turn_near_copies_off("its repeated reads must cross the nodes' links")

OWN_SHM = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "-"]
# Entries, in the layout of src/peer/order/ledger.h, of processes that fill the window. They come true one after another.
POISON = """
import struct, sys, time
now, full = time.monotonic_ns(), 2**40
notices = [struct.pack("<qQQqqQQ", now + i * 45_000_000, full, full, 0, 0, full, 0) for i in range(1, 249)]
for path in sys.argv[1:]:
    try:
        with open(path, "r+b") as file:
            file.seek(8 * 56), file.write(b"".join(notices)), print("uid 4242 wrote to", path)
    except PermissionError:
        print("uid 4242 may not write to", path)
"""

# Traffic between two addresses counts as crossing a link.
for words in (
    "addr add 10.9.0.1/32 dev lo",
    "addr add 10.9.0.2/32 dev lo",
    "route replace local 10.9.0.1 dev lo table local src 10.9.0.2",
):
    subprocess.run(["ip", *words.split()], check=True)
pool = new_pool(nodes=2)
pool.kill(*pool.names("node"))
for i in range(6):
    flags = [f"--name=s{i}", f"--listen=10.9.0.1:{7200 + i}", f"--address={pool.address}", "--memory=128MiB"]
    subprocess.Popen([*(OWN_SHM if i else []), BINARY, "node", *flags, "--insecure", "--log-level=error"])
wait_until(
    lambda: sum(n["up"] and not n["unattached_shards"] for n in pool.status()["nodes"]) == 6, "the nodes"
)
time.sleep(2)

victim, keys = pool.client(timeout=5), [f"c{i}" for i in range(8)]
victim.publish(keys, [payload(key, 4 * MIB) for key in keys])
normal = time_restores(victim, keys, 4 * MIB)
files = glob.glob("/dev/shm/**/kvtarn-link-*", recursive=True)
assert files, "nothing has crossed a link"
stranger = ["setpriv", "--reuid=4242", "--regid=4242", "--clear-groups"]
subprocess.run([*stranger, os.path.realpath(sys.executable), "-I", "-c", POISON, *files], check=True)
time.sleep(1)
verdict(*judge_restores(normal, time_restores(victim, keys, 4 * MIB, limit_s=8)))
