"""Puts one rack's share of a poolful of objects that nobody will read, and among them its cold prompts.

The bytes go through the nodes' capped links. A node never forgets the best rate that its link has carried, so
after a quicker fill it would take that link for congested.
"""

import argparse
import os
import resource
import secrets
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import kvtarn
import recorder
from programs import sleep_until
from traffic import prompt, size_of

NAMESPACE = "bench"  # The main job's, so that one Clear takes both.
_OBJECT_BYTES = 1 << 20  # The least that any pool cuts into four. Larger ones would leave larger gaps.
# An object in pieces leaves five nodes when one is full, so a pool of them stays under 95%. The oldest are
# therefore single copies, which are what the fullest nodes evict while the rest catch up.
_SINGLE_SHARE = 0.15
_TIMEOUT_S = 30
_LAST_PUTS_S = 3


def _timeout(args: argparse.Namespace) -> float:
    """Zero once it is too late to begin a Put."""
    left_s = args.start + args.seconds - time.time()
    return min(_TIMEOUT_S, left_s) if left_s > _LAST_PUTS_S else 0


def put_cold_prompts(args: argparse.Namespace) -> None:
    """Early, where the main job's Puts will evict; but not first, where the fill's own last Puts do."""
    client = recorder.Recorder(args.address, args.name, args.out, args.movers)
    for i, number in enumerate(args.cold):
        sleep_until(args.start + (0.05 + 0.3 * i / len(args.cold)) * args.seconds)
        namespace, keys = prompt(number)
        if (timeout := _timeout(args)) and (keys := [key for key in keys if size_of(key) <= args.largest]):
            client.publish(namespace, keys, timeout)


def put_objects(args: argparse.Namespace) -> Counter[str]:
    """Returns the results."""
    token, data = os.environ["KVTARN_TOKEN"], secrets.token_bytes(_OBJECT_BYTES)
    in_pieces, alone = (
        kvtarn.Client(args.address, NAMESPACE, replicas, token=token, threads=4, near_copies=False)
        for replicas in (None, 1)
    )
    most = args.bytes // _OBJECT_BYTES
    wanted, singles = threading.Semaphore(most), threading.Semaphore(int(_SINGLE_SHARE * most))

    def put(_: int) -> Counter[str]:
        results: Counter[str] = Counter()
        while (timeout := _timeout(args)) and wanted.acquire(blocking=False):
            client = alone if singles.acquire(blocking=False) else in_pieces
            # Puts with no prefix would share a placement group, and leave most links idle.
            key, prefix = secrets.token_bytes(16), secrets.token_bytes(16)
            (result,) = client.publish([key], [data], [prefix], timeout=timeout)
            results[result.value] += 1
            if result.value != "stored":
                wanted.release()
                time.sleep(0.2)
        return results

    with ThreadPoolExecutor(args.writers) as writers:
        return sum(writers.map(put, range(args.writers)), Counter())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    recorder.add_arguments(parser)
    parser.add_argument("--start", type=float, required=True, help="Unix time")
    parser.add_argument("--seconds", type=float, required=True, help="at most")
    parser.add_argument("--bytes", type=int, required=True, help="at most, before their parity")
    parser.add_argument("--writers", type=int, required=True, help="Puts at once")
    parser.add_argument("--largest", type=int, required=True, help="of a cold prompt's keys")
    parser.add_argument("--cold", type=int, nargs="*", default=[], help="the numbers of the cold prompts")
    args = parser.parse_args()
    _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)  # Its clients write to every node.
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    cold = threading.Thread(target=put_cold_prompts, args=(args,))
    cold.start()
    sleep_until(args.start)
    print(dict(put_objects(args)), f"in {time.time() - args.start:.1f} s", file=sys.stderr)
    cold.join()


if __name__ == "__main__":
    main()
