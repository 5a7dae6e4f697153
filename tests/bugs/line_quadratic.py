"""A node's work grows with the square of its line: with thousands of honest readers waiting, it delivers next
to nothing.

Each asks for 256 KiB at a time from a node capped at 250 MB/s. Passes at 80% of the cap or more.
line_quadratic [READERS=8000]
"""

import select
import sys
import time
from typing import Any

from greedy import FORK, start
from harness import KIB, save
from harness.wire import NodeLine
from lib import Raw, key_of, new_pool
from verdict import verdict

CAP, SIZE, readers = 250_000_000, 256 * KIB, int(sys.argv[1]) if sys.argv[1:] else 8000
pool = new_pool(nodes=1, memory="64MiB", node_flag=[f"--max-rate={CAP}"])
save(pool.client(), "p", 1, SIZE)
key = key_of("p-0", "default")
where = Raw(pool.address, "", "default").locations([key])[0][0]
read = {"key": key, "replica": where.replica, "length": SIZE}
moved = FORK.Value("q", 0)


def read_on(connected: Any, count: int) -> None:
    poll, lines = select.epoll(), {}
    for _ in range(count):
        line = NodeLine(where.node, "", "default")
        lines[line.socket.fileno()] = line
        poll.register(line.socket, select.EPOLLIN)
    connected.set()
    begin.wait()
    for line in lines.values():
        line.open_read(**read)
    while True:
        for fd, _ in poll.poll():
            line = lines[fd]
            for data in line.hear().data:
                moved.value += data.length
                if len(line.flows[data.flow].data) == SIZE:
                    line.flows.clear()
                    line.open_read(**read)


begin = FORK.Event()
process = start(read_on, readers)
begin.set()
time.sleep(2)
before, began = moved.value, time.monotonic()
time.sleep(6)
rate = (moved.value - before) / (time.monotonic() - began)
assert process.is_alive(), "the node hung up on a reader"
verdict(
    rate < 0.8 * CAP,
    f"with {readers} readers waiting, the node delivers {rate / 1e6:.0f} MB/s, {rate / CAP:.0%} of its cap",
)
