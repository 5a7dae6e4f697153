"""On vLLM 0.32, an image that is sent with another gets the state of that image sent alone, which differs.

    image_count_changes_state [control]

H2OVL cuts a lone image into other tiles than one of several, under the same hash. One server is asked about
an image. Another, which has seen nothing, is asked about that image and a second. It passes if that answers
as it does under a fresh salt. In `control` the first server is given both images too.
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
import tokenizers
import torch
import transformers
from serving import FOLDER, Server, readme_config, running
from verdict import verdict

# As in the model's own repository.
CONFIGURATION = """from transformers import LlamaConfig, PretrainedConfig
class H2OVLChatConfig(PretrainedConfig):
    model_type = "h2ovl_chat"
    def __init__(self, vision_config=None, llm_config=None, **rest):
        super().__init__(**rest)
        self.vision_config = PretrainedConfig(**vision_config or {})
        self.llm_config = LlamaConfig(**llm_config or {})
"""


def save_h2ovl(folder: Path) -> Path:
    """Its vision tower has only embeddings. A tile is 256 tokens, as in the real model."""
    llama = tiny_models.build("llama", architectures=["LlamaForCausalLM"])
    weights = {f"language_model.{name}": weight for name, weight in llama.state_dict().items()}
    shapes: dict[str, tuple[int, ...]] = {"class_embedding": (1, 1, 64), "position_embedding": (1, 1025, 64)}
    shapes |= {"patch_embedding.weight": (64, 3, 2, 2), "patch_embedding.bias": (64,)}
    shapes = {f"vision_model.embeddings.{name}": shape for name, shape in shapes.items()}
    shapes |= {f"mlp1.{n}.bias": (256,) for n in "013"} | {f"mlp1.{n}.weight": (256, 256) for n in "13"}
    weights |= {name: torch.randn(shape) / 10 for name, shape in shapes.items()}
    folder.mkdir()
    safetensors.torch.save_file(weights | {"mlp1.0.weight": torch.ones(256)}, folder / "model.safetensors")
    config = {
        "architectures": ["H2OVLChatModel"],
        "model_type": "h2ovl_chat",
        "auto_map": {"AutoConfig": "configuration.H2OVLChatConfig"},
        "llm_config": llama.config.to_dict(),
        "vision_config": {"hidden_size": 64, "image_size": 64, "patch_size": 2, "num_hidden_layers": 0},
        **{"min_dynamic_patch": 1, "max_dynamic_patch": 6, "force_image_size": 64, "select_layer": -1},
        **{"dynamic_image_size": True, "use_thumbnail": True, "use_msac": True},
        **{"downsample_ratio": 0.5, "ps_version": "v2", "tie_word_embeddings": False},
    }
    (folder / "config.json").write_text(json.dumps(config))
    (folder / "configuration.py").write_text(CONFIGURATION)
    special = ["<image>", "<img>", "</img>", "<IMG_CONTEXT>"]
    names = [f"w{n}" for n in range(tiny_models.VOCABULARY - len(special))] + special
    words = tokenizers.Tokenizer(tokenizers.models.WordLevel({w: n for n, w in enumerate(names)}, "w0"))
    words.pre_tokenizer = tokenizers.pre_tokenizers.WhitespaceSplit()
    transformers.PreTrainedTokenizerFast(
        tokenizer_object=words, additional_special_tokens=special, chat_template="{{ messages[0].content }}"
    ).save_pretrained(folder)
    return folder


def image(seed: int) -> Any:
    noise = PIL.Image.frombytes("RGB", (48, 32), random.Random(seed).randbytes(48 * 32 * 3))
    noise.resize((192, 128)).save(png := io.BytesIO(), "PNG")
    url = "data:image/png;base64," + base64.b64encode(png.getvalue()).decode()
    return {"type": "image_url", "image_url": {"url": url}}


def see(server: Server, seeds: list[int], **options: Any) -> Any:
    content = [*map(image, seeds), {"type": "text", "text": "w5 w6 w7"}]
    request: dict[str, Any] = {"messages": [{"role": "user", "content": content}], "max_tokens": 6}
    request |= {"temperature": 0, "ignore_eos": True, "return_token_ids": True, **options}
    reply = requests.post(f"{server.url}/v1/chat/completions", json=request)
    assert reply.ok, reply.text + server.log.read_text()[-4000:]
    body = reply.json()
    return body["choices"][0]["token_ids"], body["usage"]["prompt_tokens_details"]["cached_tokens"]


pool, model = kvtarn.local_pool(), save_h2ovl(FOLDER / "h2ovl")
config = readme_config(pool.address, always_load=True, wait_for_saves=True, lookup_timeout=2)
flags = "--dtype=float32", "--trust-remote-code"
servers = [Server(name, model, config, *flags, HF_MODULES_CACHE=str(FOLDER / name)) for name in "ab"]
with running(*servers) as (first, second):
    wrong, hits = 0, []
    for pair in ([1, 2], [3, 4], [5, 6]):
        see(first, pair if "control" in sys.argv else pair[:1])
        tokens, cached = see(second, pair)
        wrong += tokens != see(second, pair, cache_salt="fresh")[0]
        hits.append(cached)
    assert all(hits) or "control" not in sys.argv
    verdict(wrong > 0, f"{wrong} of 3 answers differ from computed ones, after hits of {hits}")
