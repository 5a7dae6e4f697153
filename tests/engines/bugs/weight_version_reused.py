"""Two fine-tunes that differ only in their linear layers have the same hashes on a CPU, so under one version
they share.

    weight_version_reused [control]

Two servers start alike. Each reloads another fine-tune, and calls it version "1". It passes if the second
answers as it does under a fresh salt. `control` gives the second another version.
"""

import sys
import time
from typing import Any

import kvtarn
import requests
import tiny_models
import torch
from serving import FOLDER, Server, new_prompt, readme_config, running, tiny
from verdict import verdict

pool, model = kvtarn.local_pool(), tiny("llama")
config = readme_config(pool.address, always_load=True)
servers = [Server(name, model, config, "--dtype=float32", VLLM_RELOAD_MODE="layerwise") for name in "ab"]
with running(*servers) as (first, second):
    for n, server in enumerate(servers):
        tuned = tiny_models.build("llama")
        torch.manual_seed(n + 1)
        for name, weight in tuned.named_parameters():
            if "_proj" in name:  # As a merged LoRA adapter would.
                weight.data += torch.randn_like(weight) / 30
        reload: Any = {
            "method": "reload_weights",
            "kwargs": {"weights_path": str(tiny_models.save(tuned, FOLDER / str(n)))},
        }
        requests.post(f"{server.url}/collective_rpc", json=reload).raise_for_status()
        version = str(n + 1) if "control" in sys.argv else "1"
        requests.post(f"{server.url}/update_weight_version", json={"new_version": version}).raise_for_status()
    first.ask(prompt := new_prompt(1030, 1))
    time.sleep(2)
    (tokens, cached, _), (expected, _, _) = second.ask(prompt, 6), second.ask(prompt, 6, cache_salt="fresh")
    verdict(tokens != expected, f"{tokens} after a hit of {cached} tokens; computed: {expected}")
