"""A decode server saves nothing of a request whose state came through NIXL.

    decoder_saves_no_answer

An answer completes its prompt's fourth chunk. It passes if the prefill server finds that at the next turn.
"""

from typing import Any

import kvtarn
import requests
from serving import Server, new_prompt, readme_config, running, tiny
from test_vllm_combined import combined, nixl
from verdict import verdict

pool, model = kvtarn.local_pool(), tiny("llama")
ours = readme_config(pool.address, always_load=True, wait_for_saves=True, lookup_timeout=2)


def server(role: str, port: int) -> Server:
    variables: dict[str, Any] = {"VLLM_NIXL_SIDE_CHANNEL_HOST": "127.0.0.1", "UCX_NET_DEVICES": "lo"}
    variables["VLLM_NIXL_SIDE_CHANNEL_PORT"] = str(port)
    return Server(role, model, combined(nixl(role), ours), "--dtype=float32", **variables)


with running(server("kv_producer", 5600), server("kv_consumer", 5700)) as (prefill, decode):
    prompt = new_prompt(1015, 1)
    request = {"prompt": prompt, "max_tokens": 1, "kv_transfer_params": {"do_remote_decode": True}}
    hand_off = requests.post(f"{prefill.url}/v1/completions", json=request).json()["kv_transfer_params"]
    answer, _, _ = decode.ask(prompt, 20, kv_transfer_params=hand_off)
    decode.ask(new_prompt(257, "is saved after the answer"))
    cached = prefill.ask(prompt + answer)[1]
    bypassed = decode.metric("kvtarn_lookups_total", "bypassed")
    verdict(cached < 1024 or bypassed, f"{cached} of 1024 tokens were restored; {bypassed} lookups bypassed")
