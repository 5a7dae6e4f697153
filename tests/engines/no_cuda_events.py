"""Lets vLLM's MooncakeStoreConnector run on a CPU, where a step has ended by the time that it is saved."""

import torch


class _Passed:
    def record(self, *_: object) -> None:
        pass

    def synchronize(self) -> None:
        pass


def install() -> None:
    from vllm.distributed.kv_transfer.kv_connector.v1.mooncake_store import worker  # noqa: F401

    torch.cuda.Event = _Passed
