"""A client process of `kvtarn bench rate --caller`, in Python. It makes the rounds that caller.cc does.

$RATE_RUN has the run's settings, and it prints its tally. Both are JSON.
"""

import itertools
import json
import os
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

import kvtarn
import numpy

PROMPTS = 4
WORDS_PER_PAGE = 512


@dataclass
class Tally:
    """As CallerTally in caller.h."""

    bytes: int = 0
    checked_chunks: int = 0
    wrong_chunks: int = 0
    failed_chunks: int = 0
    cpu_s: Counter[str] = field(default_factory=Counter)
    seconds: float = 0
    rounds_ms: list[float] = field(default_factory=list)


class Caller:
    def __init__(self, settings: str) -> None:
        self.run = json.loads(settings)
        self.client = kvtarn.Client(**{name: value for name, value in self.run["client"].items() if value})
        self.count, self.words = self.run["chunks"], self.run["chunk_bytes"] // 8
        self.tape = numpy.random.SFC64().random_raw((self.count + 1) * self.words)
        self.buffers = numpy.ones((self.count, self.words), numpy.uint64)
        self.rounds = itertools.count()

    def keys(self, prompt: int) -> list[bytes]:
        return kvtarn.group_keys(f"{prompt}-{chunk}" for chunk in range(self.count))

    def chunks(self, prompt: int) -> numpy.ndarray:
        return self.tape[8 * prompt % self.words :][: self.buffers.size].reshape(self.buffers.shape)

    def publish(self, prompt: int) -> int:
        results = self.client.publish(self.keys(prompt), self.chunks(prompt), timeout=60)
        return len(list(itertools.takewhile(lambda result: result.value == "stored", results)))

    def restore(self, prompt: int) -> int:
        return self.client.restore(self.keys(prompt), self.buffers, timeout=60).count

    def count_wrong(self, prompt: int, count: int) -> int:
        with ThreadPoolExecutor(8) as threads:
            right = sum(threads.map(numpy.array_equal, self.buffers[:count], self.chunks(prompt)))
        self.buffers[:, ::WORDS_PER_PAGE] += 1
        return count - right

    def cpu_s(self) -> Counter[str]:
        used: Counter[str] = Counter()
        for role, pid in [("client", os.getpid()), *self.run["servers"]]:
            used.update({role: time.clock_gettime(~pid << 3 | 2)})  # As clock_getcpuclockid names it.
        return used

    def play(self, seconds: float) -> Tally:
        tally, publishes = Tally(), self.run["publishes"]
        while tally.seconds < seconds:
            prompt = next(self.rounds) if publishes else next(self.rounds) % PROMPTS
            tally.cpu_s.subtract(self.cpu_s())
            began = time.perf_counter()
            count = self.publish(prompt) if publishes else self.restore(prompt)
            took = time.perf_counter() - began
            tally.cpu_s.update(self.cpu_s())
            tally.seconds += took
            tally.rounds_ms.append(1e3 * took)
            tally.bytes += self.buffers[:count].nbytes
            count = self.restore(prompt) if publishes else count
            tally.checked_chunks += count
            tally.failed_chunks += self.count - count
            tally.wrong_chunks += self.count_wrong(prompt, count)
        return tally


def main() -> None:
    caller = Caller(os.environ["RATE_RUN"])
    if not caller.run["publishes"] and any(caller.publish(each) < caller.count for each in range(PROMPTS)):
        sys.exit("the prompts could not be stored")
    warm_up = caller.play(caller.run["seconds"] / 3)
    tally = caller.play(caller.run["seconds"])
    tally.wrong_chunks += warm_up.wrong_chunks
    print(json.dumps(vars(tally)))


if __name__ == "__main__":
    main()
