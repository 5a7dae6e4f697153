"""The clients of many_nodes.py. Their chunks are tiny, and every byte that they restore is checked."""

import collections
import functools
import hashlib
import random
import time
from typing import NamedTuple

import kvtarn

CHUNKS = 16  # In a prompt.
CHUNK_BYTES = 16 << 10
PUBLISH_SHARE = 1 / 9


class Access(NamedTuple):
    address: str
    token: str


class Call(NamedTuple):
    kind: str
    prompt: str
    wait_s: float
    end: str  # "ok", "wrong", or what stopped it.


@functools.cache
def client_for(access: Access) -> kvtarn.Client:
    """One for each process, which keeps its connections from step to step."""
    return kvtarn.Client(access.address, "fleet/model", token=access.token)


def keys_of(prompt: str) -> list[str]:
    return [f"{prompt}/{chunk}" for chunk in range(CHUNKS)]


def state_of(prompt: str) -> list[bytes]:
    return [hashlib.shake_128(key.encode()).digest(CHUNK_BYTES) for key in keys_of(prompt)]


def publish(access: Access, prompt: str) -> Call:
    client, state, began = client_for(access), state_of(prompt), time.monotonic()
    refusals = [result.name.lower() for result in client.publish(keys_of(prompt), state) if not result.cached]
    return Call("publish", prompt, time.monotonic() - began, refusals[0] if refusals else "ok")


def restore(access: Access, prompt: str) -> Call:
    client, buffers = client_for(access), [bytearray(CHUNK_BYTES) for _ in range(CHUNKS)]
    began = time.monotonic()
    result = client.restore(keys_of(prompt), buffers)
    waited = time.monotonic() - began
    right = list(map(bytes, buffers[: result.count])) == state_of(prompt)[: result.count]
    return Call("restore", prompt, waited, str(result.stopped_by or "ok") if right else "wrong")


def steady_load(
    access: Access, stored: list[str], calls_per_s: float, seconds: float, seed: int
) -> list[Call]:
    """One call at a time, at random moments. A wait counts from when its call was due."""
    draw, calls = random.Random(seed), list[Call]()
    due = began = time.monotonic()
    while (due := due + draw.expovariate(calls_per_s)) < began + seconds:
        late = time.monotonic() - due
        time.sleep(max(0, -late))
        if draw.random() < PUBLISH_SHARE:
            call = publish(access, f"new-{seed}-{len(calls)}")
        else:
            call = restore(access, draw.choice(stored))
        calls.append(call._replace(wait_s=call.wait_s + max(0, late)))
    return calls


def summary(calls: list[Call]) -> dict[str, object]:
    figures: dict[str, object] = {}
    for kind in sorted({call.kind for call in calls}):
        waits = sorted(round(call.wait_s * 1e3, 2) for call in calls if call.kind == kind)
        ranks = {
            "p50_ms": waits[len(waits) // 2],
            "p99_ms": waits[len(waits) * 99 // 100],
            "max_ms": waits[-1],
        }
        figures[kind] = ranks | collections.Counter(call.end for call in calls if call.kind == kind)
    return figures
