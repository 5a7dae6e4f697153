"""One flush that fails for lack of space leaves the SSD "full" until the node restarts, and `status` shows no
problem.

The first failure of a flush is kept, and fails every later commit, which is right. But if it was ENOSPC, each
of those failures counts as a full disk, which is never fatal and never reported. So the SSD takes nothing
more, and no Remove of an object on it is confirmed. A file system that allocates late, as ZFS and NFS do,
reports ENOSPC so. Here a preloaded library fails one fdatasync.

Passes if the SSD works again, or if `status` names it. ssd_full_for_good [control] fails no flush.
"""

import subprocess
import sys
import time

from harness import MIB, missing, payload, save
from lib import new_pool
from verdict import verdict

SHIM = r"""
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, 4095) > 0 && strstr(path, "/segment-") && unlink(getenv("TRIGGER")) == 0) return errno = ENOSPC, -1;
  return syscall(SYS_fdatasync, fd);
}
"""
NODE = "store-a"
pool = new_pool(nodes=1, replicas=1, memory="16MiB")
shim, trigger = pool.dir / "shim.so", pool.dir / "trigger"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-o", shim, "-"], input=SHIM.encode(), check=True)
pool.kill(NODE)
pool.add_node(
    NODE, "--ssd=256MiB", listen=pool[NODE].listen, env={"LD_PRELOAD": str(shim), "TRIGGER": str(trigger)}
)
client = pool.client(timeout=3)
old = save(client, "old", 40, MIB)
if not sys.argv[1:]:
    trigger.touch()
for i in range(60):
    client.put(f"filler-{i}", bytes(MIB))
    time.sleep(0.25)
assert not trigger.exists(), "no segment was flushed"

new = {key: payload(key, MIB) for key in (f"new-{i}" for i in range(60))}
new = {key: data for key, data in new.items() if client.put(key, data).value == "stored"}
evicted, unconfirmed = len(missing(client, new)), sum(not client.remove(key) for key in list(old)[:3])
problems = pool.status()["problems"]
verdict(
    (evicted or unconfirmed) and not problems,
    f"15 s later, {evicted} of {len(new)} new objects were evicted and {unconfirmed} of 3 Removes failed; problems: {problems}",
)
