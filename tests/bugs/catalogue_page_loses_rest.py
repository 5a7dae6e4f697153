"""One bad page in the middle of an SSD's catalogue loses every intact row behind it, for good.

docs/ssd.md says that a garbled catalogue is rebuilt from the rows that are intact. The scan stops at the
first page that SQLite rejects, and the file is then replaced by one with the rows before it. A page holds
about 25 rows.

Passes if at most 5% of the objects are lost. catalogue_page_loses_rest [control] damages nothing.
"""

import signal
import struct
import sys

from harness import KIB, missing, save
from lib import new_pool
from verdict import verdict

NODE, PAGE, LEAF = "store-a", 4096, 13
pool = new_pool(nodes=1, replicas=1, memory="1MiB", ssd="64MiB")
client = pool.client()
objects = save(client, "o", 3000, 8 * KIB)
pool.kill(NODE, number=signal.SIGTERM)

with open(pool[NODE].dir / "catalogue.db", "r+b") as file:
    data = file.read()
    root = data[PAGE : 2 * PAGE]  # Of the one table. Each of its cells begins with the number of a leaf.
    cell = struct.unpack_from(">H", root, 12 + 2 * (struct.unpack_from(">H", root, 3)[0] // 2))[0]
    middle = (struct.unpack_from(">I", root, cell)[0] - 1) * PAGE
    assert data[middle] == LEAF
    if not sys.argv[1:]:
        file.seek(middle)
        file.write(bytes(PAGE))
pool.restart(NODE)
pool.wait_healthy()
lost, rows = len(missing(client, objects)), struct.unpack_from(">H", data, middle + 3)[0]
verdict(lost > len(objects) / 20, f"the page held {rows} rows, and {lost} of {len(objects)} objects are lost")
