"""A plug-in with which vLLM draws the same 32 bits for the id of every request."""


def install() -> None:
    from vllm.v1.engine import input_processor

    input_processor.random_uuid = lambda: "0" * 16
