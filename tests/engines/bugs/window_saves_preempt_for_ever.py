"""Saves hold blocks that have left the window, so a lone request preempts itself: for ever, if the pool is
down.

    window_saves_preempt_for_ever [control | healthy]

The model has a sliding window in every layer, and the cache has room for the window and 1.5 steps. It passes
if one long prompt is answered within 60 s, with no preemption. `control` has no connector. `healthy` leaves
the pool up.
"""

import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor, wait

import kvtarn
from serving import Server, new_prompt, readme_config, running, tiny
from verdict import verdict

pool = kvtarn.local_pool()
config = None if "control" in sys.argv else readme_config(pool.address)
flags = ["--dtype=float32", "--max-model-len=8192", "--max-num-batched-tokens=2048"]
with running(Server("a", tiny("mistral", max_position_embeddings=8192), config, *flags, cache_mib=7)) as (
    server,
):
    server.ask(new_prompt(300, 0))
    for process in pool.processes() if "healthy" not in sys.argv else ():
        os.kill(process["pid"], signal.SIGKILL)
    began = time.monotonic()
    answered, _ = wait([ThreadPoolExecutor().submit(server.ask, new_prompt(8000, 1))], timeout=60)
    [one.result() for one in answered]
    seconds = time.monotonic() - began
    preemptions = server.metric("num_preemptions_total")
    verdict(
        not answered or preemptions > 0,
        f"{'answered' if answered else 'no answer'} after {seconds:.1f} s, "
        f"with {preemptions:.0f} preemptions",
    )
