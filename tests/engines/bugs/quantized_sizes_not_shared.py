"""Servers of a quantized model on one rank and on two share nothing.

    quantized_sizes_not_shared [control | dtype]

The server of one rank keeps its worker in the scheduler's process, as it does on a GPU. It passes if the
server of two ranks restores its prompt. `control` has the same model, not quantized. So has `dtype`, but its
files are in float32, which in vLLM 0.36 also keeps the two apart.
"""

import json
import subprocess
import sys
import time
from typing import Any

import kvtarn
import safetensors.torch
import tiny_models
import torch
from serving import FOLDER, Server, new_prompt, readme_config, running
from verdict import verdict
from vllm_server import AS_ON_A_GPU


def quantize(folder: Any) -> Any:
    """To 8-bit weights and activations, in the format of compressed-tensors."""
    weights = {
        name: one.clone() for name, one in safetensors.torch.load_file(folder / "model.safetensors").items()
    }
    for name in [name for name in weights if "_proj" in name]:
        weights[f"{name}_scale"] = scale = weights[name].abs().amax(1, keepdim=True) / 127
        weights[name] = (weights[name] / scale).round().to(torch.int8)
    safetensors.torch.save_file(weights, folder / "model.safetensors", {"format": "pt"})
    int8 = {"num_bits": 8, "type": "int", "symmetric": True}
    group = {
        "targets": ["Linear"],
        "weights": int8 | {"strategy": "channel", "dynamic": False},
        "input_activations": int8 | {"strategy": "token", "dynamic": True},
    }
    method = {
        "quant_method": "compressed-tensors",
        "format": "int-quantized",
        "ignore": ["lm_head"],
        "config_groups": {"group_0": group},
    }
    config = json.loads((folder / "config.json").read_text()) | {"quantization_config": method}
    (folder / "config.json").write_text(json.dumps(config))


pool, stored_as = kvtarn.local_pool(), torch.float32 if "dtype" in sys.argv else torch.bfloat16
model = tiny_models.save(tiny_models.build("llama").to(stored_as), FOLDER / "model")
if len(sys.argv) == 1:
    quantize(model)
config = readme_config(pool.address, always_load=True)
servers = [
    Server(f"ranks-{n}", model, config, "--dtype=bfloat16", f"--tensor-parallel-size={n}", **AS_ON_A_GPU)
    for n in (1, 2)
]
with running(*servers) as (one, two):
    one.ask(prompt := new_prompt(1030, 1))
    time.sleep(2)
    cached = two.ask(prompt)[1]
    subprocess.run([sys.executable, "-m", "kvtarn.engines", "diff", one.log, two.log])
    verdict(cached < 1024, f"{cached} of 1024 tokens were restored")
