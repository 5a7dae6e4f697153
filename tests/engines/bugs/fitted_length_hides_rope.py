"""A server whose --max-model-len was fitted to its memory shares state with one that has other RoPE factors.

    fitted_length_hides_rope [control]

With `--max-model-len -1`, vLLM builds a model with LongRoPE's long factors, then lowers the length to what
fits. A second server is given that length outright, and so has the short factors. It passes if the second
answers as it does under a fresh salt. In `control` both fit their length.
"""

import sys

import kvtarn
import requests
from serving import Server, new_prompt, readme_config, running, tiny
from verdict import verdict

rope = {"rope_type": "longrope", "factor": 4.0, "original_max_position_embeddings": 1024}
rope |= {"short_factor": [1.0] * 32, "long_factor": [4.0] * 32}
pool, model, prompt = kvtarn.local_pool(), tiny("llama", rope_parameters=rope), new_prompt(780, 1)
config = readme_config(pool.address, always_load=True, wait_for_saves=True, lookup_timeout=2)


def server(name: str, length: int) -> Server:
    return Server(name, model, config, "--dtype=float32", f"--max-model-len={length}", cache_mib=3)


with running(server("a", -1)) as (first,):
    fitted = requests.get(f"{first.url}/v1/models").json()["data"][0]["max_model_len"]
    first.ask(prompt)
with running(server("b", -1 if "control" in sys.argv else fitted)) as (second,):
    (tokens, cached, _), (expected, _, _) = second.ask(prompt, 6), second.ask(prompt, 6, cache_salt="fresh")
    assert cached == 768 or "control" not in sys.argv
    verdict(tokens != expected, f"{tokens} after a hit of {cached}; computed: {expected}; length {fitted}")
