"""Loads a pool through every call, and records it, until SIGTERM. Run it in several processes at once."""

import argparse
import heapq
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import recorder
from traffic import LARGEST, is_grouped, prompt, size_of

POPULAR_PROMPTS = 12


class Worker:
    """One thread. All clients agree on the newest prompt, so they race to publish it."""

    def __init__(
        self, client: recorder.Recorder, dice: random.Random, prompts_per_s: float, largest: int, hints: bool
    ) -> None:
        self._client = client
        self._dice = dice
        self._prompts_per_s = prompts_per_s
        self._largest = largest
        self._hints = hints
        self._appointments = []

    def step(self) -> None:
        while self._appointments and self._appointments[0][0] < time.time():
            _, namespace, keys = heapq.heappop(self._appointments)
            self._client.restore(namespace, keys, past_gaps=True)
        weights = {
            self._race: 25,
            self._serve: 25,
            self._revisit: 25,
            self._get: 10,
            self._lease: 8,
            self._remove: 2,
            self._clear: 0.03,
        }
        if self._hints:
            weights |= {self._probe: 8, self._prefetch: 8, self._keep: 4, self._wait: 10}
        self._dice.choices(list(weights), list(weights.values()))[0]()

    def _prompt(self, mean_age_s: float) -> tuple[str, list[str]]:
        if mean_age_s and self._dice.random() < 0.1:
            return prompt(self._dice.randrange(POPULAR_PROMPTS))
        return prompt(int((time.time() - mean_age_s * self._dice.expovariate(1)) * self._prompts_per_s))

    def _timeout(self) -> float:
        """Some calls are given so little time that they end halfway."""
        return recorder.PATIENT_S if self._dice.random() < 0.9 else 10 ** self._dice.uniform(-3.3, -1)

    def _publish(self, namespace: str, keys: list[str]) -> None:
        if keys := [key for key in keys if size_of(key) <= self._largest]:
            self._client.publish(namespace, keys, self._timeout())

    def _race(self) -> None:
        namespace, keys = self._prompt(0)
        # Writers' runs overlap, and end in different places.
        partly = is_grouped(keys[0]) and self._dice.random() < 0.5
        first, end = sorted(self._dice.sample(range(len(keys) + 1), 2)) if partly else (0, len(keys))
        self._publish(namespace, keys[first:end])
        self._client.restore(namespace, keys, self._timeout())

    def _serve(self) -> None:
        namespace, keys = self._prompt(1)
        if rest := keys[self._client.restore(namespace, keys, self._timeout()) :]:
            self._publish(namespace, rest)

    def _revisit(self) -> None:
        self._client.restore(*self._prompt(self._dice.choice([3, 20])), self._timeout(), past_gaps=True)

    def _get(self) -> None:
        namespace, keys = self._prompt(3)
        self._client.get(namespace, self._dice.choice(keys), self._timeout())

    def _lease(self) -> None:
        """Leases what is about to be evicted, and comes for it as late as the lease allows."""
        namespace, keys = self._prompt(self._dice.choice([1, 5]))
        due = time.time() + self._dice.uniform(1, 1.8)
        if count := self._client.lookup(namespace, keys, self._timeout()):
            heapq.heappush(self._appointments, (due, namespace, keys[:count]))

    def _probe(self) -> None:
        self._client.probe(*self._prompt(5), self._timeout())

    def _prefetch(self) -> None:
        """The restore follows while the promotions are under way, or soon after."""
        namespace, keys = self._prompt(10)
        self._client.prefetch(namespace, keys)
        heapq.heappush(self._appointments, (time.time() + self._dice.uniform(0, 0.1), namespace, keys))

    def _keep(self) -> None:
        seconds = self._dice.choice([0, 1, 10, 100])
        if self._dice.random() < 0.5:
            self._client.keep(*self._prompt(3), seconds, self._timeout())
        else:
            self._client.publish(*self._prompt(1), self._timeout(), keep_for=seconds)

    def _wait(self) -> None:
        self._client.restore(*self._prompt(0), self._timeout(), wait=self._dice.choice([0.01, 1]))

    def _remove(self) -> None:
        namespace, keys = self._prompt(0.5)
        self._client.remove(namespace, self._dice.choice(keys), self._timeout())
        self._client.restore(namespace, keys, past_gaps=True)

    def _clear(self) -> None:
        self._client.clear("brief")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    recorder.add_arguments(parser)
    parser.add_argument("--threads", type=int, default=4)
    parser.add_argument("--pause", type=float, default=0.02, help="mean seconds between a thread's steps")
    parser.add_argument("--largest", type=int, default=LARGEST, help="put no object of more bytes")
    parser.add_argument("--hints", action="store_true", help="also probe, prefetch, keep and wait")
    parser.add_argument("--share", action="store_true", help="share buffers with others on this host")
    parser.add_argument("--near", action="store_true", help="use the near copies of a node on this machine")
    parser.add_argument("--seed", default=None)
    options = parser.parse_args()

    client = recorder.Recorder(
        options.address, options.name, options.out, options.movers, shares=options.share, near=options.near
    )
    seeds = random.Random(options.seed)
    over = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: over.set())

    def work(dice: random.Random) -> None:
        worker = Worker(client, dice, options.prompts, options.largest, options.hints)
        try:
            while not over.wait(dice.uniform(0, 2 * options.pause)):
                worker.step()
        finally:
            over.set()

    with ThreadPoolExecutor(options.threads) as threads:
        futures = [threads.submit(work, random.Random(seeds.random())) for _ in range(options.threads)]
        while not over.is_set():
            time.sleep(0.1)
    for future in futures:
        future.result()


if __name__ == "__main__":
    main()
