"""A KeyboardInterrupt that comes while a blocking call is being started does not cancel it.

docs/python.md says that the buffers are the caller's again when KeyboardInterrupt arrives. But the
exception's traceback keeps the call alive, for as long as it is handled, logged or kept (a notebook keeps
it). So a restore goes on writing into memory that has been given to something else, and a publish stores what
the caller puts there next, under the old keys. Any exception from a signal handler does the same, such as
that of an alarm.

Each try interrupts one call at a random moment, reuses its buffers in the `except` block, and waits 0.2 s
there.
Passes if no buffer changes after the exception, and no key holds bytes that were written after it.
"""

import random
import signal
import time

import numpy
from harness import KIB, turn_near_copies_off
from lib import new_pool
from verdict import verdict

turn_near_copies_off("its read must last as long as the link takes")

CHUNKS, LAYERS, TRIES = 32, 32, 100
pool = new_pool(nodes=2, memory="256MiB")
client, reader = pool.client(), pool.client()
state = numpy.ones((LAYERS, CHUNKS, 4 * KIB), numpy.uint8)
buffers = [list(state[:, chunk]) for chunk in range(CHUNKS)]  # Each chunk is a page of each layer.
signal.signal(signal.SIGALRM, signal.default_int_handler)
random.seed(1)


def timed(call):
    began = time.monotonic()
    call()
    return time.monotonic() - began


def interrupted(call, seconds):
    """Whether the call was interrupted, after which the state is all 2s, as far as the caller knows."""
    ended = False
    try:
        signal.setitimer(signal.ITIMER_REAL, random.uniform(1e-5, seconds))
        call()
        ended = True
        time.sleep(seconds + 1)
    except KeyboardInterrupt:
        if not ended:
            state[:] = 2
            time.sleep(0.2)
    return not ended


def keys_of(prompt):
    return [f"{prompt}-{chunk}" for chunk in range(CHUNKS)]


publish_s = min(timed(lambda n=n: client.publish(keys_of(f"good{n}"), buffers)) for n in range(3))
keys = keys_of("good0")
restore_s = min(timed(lambda: client.restore(keys, buffers)) for _ in range(3))

restores = overwritten = 0
for _ in range(TRIES):
    if interrupted(lambda: client.restore(keys, buffers), restore_s):
        restores += 1
        overwritten += bool((state != 2).any())

publishes = poisoned = 0
for n in range(TRIES):
    state[:], keys = 1, keys_of(n)
    if interrupted(lambda keys=keys: client.publish(keys, buffers), publish_s):
        publishes += 1
        poisoned += any(2 in (reader.get(key) or b"") for key in keys)

assert restores and publishes
verdict(
    overwritten or poisoned,
    f"{overwritten} of {restores} interrupted restores wrote to their buffers afterwards, and "
    f"{poisoned} of {publishes} interrupted publishes stored bytes that the caller wrote afterwards",
)
