"""Whoever holds one node can run a command on the machine of the operator who next rolls the pool.

Only a node itself checks its name: the metadata servers take any, and `kvtarn roll` hands it to the
operator's command as $1. In the command of docs/restarts.md that is ssh's first argument, so a node called
`-oProxyCommand=...` has ssh run what it likes, with the keys that may sudo on the whole fleet. A preloaded library lets the unmodified program take such a name. It needs `ssh`, which connects nowhere.
Passes if the command is not run. With the argument `control`, the node has a plain name.
"""

import os
import re
import subprocess
import sys
import time
from pathlib import Path

from harness import start
from racked import ADDRESS, RackedPool
from verdict import verdict

FORGE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>
static void forge(char* bytes, size_t size) {
  const char* plain = getenv("PLAIN");
  for (char* at; (at = memmem(bytes, size, plain, strlen(plain)));) memcpy(at, getenv("FORGED"), strlen(plain));
}
ssize_t send(int fd, const void* bytes, size_t size, int flags) {
  return forge((char*)bytes, size), syscall(SYS_sendto, fd, bytes, size, flags, 0, 0);
}
ssize_t sendmsg(int fd, const struct msghdr* message, int flags) {
  for (size_t i = 0; i < message->msg_iovlen; ++i) forge(message->msg_iov[i].iov_base, message->msg_iov[i].iov_len);
  return syscall(SYS_sendmsg, fd, message, flags);
}
"""
command = re.search(r"kvtarn roll .*--run '(.*)'", Path("docs/restarts.md").read_text())[1]
pool = RackedPool(3, 0, "16MiB")
name = "a-plain-name" if "control" in sys.argv else f"-oProxyCommand=touch {pool.dir}/ran"
# The program itself, with its check of its own name out of the way: a preloaded library renames it in all that it sends.
plain = "z" * len(name)
subprocess.run(
    ["cc", "-shared", "-fPIC", "-xc", "-", "-o", f"{pool.dir}/forge.so"], input=FORGE, text=True, check=True
)
flags = [f"--name={plain}", "--listen=127.0.0.1:7300", f"--address={ADDRESS}", "--memory=16MiB"]
node = start("node", *flags, env={"LD_PRELOAD": f"{pool.dir}/forge.so", "PLAIN": plain, "FORGED": name})
time.sleep(3)
assert node.poll() is None and plain not in pool.cli("status", "--json").stdout, "the name was not forged"

roll = pool.cli("roll", "--nodes-only", "--timeout=10s", "--run", command, code=None)
ran = os.path.exists(f"{pool.dir}/ran")
verdict(ran, f"the node's command was run: {ran}; the roll said {roll.stdout.strip()!r}")
