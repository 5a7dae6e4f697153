"""Refuses, on import, a version of vLLM in which LMCache's own connector cannot be imported."""

import vllm

if vllm.__version__.startswith("0.36."):
    raise ImportError(
        f"kvtarn cannot run behind LMCache in vLLM {vllm.__version__}, which LMCache does not support. "
        "Install vLLM 0.32.0, or use kvtarn's own connector: see docs/vllm.md"
    )
