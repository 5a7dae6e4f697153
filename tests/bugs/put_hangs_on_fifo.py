"""`kvtarn put KEY - < FIFO` never ends, whatever its --timeout, if the FIFO's writer has already finished.

It opens /dev/stdin anew, and does not read descriptor 0. For a named pipe, that waits for another writer.
Passes if the object is stored within ten times the timeout. In `control`, `cat` reads the FIFO for it.
"""

import os
import subprocess
import sys

from harness import BINARY
from lib import new_pool
from verdict import verdict

pool = new_pool(nodes=2)
os.mkfifo(pool.dir / "fifo")
put = 'timeout 10 "$0" put --dir . --timeout 1s key -'
reader = f"cat < fifo | {put}" if "control" in sys.argv else f"{put} < fifo"
code = subprocess.run(["sh", "-c", f"printf bytes > fifo & {reader}", BINARY], cwd=pool.dir).returncode
assert code in (0, 124)
read = pool.client().get("key")
verdict(read != b"bytes", f"put {'was killed after 10 s' if code else 'ended'}, and the key has {read}")
