"""A recording client beside one step of the main job. It makes the fault suite's calls, and ends by itself.

It also comes back once for each of its cold prompts, while those are being evicted.
"""

import argparse
import random
import time
from concurrent.futures import ThreadPoolExecutor

import recorder
from load import Worker
from programs import sleep_until
from traffic import prompt

_WORKERS = 2
_PAUSE_S = 0.3


def work(client: recorder.Recorder, dice: random.Random, args: argparse.Namespace) -> None:
    worker = Worker(client, dice, args.prompts, args.largest, hints=False)
    while True:
        time.sleep(dice.uniform(0, 2 * _PAUSE_S))
        worker.step()
        if time.time() > args.start + args.seconds:
            return


def recall(client: recorder.Recorder, dice: random.Random, args: argparse.Namespace) -> None:
    """Half of them are leased first, and read late in the lease."""
    for i, number in enumerate(dice.sample(args.cold, len(args.cold))):
        sleep_until(args.start + i / len(args.cold) * args.seconds)
        if (now := time.time()) > args.start + args.seconds:
            return
        namespace, keys = prompt(number)
        if i % 2 and client.lookup(namespace, keys):
            sleep_until(now + dice.uniform(1, 1.8))
        client.restore(namespace, keys, past_gaps=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    recorder.add_arguments(parser)
    parser.add_argument("--start", type=float, required=True, help="Unix time")
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--largest", type=int, required=True, help="put no object of more bytes")
    parser.add_argument("--seed", required=True)
    parser.add_argument("--cold", type=int, nargs="*", default=[], help="the numbers of the cold prompts")
    args = parser.parse_args()
    client = recorder.Recorder(args.address, args.name, args.out, args.movers)
    seeds = random.Random(args.seed)
    sleep_until(args.start)
    tasks = [*[work] * _WORKERS, recall]
    with ThreadPoolExecutor(len(tasks)) as threads:
        futures = [threads.submit(task, client, random.Random(seeds.random()), args) for task in tasks]
    for future in futures:
        future.result()


if __name__ == "__main__":
    main()
