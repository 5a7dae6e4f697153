"""vLLM's weight transfer by NCCL, with a file in place of the broadcast, which needs GPUs."""

from typing import Any

import safetensors.torch


def install() -> None:
    from vllm.distributed.weight_transfer.nccl_engine import NCCLWeightTransferEngine

    NCCLWeightTransferEngine.update_weights = _read_weights


def _read_weights(engine: Any, update_info: dict[str, str]) -> None:
    engine.model.load_weights(safetensors.torch.load_file(update_info["file"]).items())
