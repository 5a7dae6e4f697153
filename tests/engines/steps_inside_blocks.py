"""Lets vLLM 0.32 run a recurrent model on a CPU with no --block-size, which the connectors refuse.

Its steps then end inside blocks, as a GPU's may, so a test can see the false states being evicted.
"""


def install() -> None:
    from kvtarn.engines.vllm import _reuse

    _reuse._forgets_block_size = lambda config: False  # noqa: ARG005
