"""A reset frees the blocks of a load whose failure is still on its way to the scheduler, which then blames
their next owner.

    reset_beside_failed_load [control] [async]

A pipeline of two stages, or with `async` one rank that schedules as on a GPU, serves some long answers.
Meanwhile other requests' loads fail, for an object that is missing, and the cache is reset with its running
requests. It passes if, for 60 s, the server lives and every answer agrees with transformers. `control` leaves
no object missing.
"""

import os
import random
import sys
import threading
import time
from typing import Any

import kvtarn
import requests
import tiny_models
import torch
from kvtarn.engines.keys import VllmKeys
from serving import FOLDER, Server, new_prompt, readme_config, running
from verdict import verdict
from vllm_server import AS_ON_A_GPU, plug_in

pool, model = kvtarn.local_pool(), tiny_models.build("llama")
flag, variables = "--pipeline-parallel-size=2", {}
if "async" in sys.argv:
    flag, variables = "--async-scheduling", plug_in("async_on_cpu", FOLDER) | AS_ON_A_GPU
config, folder = readme_config(pool.address, always_load=True), tiny_models.save(model, FOLDER / "model")
prompts = [new_prompt(200, n) for n in range(2)]
expected = [
    model.generate(torch.tensor([p]), min_new_tokens=40, max_new_tokens=40)[0, 200:].tolist() for p in prompts
]
with running(Server("a", folder, config, "--dtype=float32", flag, cache_mib=16, **variables)) as (server,):
    if "async" not in sys.argv and "VLLM" not in os.environ:  # On a CPU, vLLM 0.32 skips a stage's warm-up.
        requests.post(f"{server.url}/collective_rpc", json={"method": "execute_dummy_batch"})
    server.ask(saved := [new_prompt(260, f"saved {n}") for n in range(30)])
    time.sleep(1)
    keys = VllmKeys.from_log(server.log.read_text())
    client, end, counts = pool.client(keys.namespace), time.monotonic() + 60, {"answers": 0, "resets": 0}

    def answer(n: Any) -> Any:
        tokens = server.ask(prompts[n], 40)[0]
        if tokens != expected[n]:
            verdict(True, f"after {counts}: {tokens}, and not {expected[n]}")
        counts["answers"] += 1

    def load() -> Any:
        saved.append(prompt := saved.pop(0))
        if "control" not in sys.argv:
            client.remove(keys.of_prompt(prompt)[0][random.randrange(2)])
        server.ask(prompt)

    def reset() -> Any:
        time.sleep(random.uniform(0.05, 0.3))
        requests.post(f"{server.url}/reset_prefix_cache?reset_running_requests=true")
        counts["resets"] += 1

    def repeat(call: Any, *arguments: Any) -> Any:
        while time.monotonic() < end:
            try:
                call(*arguments)
            except (AssertionError, requests.ConnectionError):
                errors = [
                    line
                    for line in server.log.read_text().splitlines()
                    if " ERROR " in line and "Error" in line
                ]
                verdict(True, f"after {counts} the engine died: {errors[0][-150:]}")

    threads = [
        threading.Thread(target=repeat, args=job) for job in [(answer, 0), (answer, 1), (load,), (reset,)]
    ]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    verdict(False, f"{counts}, and {server.metric('kvtarn_loads_total', 'miss'):.0f} loads failed")
