"""Engines' restores evict objects from a pool that has room, through the memory that their near copies earn.

With `ssd`, the drives are nearly empty and have the default write budget, which was charged for what near
copies pushed out. With `memory` there are no drives, and the earned memory made the pool look full. Either
way the objects would all fit in memory, and are all kept with `control`, where the engines use no near
copies.
Passes if no object is lost.
"""

import sys

import numpy
from harness import MIB
from lib import new_pool
from verdict import verdict

HAS_SSD, NEAR = "ssd" in sys.argv, "control" not in sys.argv
drives = {"ssd": "1GiB", "node_flag": ["--ssd-writes-per-day=3"]} if HAS_SSD else {}
pool = new_pool(nodes=6, memory="128MiB", near_copies=True, **drives)
pool.wait_healthy()
writer, chunks = pool.client(near_copies=False), numpy.ones((8, MIB), numpy.uint8)
written: list[str] = []


def publish(name: str, count: int) -> list[str]:
    keys = [f"{name}-{i}" for i in range(count)]
    assert all(result.cached for result in writer.publish(keys, chunks[:count]))
    written.extend(keys)
    return keys


for number in range(36):
    publish(f"cold-{number}", len(chunks))
prompts = [publish(f"hot-{number}", len(chunks)) for number in range(12)]
engines = [pool.client(local_node=node, near_copies=NEAR) for node in pool.names("node")]
earned = 0
for turn in range(3 * len(prompts)):
    for engine in engines:
        for prompt in prompts[: turn // 3 + 1]:
            engine.restore(prompt, chunks)
    publish(f"new-{turn}", 1)
    earned = max(earned, pool.total("near_earned_bytes") // MIB)
assert earned or not NEAR, "near copies earned nothing"
lost = sum(not writer.probe([key]).count for key in written)
verdict(lost, f"{lost} of {len(written)} objects are gone; near copies earned {earned} MiB")
