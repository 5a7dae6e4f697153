"""With vLLM's Transformers backend, LongRoPE's factors follow the longest prompt of a step. That is saved.

    transformers_rope_follows_batch [dynamic] [control]

One server computes a prompt that is longer than the model's original context. Another is asked a short one
with the same head. It passes if a server is refused, or the second answers as it does under a fresh salt. In
`control` the servers keep to the original context, and must hit. `dynamic` has a Llama with dynamic RoPE, in
place of Phi-3.
"""

import sys

import kvtarn
from serving import Server, new_prompt, readme_config, running, tiny
from verdict import verdict

dynamic = {"max_position_embeddings": 1024, "rope_parameters": {"rope_type": "dynamic", "factor": 4.0}}
pool, model = kvtarn.local_pool(), tiny("llama", **dynamic) if "dynamic" in sys.argv else tiny("phi3")
prompt = new_prompt(900 if "control" in sys.argv else 1400, 1)
config = readme_config(pool.address, always_load=True, wait_for_saves=True, lookup_timeout=2)
length = 1024 if "control" in sys.argv else 2048
flags = "--dtype=float32", "--model-impl=transformers", f"--max-model-len={length}"
servers = [Server(name, model, config, *flags) for name in "ab"]
if not servers[0].starts() and "ValueError: kvtarn" in servers[0].log.read_text():
    assert "control" not in sys.argv
    assert "Add --max-model-len 1024" in servers[0].log.read_text()
    verdict(False, "refused at start-up")
with running(*servers) as (first, second):
    first.ask(prompt)
    tokens, cached, _ = second.ask(prompt[:780], 6)
    expected, _, _ = second.ask(prompt[:780], 6, cache_salt="fresh")
    assert cached == 768 or "control" not in sys.argv
    verdict(tokens != expected, f"{tokens} after a hit of {cached} tokens; computed: {expected}")
