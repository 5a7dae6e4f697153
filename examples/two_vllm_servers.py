#!/usr/bin/env python3
"""Starts a pool and two vLLM servers. The first computes a prompt, and the second restores it from the pool.

./dev test engines example                  # Installs vLLM's build for CPUs, and uses a small random model.
python examples/two_vllm_servers.py MODEL   # Where vLLM and kvtarn are installed. Other flags go to vLLM.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import kvtarn
import requests
import torch
from restore_prefix import small_llama


def start_server(stack: contextlib.ExitStack, log: Path, flags: list[str]) -> str:
    with socket.create_server(("127.0.0.1", 0)) as unused:
        port = unused.getsockname()[1]
    command = [
        sys.executable,
        "-m",
        "vllm.entrypoints.openai.api_server",
        "--host=127.0.0.1",
        f"--port={port}",
    ]
    environment = {"VLLM_CPU_OMP_THREADS_BIND": "nobind", "OMP_NUM_THREADS": "2"} | dict(os.environ)
    output = stack.enter_context(log.open("w"))
    server = subprocess.Popen(
        command + flags, env=environment, stdout=output, stderr=output, start_new_session=True
    )

    @stack.callback
    def stop() -> None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(server.pid, signal.SIGKILL)

    url = f"http://127.0.0.1:{port}"
    while server.poll() is None:
        with contextlib.suppress(requests.ConnectionError):
            if requests.get(f"{url}/health").ok:
                return url
        time.sleep(0.5)
    sys.exit(f"vLLM did not start:\n{log.read_text()[-4000:]}")


def first_token(url: str, prompt: list[int]) -> tuple[int, int, float]:
    """The token, how many of the prompt's tokens were not computed, and the seconds that it took."""
    request = {"prompt": prompt, "max_tokens": 1, "temperature": 0, "return_token_ids": True}
    reply = requests.post(f"{url}/v1/completions", json=request)
    reply.raise_for_status()
    cached = reply.json()["usage"]["prompt_tokens_details"]["cached_tokens"]
    return reply.json()["choices"][0]["token_ids"][0], cached, reply.elapsed.total_seconds()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("model", nargs="?", help="a model's name or folder")
    parser.add_argument("--tokens", type=int, default=4100, help="the length of the prompt")
    options, flags = parser.parse_known_args()

    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        if options.model is None:
            small_llama().save_pretrained(folder / "small-llama")
            flags += ["--skip-tokenizer-init", "--dtype=float32"]
        pool = stack.enter_context(kvtarn.local_pool(memory="2GiB"))
        connector = {
            "kv_connector": "KvtarnConnector",
            "kv_connector_module_path": "kvtarn.engines.vllm",
            "kv_role": "kv_both",
            "kv_load_failure_policy": "recompute",
            # So that the second server can be asked the moment that the first has answered.
            "kv_connector_extra_config": {
                "address": pool.address,
                "revision": "example",
                "wait_for_saves": True,
            },
        }
        room = (
            "--gpu-memory-utilization=0.4"
            if torch.cuda.is_available()
            else f"--kv-cache-memory-bytes={1 << 30}"
        )
        flags = [
            f"--model={options.model or folder / 'small-llama'}",
            f"--kv-transfer-config={json.dumps(connector)}",
            f"--max-model-len={options.tokens + 1}",
            "--enable-prompt-tokens-details",
            "--enforce-eager",
            room,
            *flags,
        ]
        print("Starting two vLLM servers, which takes a minute or so.", flush=True)
        servers = {name: start_server(stack, folder / name, flags) for name in ("cold", "restored")}
        prompt = random.Random(0).choices(range(1000), k=options.tokens)
        for name, url in servers.items():
            first_token(url, prompt[-100:])  # Warms the server up.
            token, cached, seconds = first_token(url, prompt)
            print(
                f"{name:>8}: {cached:>5} of {options.tokens} tokens came from the pool; "
                f"first token {token} after {seconds * 1000:.0f} ms"
            )


if __name__ == "__main__":
    main()
