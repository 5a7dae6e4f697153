"""Processes that stand for the ranks of one server. Each runs a function, and can gather with the others."""

import contextlib
import multiprocessing
import os
import signal
from collections.abc import Callable
from typing import Any


class Ranks(contextlib.AbstractContextManager):
    """Runs `make(rank, gather, *arguments)` in each process, and then that object's methods as it is told."""

    def __init__(self, count: int, make: Callable[..., Any], *arguments: Any) -> None:
        context = multiprocessing.get_context("spawn")
        self._pipes, self.processes = [], []
        for rank in range(count):
            ours, theirs = context.Pipe()
            self._pipes.append(ours)
            self.processes.append(context.Process(target=_serve, args=(theirs, rank, make, arguments)))
            self.processes[-1].start()
            theirs.close()
        while (said := [pipe.recv() for pipe in self._pipes])[0][0] == "gather":
            for pipe in self._pipes:
                pipe.send([value for _, value in said])

    def __exit__(self, *exception: object) -> None:
        for process in self.processes:
            process.kill()
            process.join()

    def start(self, rank: int, method: str, *arguments: Any) -> None:
        self._pipes[rank].send((method, arguments))

    def result(self, rank: int, timeout: float = 120) -> Any:
        assert self._pipes[rank].poll(timeout), f"rank {rank} hangs"
        return self._pipes[rank].recv()

    def call(self, ranks: Any, method: str, *arguments: Any) -> list:
        """Has these ranks run the method at the same time."""
        for rank in ranks:
            self.start(rank, method, *arguments)
        return [self.result(rank) for rank in ranks]

    def signal(self, rank: int, number: signal.Signals) -> None:
        os.kill(self.processes[rank].pid, number)


def _serve(pipe: Any, rank: int, make: Callable[..., Any], arguments: tuple) -> None:
    def gather(value: Any) -> list:
        pipe.send(("gather", value))
        return pipe.recv()

    served = make(rank, gather, *arguments)
    pipe.send(("ready", None))
    while True:
        method, arguments = pipe.recv()
        pipe.send(getattr(served, method)(*arguments))
