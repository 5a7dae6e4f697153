"""Many large calls at once end long after their timeout, and so does a small call beside them.

A client bounds its calls (4,096) and each call's keys (16,384), but not the keys in all. One turn of its
thread takes in every new call and sends or repeats every open request, and deadlines are looked at only
between turns. Here one client starts 128 lookups of 16,384 keys against a pool that is well, and every half
second one lookup of one key with a timeout of 1 s. Arguments: CALLS KEYS. Passes if no call ends more than 2
s late, whatever it says; turning calls away is a fair answer.
"""

import contextlib
import select
import sys
import time

import kvtarn
from lib import new_pool
from verdict import verdict

CALLS, KEYS = map(int, sys.argv[1:3]) if len(sys.argv) > 1 else (128, 16384)
pool = new_pool(nodes=2)
client, completions = pool.client(timeout=5), kvtarn.Completions()
keys = [f"k{n}" for n in range(KEYS)]
client.publish(keys, [b"x"] * KEYS, timeout=30)
open_calls, longest = {}, {5: 0, 1: 0}


def start(keys, timeout):
    with contextlib.suppress(ValueError):
        call = client.start_lookup(keys, timeout=timeout, completions=completions)
        open_calls[call] = timeout, time.monotonic()


started, small_due, end = 0, 0, time.monotonic() + 100
while started < CALLS or open_calls:
    assert time.monotonic() < end
    if started < CALLS:
        start(keys, 5)
        started += 1
    else:
        select.select([completions], [], [], 0.1)
    for call in completions.drain():
        timeout, began = open_calls.pop(call)
        longest[timeout] = max(longest[timeout], time.monotonic() - began)
    if time.monotonic() > small_due and any(timeout == 5 for timeout, _ in open_calls.values()):
        start(keys[:1], 1)
        small_due = time.monotonic() + 0.5
verdict(
    any(took > timeout + 2 for timeout, took in longest.items()),
    f"large calls with a timeout of 5 s took up to {longest[5]:.1f} s, and small ones with 1 s up to {longest[1]:.1f} s",
)
