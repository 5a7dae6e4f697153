"""A request that goes without the pool gets no salt for its weights, and is answered from the state of the
old ones.

    bypassed_request_keeps_old_state [control]

A prompt is asked with `vllm_xargs`, the weights are reloaded and given a version, and it is asked again. It
passes if the answer is that under a fresh salt. `control` leaves out `vllm_xargs`.
"""

import sys
from typing import Any

import kvtarn
import requests
import tiny_models
from serving import FOLDER, Server, new_prompt, readme_config, running, tiny
from verdict import verdict

pool, prompt = kvtarn.local_pool(), new_prompt(1030, 1)
options = {} if "control" in sys.argv else {"vllm_xargs": {"team": "search"}}
config = readme_config(pool.address)
with running(Server("a", tiny("llama"), config, "--dtype=float32", VLLM_RELOAD_MODE="layerwise")) as (
    server,
):
    for step in (1, 2):
        trained = tiny_models.save(tiny_models.build("llama", seed=step), FOLDER / str(step))
        reload: Any = {"method": "reload_weights", "kwargs": {"weights_path": str(trained)}}
        requests.post(f"{server.url}/collective_rpc", json=reload).raise_for_status()
        requests.post(
            f"{server.url}/update_weight_version", json={"new_version": f"step {step}"}
        ).raise_for_status()
        tokens, cached, _ = server.ask(prompt, 6, **options)
    expected = server.ask(prompt, 6, cache_salt="fresh", **options)[0]
    verdict(tokens != expected, f"{tokens} after a hit of {cached} tokens; computed: {expected}")
