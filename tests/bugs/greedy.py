"""Readers that want more than their share of a node's link, and the timing of another's Puts."""

import collections
import contextlib
import multiprocessing
import select
import socket
import statistics
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from harness import KIB, MIB, Pool, payload
from harness.wire import NodeLine
from lib import Raw, key_of

FORK = multiprocessing.get_context("fork")
HOUR_US = 3600 * 10**6


@dataclass(frozen=True)
class Target:
    """One replica of the object "p-0", and a token that may read it."""

    namespace: str
    token: str
    node: str
    replica: int

    def connect(self) -> NodeLine:
        return NodeLine(self.node, self.token, self.namespace)

    def ask(self, line: NodeLine, size: int, overdue_us: int) -> int:
        job = {"id": time.monotonic_ns(), "due_us": -overdue_us, "begun": overdue_us > 0}
        return line.open_read(key=key_of("p-0", self.namespace), replica=self.replica, length=size, job=job)


def targets_of(pool: Pool, namespace: str, token: str) -> list[Target]:
    locations = Raw(pool.address, token, namespace).locations([key_of("p-0", namespace)])[0]
    return [Target(namespace, token, where.node, where.replica) for where in locations]


def start(work: Callable[..., None], *arguments: object) -> Any:
    """Runs `work` in a process of its own, and waits for it to set the event that is its first argument."""
    connected = FORK.Event()
    process = FORK.Process(target=work, args=(connected, *arguments), daemon=True)
    process.start()
    assert connected.wait(60)
    return process


def flood(connected: Any, targets: list[Target], size: int, overdue_us: Any, moved: Any) -> None:
    """A connection for each target, which takes its bytes at once and asks again."""
    poll, lines = select.epoll(), {}
    for target in targets:
        line = target.connect()
        lines[line.socket.fileno()] = line, target
        poll.register(line.socket, select.EPOLLIN)
        target.ask(line, size, overdue_us.value)
    connected.set()
    while True:
        for fd, _ in poll.poll():
            line, target = lines[fd]
            got = sum(data.length for data in line.hear().data)
            moved.value += got
            if any(flow.end or len(flow.data) == size for flow in line.flows.values()):
                line.flows.clear()
                target.ask(line, size, overdue_us.value)


def sit(connected: Any, targets: list[Target], overdue_us: int) -> None:
    """For each target, 12 of 20 connections at any time leave their bytes untaken, and 4 more always do.

    Their receive buffers are too small for a read, so its bytes stay on the node's machine.
    None gives a receipt.
    """
    size, poll, lines = 128 * KIB, select.epoll(), {}
    sitting: dict[Target, collections.deque[int]] = collections.defaultdict(collections.deque)

    def ask(target: Target, line: NodeLine | None = None) -> socket.socket:
        line = line or target.connect()
        line.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 32 * KIB)
        lines[line.socket.fileno()] = line, target, target.ask(line, size, overdue_us)
        return line.socket

    def take(line: NodeLine, flow: int) -> NodeLine | None:
        with contextlib.suppress(OSError):  # On a busy machine it sits for so long that the node hangs up.
            while line.flows[flow].end is None and len(line.flows[flow].data) < size:
                line.hear(receipts=False)
            line.flows.clear()
            return line
        line.socket.close()
        return None

    for target in targets * 4:
        ask(target)
    for target in targets * 20:
        poll.register(ask(target), select.EPOLLIN)
    connected.set()
    while True:
        for fd, _ in poll.poll():
            poll.unregister(fd)
            (queue := sitting[lines[fd][1]]).append(fd)
            if len(queue) > 12:
                line, target, flow = lines.pop(queue.popleft())
                poll.register(ask(target, take(line, flow)), select.EPOLLIN)


def time_puts(client: Any, tag: str, count: int) -> tuple[float, dict[str, int]]:
    """The median wait in ms of Puts of 4 MiB, and how they ended."""
    waits, ends = [], []
    for i in range(count):
        data, began = payload(f"{tag}{i}", 4 * MIB), time.monotonic()
        ends.append(client.put(f"{tag}{i}", data).value)
        waits.append(time.monotonic() - began)
    return statistics.median(waits) * 1e3, dict(collections.Counter(ends))
