"""Llama 4 servers that differ in `attn_temperature_tuning` share state, and so answer wrongly.

    generation_config_changes_state [control] [stock]

vLLM reads that switch from --override-generation-config, which harmless.txt lists. It scales the queries of
every fourth layer, and so changes the state of all later ones. The first server has it on, and the second
has no such flag. It passes if the second answers as it does under a fresh salt. In `control` both have it on.
The scaling begins at token 256 here. `stock` leaves that at Llama 4's own 8,192, and so takes a long prompt.
"""

import sys

import kvtarn
from serving import Server, new_prompt, readme_config, running, tiny
from verdict import verdict

begins, length, answer = (8192, 16_400, 128) if "stock" in sys.argv else (256, 1030, 32)
shape = {"num_hidden_layers": 8, "interleave_moe_layer_step": 9, "max_position_embeddings": 20_000}
model = tiny("llama4_text", floor_scale=begins, **shape)
pool, prompts = kvtarn.local_pool(), [new_prompt(length, n) for n in range(2 if "stock" in sys.argv else 6)]
config = readme_config(pool.address, always_load=True, wait_for_saves=True, lookup_timeout=2)
tuned = ['--override-generation-config={"attn_temperature_tuning": true}']
flags = {"a": tuned, "b": tuned if "control" in sys.argv else []}
servers = [Server(name, model, config, "--dtype=float32", *flags[name]) for name in flags]
with running(*servers) as (first, second):
    wrong, hits = 0, []
    for prompt in prompts:
        first.ask(prompt)
        tokens, cached, _ = second.ask(prompt, answer)
        wrong += tokens != second.ask(prompt, answer, cache_salt="fresh")[0]
        hits.append(cached)
    assert all(hits) or "control" not in sys.argv
    verdict(wrong > 0, f"{wrong} of {len(prompts)} answers differ from computed ones, after hits of {hits}")
