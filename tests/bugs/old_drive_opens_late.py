"""A drive of 0.2.0 does not open at its node's first start in this release, and does at the next.

Its file system is read-only for that one start. It then looks like a drive that was away, and is withheld
until `kvtarn release NODE`. Passes if, without that, nothing misses and nothing removed is back.
  control  It is writable.
  dated    The drive is of 0.3.0.
  kill     No memory is kept from that start.
  removed  A third of the keys are removed meanwhile.
  many     So they are, and then 9,000 others.
  rebuild  The index is lost meanwhile.
"""

import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import wait_until
from verdict import verdict

sys.path.insert(0, str(Path(__file__).parents[1] / "formats"))
from fleet import NODES  # type: ignore[import-not-found]
from stored_pool import StoredPool  # type: ignore[import-not-found]

release = "7bf192d" if "dated" in sys.argv else "7b3d991"
pool = StoredPool.load(release + ("-killed" if "kill" in sys.argv else "-stopped"), Path(tempfile.mkdtemp()))
fleet, node = pool.fleet, NODES[0]
drive = fleet.dir / node / "ssd"


def has_failed() -> bool:
    return any(each["ssd_failed"] for each in fleet.status()["nodes"])


subprocess.run(["mount", "--bind", "-o", "rw" if "control" in sys.argv else "ro", drive, drive], check=True)
fleet.start(*NODES, *fleet.metas)
fleet.wait_ready()
wait_until(lambda: "control" in sys.argv or has_failed(), "the drive to be reported")
if "removed" in sys.argv or "many" in sys.argv:
    for item in pool.items[::3]:
        assert fleet.client(item.namespace).remove(item.pool_key())
        item.gone = True
if "many" in sys.argv:
    with ThreadPoolExecutor(32) as threads:
        assert all(threads.map(fleet.client(item.namespace).remove, (f"none{i}" for i in range(9000))))
if "rebuild" in sys.argv:
    fleet.stop(*fleet.metas)
    fleet.start(*fleet.metas)
    fleet.wait_ready()
fleet.stop(node, number=signal.SIGKILL if "kill" in sys.argv else signal.SIGTERM)
subprocess.run(["mount", "-o", "remount,bind,rw", drive], check=True)
fleet.start(node)
fleet.wait_ready()
wait_until(lambda: not has_failed(), "the drive to open")
deadline = time.monotonic() + 20
while (wrong := pool.misread(pool.items)) and time.monotonic() < deadline:
    time.sleep(0.5)
print("problems:", fleet.status()["problems"])
if wrong:
    fleet.run("release", node)
    wait_until(lambda: not pool.misread(pool.items), "the released objects, and no removed one")
verdict(
    bool(wrong),
    f"{len(wrong)} of {len(pool.items)} keys were read wrongly until `kvtarn release`: {wrong[:3]}",
)
