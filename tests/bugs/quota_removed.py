"""A quota stops counting an object when it is removed, but nodes keep its space while it is leased or being
read.

So a tenant with room for one object empties the pool. Leased: the unmodified client puts, looks up and
removes, over and over. Pinned: a caller begins to read each object, takes its bytes slowly, and removes it;
no lease bounds that.
Passes if the victim loses nothing to either.
"""

import contextlib
import socket
import threading
import time

from harness import MIB, missing, save
from lib import TOKEN, NodeLine, Raw, key_of, new_pool, quota, tenant
from raw_writer import put
from verdict import verdict

EVIL, DATA, slow_readers = "evil/model", bytes(24 * MIB), []
pool = new_pool(nodes=6, memory="128MiB", token=TOKEN)
pool.run("quota", "evil/*", "32MiB")
token, victim, evil = pool.token("--write=evil/*"), tenant(pool, "chat"), tenant(pool, "evil", timeout=3)


def cycle(prefix, look_up):
    end = time.monotonic() + 15
    for i in range(60):
        if time.monotonic() > end:
            break
        evil.put(f"{prefix}{i}", DATA)
        if look_up:
            evil.lookup([f"{prefix}{i}"])
        evil.remove(f"{prefix}{i}")


def read_slowly():
    while True:
        for reader in list(slow_readers):
            with contextlib.suppress(OSError):
                reader.socket.recv(32 << 10, socket.MSG_DONTWAIT)
        time.sleep(0.05)


def pin_and_remove(name):
    with contextlib.suppress(ConnectionError), Raw(pool.address, token, EVIL) as meta:
        if target := put(meta, token, EVIL, key_of(name, EVIL), DATA):
            slow_readers.append(reader := NodeLine(target.node, token, EVIL))
            reader.socket.setblocking(False)
            reader.open_read(key=key_of(name, EVIL), replica=target.replica, length=len(DATA))
            time.sleep(0.3)
            evil.remove(name)


objects = save(victim, "v", 60, 4 * MIB)
cycle("plain", look_up=False)
assert not missing(victim, objects), "without the lookups, that costs the victim nothing"
time.sleep(0.5)
cycle("leased", look_up=True)
to_leases = len(missing(victim, objects))

for key in objects:
    victim.remove(key)
time.sleep(3)
objects = save(victim, "w", 60, 4 * MIB)
threading.Thread(target=read_slowly, daemon=True).start()
for i in range(30):
    pin_and_remove(f"pinned{i}")
time.sleep(11)
print(
    f"after the longest lease, nodes hold {pool.total('memory_used_bytes') // MIB} MiB and the quota shows:",
    quota(pool),
)
to_pins = len(missing(victim, objects))
verdict(
    to_leases or to_pins, f"the victim lost {to_leases} of 60 to leases, and {to_pins} of 60 to slow reads"
)
