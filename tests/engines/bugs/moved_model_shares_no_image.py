"""vLLM servers that keep one model in different folders, as docs/engines.md allows, share no image's state.

    moved_model_shares_no_image [control]

Both have `"harmless": ["model"]` and one --served-model-name, and so one namespace. It passes if the second
restores every whole chunk of the first's prompts with images. In `control` both use one folder.
"""

import shutil
import sys
from typing import Any

import kvtarn
import requests
import tiny_models
from serving import FOLDER, Server, new_prompt, readme_config, running
from verdict import verdict
from vllm_server import about_image


def hit(server: Server, colour: str) -> Any:
    request: dict[str, Any] = {"messages": about_image(colour), "max_tokens": 1}
    reply = requests.post(f"{server.url}/v1/chat/completions", json=request)
    assert reply.ok, reply.text + server.log.read_text()[-4000:]
    return reply.json()["usage"]["prompt_tokens_details"]["cached_tokens"]


pool, model = kvtarn.local_pool(), tiny_models.save_llava(FOLDER / "llava")
models = {"a": model, "b": model if "control" in sys.argv else shutil.copytree(model, FOLDER / "copy")}
config = readme_config(
    pool.address, always_load=True, wait_for_saves=True, lookup_timeout=2, harmless=["model"]
)
flags = "--dtype=float32", "--served-model-name=llava"
with running(*(Server(name, models[name], config, *flags) for name in models)) as (first, second):
    assert first.namespace() == second.namespace()
    first.ask(prompt := new_prompt(1030, 1))
    assert second.ask(prompt)[1] == 1024
    hits = []
    for colour in ("red", "green", "blue"):
        hit(first, colour)
        hits.append(hit(second, colour))
    verdict(hits != [768] * 3, f"text is shared; images had hits of {hits} where 768 tokens were saved")
