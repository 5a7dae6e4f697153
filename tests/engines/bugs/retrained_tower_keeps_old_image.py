"""A retrained LoRA adapter's keys get state from the old adapter's view of an image, and others restore it.

    retrained_tower_keeps_old_image [control | default]

The servers have --enable-tower-connector-lora, and `media.uuid` among `harmless`. No request has a uuid. The
first is asked about images, unloads the adapter, loads a retrained one under its name, and is asked again.
The second only ever has the retrained one. It passes if that answers as it does under a fresh salt. In
`control` the first has seen other images under the old adapter. `default` leaves `harmless` empty.
"""

import base64
import io
import json
import random
import sys
from pathlib import Path
from typing import Any

import kvtarn
import PIL.Image
import requests
import safetensors.torch
import tiny_models
import torch
from serving import FOLDER, Server, readme_config, running
from verdict import verdict


def save_adapter(folder: Path, seed: int) -> Path:
    torch.manual_seed(seed)
    weights = {}
    for name in ("multi_modal_projector.linear_2", "language_model.model.layers.0.self_attn.o_proj"):
        weights[f"base_model.model.{name}.lora_A.weight"] = torch.randn(8, 256) / 5
        weights[f"base_model.model.{name}.lora_B.weight"] = torch.randn(256, 8) / 5
    folder.mkdir()
    safetensors.torch.save_file(weights, folder / "adapter_model.safetensors")
    config = {"peft_type": "LORA", "r": 8, "lora_alpha": 8, "target_modules": ["linear_2", "o_proj"]}
    (folder / "adapter_config.json").write_text(json.dumps(config))
    return folder


def post(server: Server, path: str, **request: Any) -> Any:
    reply = requests.post(f"{server.url}/v1/{path}", json=request)
    assert reply.ok, reply.text + server.log.read_text()[-4000:]
    return reply


def see(server: Server, seed: int, **options: Any) -> Any:
    noise = PIL.Image.frombytes("RGB", (16, 16), random.Random(seed).randbytes(16 * 16 * 3))
    noise.resize((336, 336)).save(png := io.BytesIO(), "PNG")
    url = "data:image/png;base64," + base64.b64encode(png.getvalue()).decode()
    content = [{"type": "image_url", "image_url": {"url": url}}, {"type": "text", "text": "w5 w6 w7"}]
    options |= {"model": "tuned", "max_tokens": 6, "temperature": 0, "return_token_ids": True}
    body = post(server, "chat/completions", messages=[{"role": "user", "content": content}], **options).json()
    return body["choices"][0]["token_ids"], body["usage"]["prompt_tokens_details"]["cached_tokens"]


pool, model = kvtarn.local_pool(), tiny_models.save_llava(FOLDER / "llava")
# vLLM's LoRA kernels for CPUs need the tower to give as many tokens as it takes.
for file in model.glob("*config.json"):
    file.write_text(file.read_text().replace('strategy": "default"', 'strategy": "full"'))
old, new = save_adapter(FOLDER / "old", 1), save_adapter(FOLDER / "new", 2)
words = [] if "default" in sys.argv else ["media.uuid"]
config = readme_config(pool.address, always_load=True, wait_for_saves=True, lookup_timeout=2, harmless=words)
flags = "--dtype=float32", "--enable-lora", "--enable-tower-connector-lora"
servers = [Server(name, model, config, *flags, VLLM_ALLOW_RUNTIME_LORA_UPDATING="1") for name in "ab"]
with running(*servers) as (first, second):
    post(first, "load_lora_adapter", lora_name="tuned", lora_path=str(old))
    for seed in range(3):
        see(first, seed + 10 * ("control" in sys.argv))
    post(first, "unload_lora_adapter", lora_name="tuned")
    for server in servers:
        post(server, "load_lora_adapter", lora_name="tuned", lora_path=str(new))
    wrong, hits = 0, []
    for seed in range(3):
        see(first, seed)
        tokens, cached = see(second, seed)
        wrong += tokens != see(second, seed, cache_salt="fresh")[0]
        hits.append(cached)
    verdict(wrong > 0, f"{wrong} of 3 answers differ from computed ones, after hits of {hits}")
