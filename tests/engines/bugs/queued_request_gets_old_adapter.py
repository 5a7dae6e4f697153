"""A request that is queued while its adapter is retrained loads the old adapter's state, and runs on the new
adapter.

    queued_request_gets_old_adapter [control | plain]

The server has room for one adapter, and a long answer holds that. A request for another adapter waits.
Meanwhile that one is unloaded, retrained in its folder, and loaded again. It passes if the request gets the
answer of the old adapter or of the new. `control` sends it after the retraining, and `plain` has no
connector.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import kvtarn
import requests
from serving import FOLDER, Server, new_prompt, readme_config, running, tiny
from tiny_models import save_adapter
from verdict import verdict

pool, prompt = kvtarn.local_pool(), new_prompt(1030, 1)
tuned, other = save_adapter(FOLDER / "tuned", seed=1), save_adapter(FOLDER / "other", seed=3)
flags = ["--dtype=bfloat16", "--enable-lora", "--lora-modules", f"tuned={tuned}", f"other={other}"]
config = None if "plain" in sys.argv else readme_config(pool.address)
with running(Server("a", tiny("llama"), config, *flags, VLLM_ALLOW_RUNTIME_LORA_UPDATING="1")) as (server,):

    def ask(**options: Any) -> Any:
        return server.ask(prompt, 6, model="tuned", **options)[:2]

    def retrain() -> Any:
        requests.post(f"{server.url}/v1/unload_lora_adapter", json={"lora_name": "tuned"}).raise_for_status()
        again: Any = {"lora_name": "tuned", "lora_path": str(save_adapter(tuned, seed=2))}
        requests.post(f"{server.url}/v1/load_lora_adapter", json=again).raise_for_status()

    old = [ask()[0] for _ in range(2)]  # In bfloat16 a hit may round in its own way, so both count.
    time.sleep(2)
    server.forget()
    long: Any = {"model": "other", "prompt": [5], "max_tokens": 4000, "ignore_eos": True, "stream": True}
    with requests.post(f"{server.url}/v1/completions", json=long, stream=True) as busy:
        next(lines := busy.iter_lines())
        if "control" in sys.argv:
            retrain()
        queued = ThreadPoolExecutor().submit(ask)
        while server.metric("num_requests_waiting") == 0:
            time.sleep(0.05)
        if "control" not in sys.argv:
            retrain()
        assert not queued.done()
    tokens, cached = queued.result()
    new = [ask(cache_salt="fresh")[0] for _ in range(2)]
    verdict(
        tokens not in old + new,
        f"{tokens} after a hit of {cached} tokens; old adapter: {old[0]}; new: {new[0]}",
    )
