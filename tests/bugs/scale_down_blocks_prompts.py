"""After a scale-down, prompts can be neither restored nor published again for minutes.

Sixteen nodes hold 100 prompts, half of them as runs. So many nodes as the first argument says get the signal
that the second names, as from an autoscaler. Each prompt is then restored once, and its rest is published, as
an engine does. Passes if every prompt is whole after that, and still is when the nodes have returned.
"""

import signal
import sys
import tempfile
from pathlib import Path
from typing import Any

import kvtarn
from harness import KIB, Pool, payload
from verdict import verdict

SIZE = 16 * KIB


def state(key: object) -> bytes:
    return bytes(payload(repr(key), SIZE))


def restore(keys: list[Any]) -> int:
    buffers = [bytearray(SIZE) for _ in keys]
    count: int = client.restore(keys, buffers).count
    assert buffers[:count] == [state(key) for key in keys[:count]]
    return count


def serve(keys: list[Any]) -> bool:
    """Returns whether the prompt was whole."""
    count = restore(keys)
    client.publish(keys[count:], [state(key) for key in keys[count:]], prefix=keys[:count])
    return count == len(keys)


def count_broken() -> int:
    return sum(restore(keys) < len(keys) for keys in prompts)


prompts: list[list[Any]] = [[f"{prompt}/{chunk}" for chunk in range(8)] for prompt in range(100)]
prompts[::2] = map(kvtarn.group_keys, prompts[::2])
pool = Pool(Path(tempfile.mkdtemp()), nodes=16, memory="16MiB", meta_flag=["--least-piece=4096"])
pool.up()
client = pool.client(timeout=30)
for keys in prompts:
    serve(keys)
assert count_broken() == 0

leaving = pool.names("node")[: int(sys.argv[1])]
pool.kill(*leaving, number=signal.Signals[f"SIG{sys.argv[2]}"])
broken = sum(not serve(keys) for keys in prompts)
assert broken > 0, "the nodes took no prompt with them"
blocked = count_broken()
if not blocked:
    for name in leaving:
        pool.restart(name)
    pool.wait_healthy()
    assert count_broken() == 0
verdict(blocked, f"{broken} of {len(prompts)} prompts were broken, and {blocked} could not be put again")
