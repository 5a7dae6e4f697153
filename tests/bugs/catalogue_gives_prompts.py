"""Any user of a node's machine finds out what is in other tenants' prompts, by testing guesses against the
SSD's catalogue.

SQLite makes catalogue.db and its log with mode 644, in a folder of mode 755, and each row holds a key's
digest. The user needs no token, and the pool sees nothing of it. Passes if no secret is found.
"""

import hashlib
import os
import random
import struct
import subprocess
import time
from pathlib import Path

import kvtarn
from harness import MIB, save
from lib import TOKEN, new_pool
from verdict import verdict

FOLDER = Path("/dev/shm/var-lib-kvtarn")
BANK = kvtarn.namespace_for("m", revision="1", dtype="bf16", layout="l", tenant="bank")
os.umask(0o022)  # As under systemd, and in a container.
FOLDER.mkdir(0o755)  # As StateDirectory= and the kubelet make it.
pool = new_pool(nodes=0, memory="16MiB", replicas=1, token=TOKEN)
pool.add_node("gpu-17", "--ssd=256MiB", folder=FOLDER)


def key_for(pin):
    return kvtarn.chunk_keys(list(f"You are a teller. User: my PIN is {pin:04}.".ljust(256).encode()))[0]


def digest_of(key):
    return hashlib.sha256(struct.pack("<Q", len(BANK)) + BANK.encode() + key).digest()


secrets = random.Random(1).sample(range(10_000), 5)
bank = pool.client(namespace=BANK, token=pool.token("--write=bank/*"))
assert all(bank.put(key_for(pin), bytes(MIB)).value == "stored" for pin in secrets)
save(bank, "later", 40, MIB)  # These push them to the SSD.
time.sleep(1)

as_stranger = ["setpriv", "--reuid=4242", "--regid=4242", "--clear-groups"]
seen = subprocess.run([*as_stranger, "cat", *FOLDER.glob("catalogue*")], capture_output=True).stdout
found = [pin for pin in range(10_000) if digest_of(key_for(pin))[:8] in seen]
print("the victim's users typed", sorted(secrets), "and uid 4242 finds", found)
verdict(found, f"{len(found)} of 5 secrets were found, in {len(seen)} bytes that anybody may read")
