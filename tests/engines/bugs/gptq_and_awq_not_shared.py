"""Two identical vLLM servers of a GPTQ or AWQ model share nothing.

    gptq_and_awq_not_shared [awq] [control]

vLLM lists the quantized layers in the order of a set of strings, which differs in each process. It passes if
the second server restores the first's prompt. `control` gives both the same PYTHONHASHSEED.
"""

import json
import subprocess
import sys
from pathlib import Path

import kvtarn
import safetensors.torch
import tiny_models
import torch
from serving import FOLDER, Server, new_prompt, readme_config, running
from verdict import verdict


def quantize(folder: Path, *, awq: bool) -> None:
    """Random 4-bit weights, laid out and described as by AutoGPTQ or AutoAWQ."""
    file = folder / "model.safetensors"
    weights = {name: one.clone() for name, one in safetensors.torch.load_file(file).items()}
    for name in [name.removesuffix("weight") for name in weights if "_proj" in name]:
        outputs, inputs = weights.pop(f"{name}weight").shape
        shape = (inputs, outputs // 8) if awq else (inputs // 8, outputs)
        weights[f"{name}qweight"] = torch.randint(-(2**31), 2**31 - 1, shape, dtype=torch.int32)
        weights[f"{name}qzeros"] = torch.full((inputs // 128, outputs // 8), 0x77777777, dtype=torch.int32)
        weights[f"{name}scales"] = torch.full((inputs // 128, outputs), 0.02, dtype=torch.float16)
        if not awq:
            weights[f"{name}g_idx"] = torch.arange(inputs, dtype=torch.int32) // 128
    safetensors.torch.save_file(weights, file, {"format": "pt"})
    as_awq = {"quant_method": "awq", "version": "gemm", "zero_point": True, "modules_to_not_convert": None}
    as_gptq = {"quant_method": "gptq", "desc_act": False, "sym": True}
    method = {"bits": 4, "group_size": 128, **(as_awq if awq else as_gptq)}
    config = json.loads((folder / "config.json").read_text()) | {"quantization_config": method}
    (folder / "config.json").write_text(json.dumps(config))


pool = kvtarn.local_pool()
model = tiny_models.save(tiny_models.build("llama").to(torch.bfloat16), FOLDER / "model")
quantize(model, awq="awq" in sys.argv)
config = readme_config(pool.address, always_load=True, wait_for_saves=True, lookup_timeout=2)
variables = {"PYTHONHASHSEED": "0"} if "control" in sys.argv else {}
servers = [Server(name, model, config, "--dtype=bfloat16", **variables) for name in "ab"]
with running(*servers) as (first, second):
    first.ask(prompt := new_prompt(1030, 1))
    cached = second.ask(prompt)[1]
    subprocess.run([sys.executable, "-m", "kvtarn.engines", "diff", first.log, second.log])
    verdict(cached < 1024, f"{cached} of 1024 tokens were restored")
