"""A node's work grows with the square of its line: with thousands of honest readers waiting, it delivers next
to nothing.

Each asks for 256 KiB at a time from a node capped at 250 MB/s. Passes at 80% of the cap or more.
line_quadratic [READERS=8000]
"""

import select
import sys
import time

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
poll, lines, sink = select.epoll(), {}, bytearray(SIZE)
for _ in range(readers):
    line = NodeLine(where.node, "", "default")
    line.left, line.lacking, lines[line.socket.fileno()] = 0, SIZE, line
    poll.register(line.socket, select.EPOLLIN)
for line in lines.values():
    line.open_read(**read)


def bytes_per_second(seconds):
    began, moved = time.monotonic(), 0
    while time.monotonic() < began + seconds:
        for fd, _ in poll.poll(0.05):
            line = lines[fd]
            if line.left:
                got = line.socket.recv_into(sink, line.left)
                line.left, moved = line.left - got, moved + got
                line.lacking -= got
            else:
                heard = line.get()
                line.left = sum(data.length for data in heard.data)
                assert not heard.ends, heard
                line.receipts = [{"flow": data.flow, "until": SIZE} for data in heard.data]
            if not line.lacking:
                again, line.lacking = line.numbered(**read), SIZE
                line.tell(
                    receipts=line.receipts, reads=[again], pulls=[{"flow": again["flow"], "until": SIZE}]
                )
    return moved / (time.monotonic() - began)


bytes_per_second(2)
rate = bytes_per_second(6)
verdict(
    rate < 0.8 * CAP,
    f"with {readers} readers waiting, the node delivers {rate / 1e6:.0f} MB/s, {rate / CAP:.0%} of its cap",
)
