"""A conversation with LLaVA-NeXT loses its whole hit when a later turn brings an image of another shape.

    padding_renames_image [control]

The processor pads an image's tiles to those of the largest in the request. The model drops that padding, but
the image's name hashes it. It passes if a second server restores the first turn's whole chunks, and answers
as it does under a fresh salt. In `control` both images have one shape.
"""

import base64
import io
import json
import sys
from pathlib import Path
from typing import Any

import kvtarn
import PIL.Image
import requests
import safetensors.torch
import tiny_models
import torch
import transformers
from serving import FOLDER, Server, readme_config, running
from verdict import verdict


def save_llava_next(folder: Path) -> Path:
    old = transformers.AutoProcessor.from_pretrained(tiny_models.save_llava(folder))
    file, grids = folder / "model.safetensors", [[336, 672], [672, 672]]
    weights = {name: one.clone() for name, one in safetensors.torch.load_file(file).items()}
    safetensors.torch.save_file(weights | {"image_newline": torch.randn(256)}, file, {"format": "pt"})
    config = json.loads((folder / "config.json").read_text()) | {"image_grid_pinpoints": grids}
    config |= {"model_type": "llava_next", "architectures": ["LlavaNextForConditionalGeneration"]}
    config["text_config"]["max_position_embeddings"] = 8192
    (folder / "config.json").write_text(json.dumps(config))
    transformers.LlavaNextProcessor(
        transformers.LlavaNextImageProcessor(
            size={"shortest_edge": 336}, crop_size={"height": 336, "width": 336}, image_grid_pinpoints=grids
        ),
        old.tokenizer,
        patch_size=14,
        vision_feature_select_strategy="default",
        num_additional_image_tokens=1,
        chat_template=old.chat_template,
    ).save_pretrained(folder)
    return folder


def turn(colour: str, height: int) -> dict[str, Any]:
    PIL.Image.new("RGB", (640, height), colour).save(png := io.BytesIO(), "PNG")
    url = "data:image/png;base64," + base64.b64encode(png.getvalue()).decode()
    image = {"type": "image_url", "image_url": {"url": url}}
    return {"role": "user", "content": [image, {"type": "text", "text": "w5 w6 w7"}]}


def chat(server: Server, turns: list[dict[str, Any]], **options: Any) -> Any:
    request = {"messages": turns, "max_tokens": 6, "temperature": 0, "return_token_ids": True, **options}
    reply = requests.post(f"{server.url}/v1/chat/completions", json=request)
    assert reply.ok, reply.text + server.log.read_text()[-4000:]
    tokens, usage = reply.json()["choices"][0]["token_ids"], reply.json()["usage"]
    return tokens, usage["prompt_tokens_details"]["cached_tokens"], usage["prompt_tokens"]


pool, model = kvtarn.local_pool(), save_llava_next(FOLDER / "model")
config = readme_config(pool.address, always_load=True, wait_for_saves=True, lookup_timeout=2)
with running(*(Server(name, model, config, "--dtype=float32") for name in "ab")) as (first, second):
    saved, hits = [], []
    for one, other in (("red", "green"), ("blue", "pink"), ("navy", "gold")):
        turns = [turn(one, 300), turn(other, 300 if "control" in sys.argv else 480)]
        saved.append(chat(first, turns[:1])[2] // 256 * 256)
        tokens, cached, _ = chat(second, turns)
        assert tokens == chat(second, turns, cache_salt="fresh")[0]
        hits.append(cached)
    verdict(hits != saved, f"hits of {hits}, where {saved} were saved")
