"""A queued request whose load has ended keeps that state when its adapter is replaced, though it has run no
step.

    VLLM=newest ... loaded_request_keeps_old_adapter [control | plain]

The batch is full, and with --max-num-inflight-kv-loads a request loads its prompt while it waits. Its adapter
is then replaced in place, from a new folder. It passes if the request gets the answer of the old adapter or
of the new. `control` leaves out that flag, and `plain` has no connector.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import kvtarn
import requests
from serving import FOLDER, Server, new_prompt, readme_config, running, tiny
from tiny_models import save_adapter
from verdict import verdict

pool, prompt = kvtarn.local_pool(), new_prompt(1030, 1)
first, second = (save_adapter(FOLDER / f"version-{n}", seed=n) for n in (1, 2))
flags = ["--dtype=bfloat16", "--enable-lora", f"--lora-modules=tuned={first}", "--max-num-seqs=1"]
flags += ["--max-num-inflight-kv-loads=4"] if len(sys.argv) == 1 else []
config = None if "plain" in sys.argv else readme_config(pool.address)
with running(Server("a", tiny("llama"), config, *flags, VLLM_ALLOW_RUNTIME_LORA_UPDATING="1")) as (server,):

    def ask(**options: Any) -> Any:
        return server.ask(prompt, 6, model="tuned", **options)[:2]

    old = [ask()[0] for _ in range(2)]  # In bfloat16 a hit may round in its own way, so both count.
    time.sleep(2)
    server.forget()
    long: Any = {"prompt": [5], "max_tokens": 4000, "temperature": 0, "ignore_eos": True, "stream": True}
    with requests.post(f"{server.url}/v1/completions", json=long, stream=True) as busy:
        next(lines := busy.iter_lines())
        queued = ThreadPoolExecutor().submit(ask)
        time.sleep(2)
        again: Any = {"lora_name": "tuned", "lora_path": str(second), "load_inplace": True}
        requests.post(f"{server.url}/v1/load_lora_adapter", json=again).raise_for_status()
        assert not queued.done()
    tokens, cached = queued.result()
    new = [ask(cache_salt="fresh")[0] for _ in range(2)]
    verdict(
        tokens not in old + new,
        f"{tokens} after a hit of {cached} tokens; old adapter: {old[0]}; new: {new[0]}",
    )
