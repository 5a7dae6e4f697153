"""A read-only token takes as much of a metadata server's memory as it likes: 256 KiB for each connection,
with no limit.

Each connection sends all but the last byte of a frame. One address can open some 60,000, which is 15 GiB;
this opens 8,000.
Passes if the server grows by less than 512 MiB. Turning connections away will do.
"""

import contextlib

from harness import KIB, MIB, missing, peak_memory, save
from harness.wire import frame
from lib import TOKEN, Raw, new_pool, tenant
from verdict import verdict

pool = new_pool(nodes=2, token=TOKEN)
token, victim, meta = pool.token("--read=evil/*"), tenant(pool, "chat"), pool.servers("meta")[0]
objects = save(victim, "v", 8, 64 * KIB)
before, lines, unfinished = peak_memory(meta.pid), [], frame(bytes(256 * KIB))[:-1]
with contextlib.suppress(OSError, AssertionError):
    while len(lines) < 8000:
        lines.append(Raw(meta.listen, token, "evil/model"))
for line in lines:
    with contextlib.suppress(OSError):
        line.send_bytes(unfinished)
assert not missing(victim, objects)
growth = peak_memory(meta.pid) - before
verdict(
    growth > 512 * MIB,
    f"{len(lines)} connections grew the server from {before // MIB} by {growth // MIB} MiB",
)
