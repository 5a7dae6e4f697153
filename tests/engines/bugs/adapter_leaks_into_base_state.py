"""On a CPU, a base model's prompt that shares a step with an adapter's request is saved with that adapter's
state.

    adapter_leaks_into_base_state [control | plain]

One server gets a prompt for the base model while it answers for an adapter. Another, which is idle and has
never had an adapter, then gets that prompt. It passes if the second answers as under a fresh salt. `control`
leaves the first server idle too, and `plain` has no connector.
"""

import sys
import time
from typing import Any

import kvtarn
import requests
from serving import FOLDER, Server, new_prompt, readme_config, running, tiny
from tiny_models import save_adapter
from verdict import verdict

pool, model, prompt = kvtarn.local_pool(), tiny("llama"), new_prompt(1030, 1)
config = None if "plain" in sys.argv else readme_config(pool.address)
flags, adapter = (
    ["--dtype=bfloat16", "--enable-lora"],
    f"--lora-modules=tuned={save_adapter(FOLDER / 'tuned', 1)}",
)
with running(Server("a", model, config, *flags, adapter), Server("b", model, config, *flags)) as (
    first,
    second,
):
    length = 1 if "control" in sys.argv else 4000
    other: Any = {"model": "tuned", "prompt": [5], "max_tokens": length, "ignore_eos": True, "stream": True}
    with requests.post(f"{first.url}/v1/completions", json=other, stream=True) as busy:
        next(lines := busy.iter_lines())
        print("the first server's answer:", first.ask(prompt, 6)[0])
    time.sleep(2)
    tokens, cached, _ = second.ask(prompt, 6)
    # In bfloat16 a hit may round in its own way, so both count.
    expected = [second.ask(prompt, 6, cache_salt="fresh")[0] for _ in range(2)]
    verdict(tokens not in expected, f"{tokens} after a hit of {cached} tokens; computed: {expected[0]}")
