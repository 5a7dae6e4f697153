"""A vLLM server with --mm-processor-cache-gb=0 shares no image's state with the rest of its namespace.

    media_cache_off_shares_nothing [control]

One server is asked about images, and then another, which keeps no processed media. harmless.txt lists that
setting. It passes if the second restores every whole chunk. In `control` its cache is only smaller.
"""

import sys
from typing import Any

import kvtarn
import requests
import tiny_models
from serving import FOLDER, Server, readme_config, running
from verdict import verdict
from vllm_server import about_image


def hit(server: Server, colour: str) -> Any:
    request: dict[str, Any] = {"messages": about_image(colour), "max_tokens": 1}
    reply = requests.post(f"{server.url}/v1/chat/completions", json=request)
    assert reply.ok, reply.text + server.log.read_text()[-4000:]
    return reply.json()["usage"]["prompt_tokens_details"]["cached_tokens"]


pool, model = kvtarn.local_pool(), tiny_models.save_llava(FOLDER / "llava")
config = readme_config(pool.address, always_load=True, wait_for_saves=True, lookup_timeout=2)
flags = {"a": [], "b": [f"--mm-processor-cache-gb={int('control' in sys.argv)}"]}
servers = [Server(name, model, config, "--dtype=float32", *flags[name]) for name in flags]
with running(*servers) as (first, second):
    assert first.namespace() == second.namespace()
    hits = []
    for colour in ("red", "green", "blue"):
        hit(first, colour)
        hits.append(hit(second, colour))
    verdict(hits != [768] * 3, f"in one namespace, hits of {hits} where 768 tokens were saved each time")
