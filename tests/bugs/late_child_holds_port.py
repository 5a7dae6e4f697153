"""`kvtarn restart` leaves a node stopped, because the node's last child still holds its port.

A node that keeps its memory starts `kvtarn release-memory` as it exits. Here that child gets its core late.
Passes if the restart succeeds and the object is still there. With `control`, the child is not delayed.
"""

import os
import subprocess
import sys
import tempfile

from harness import MIB, missing, save
from lib import new_pool
from verdict import verdict

LATE_CHILD = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
static int is_node;
__attribute__((constructor)) static void init(int argc, char** argv) {
  is_node = argc > 1 && !strcmp(argv[1], "node");
}
pid_t fork(void) {
  pid_t pid = ((pid_t (*)(void))dlsym(RTLD_NEXT, "fork"))();
  if (pid == 0 && is_node) sleep(2);
  return pid;
}
"""

library = f"{tempfile.mkdtemp()}/late.so"
subprocess.run(["cc", "-shared", "-fPIC", "-xc", "-", "-o", library], input=LATE_CHILD, text=True, check=True)
if "control" not in sys.argv:
    os.environ["LD_PRELOAD"] = library
pool = new_pool(nodes=1, replicas=1, memory="16MiB")
objects = save(pool.client(), "key", 1, MIB)
restart = pool.run("restart", "store-a", code=None)
if restart.returncode != 0:
    verdict(True, restart.stderr.strip())
pool.wait_healthy()
lost = missing(pool.client(), objects)
verdict(bool(lost), f"the node restarted, and lost {len(lost)} objects")
