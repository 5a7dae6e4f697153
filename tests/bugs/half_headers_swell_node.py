"""A read-only token makes a node of 64 MiB take over half a gigabyte, with frames that it never finishes.

A node keeps up to 64 KiB of an unfinished header for each connection, and one token may have all its 20,000.
A metadata server counts such bytes against the token, but a node does not. Nor are they paced, as finished
requests are.

Passes if the node stays within its --memory, 3% and 128 MiB. With `control`, as many connections send
nothing.
"""

import struct
import sys
import time
from pathlib import Path

from lib import TOKEN, NodeLine, new_pool
from verdict import verdict

EVIL, MEMORY_MIB, CONNECTIONS, HEADER_BYTES = "evil/model", 64, 8000, 64 << 10
pool = new_pool(nodes=1, replicas=1, memory=f"{MEMORY_MIB}MiB", token=TOKEN)
token, node = pool.token(f"--read={EVIL}"), pool["store-a"]
lines = [NodeLine(node.listen, token, EVIL) for _ in range(CONNECTIONS)]
for line in [] if "control" in sys.argv else lines:
    line.send_bytes(struct.pack("<I", HEADER_BYTES) + bytes(HEADER_BYTES - 1))
time.sleep(2)
peak = int(Path(f"/proc/{node.pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
bound = int(MEMORY_MIB * 1.03) + 128
verdict(
    peak > bound,
    f"with {CONNECTIONS} connections of one token the node took {peak} MiB; its bound is {bound}",
)
