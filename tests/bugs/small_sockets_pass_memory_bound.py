"""Paused readers of a node's drives take it far past its bound, if their sockets take little.

The kernel keeps sockets that small when the machine's TCP is short of memory. What a socket has not taken
stays in a drive's buffer. This is `readers_pass_memory_bound`, with its arguments, on sockets of 64 KiB.
"""

import runpy
from pathlib import Path

for direction in ("tcp_wmem", "tcp_rmem"):  # Of this script's own network.
    Path("/proc/sys/net/ipv4", direction).write_text("4096 65536 65536")
runpy.run_path(str(Path(__file__).with_name("readers_pass_memory_bound.py")), run_name="__main__")
