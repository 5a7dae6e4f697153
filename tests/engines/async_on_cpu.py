"""Lets a server on a CPU keep --async-scheduling, which is the default on a GPU.

The scheduler then plans each step before it knows the tokens of the last one.
"""

from typing import Any


def install() -> None:
    from vllm.platforms.cpu import CpuPlatform

    update = CpuPlatform.check_and_update_config

    def update_all_else(config: Any) -> None:
        wanted = config.scheduler_config.async_scheduling
        update(config)
        config.scheduler_config.async_scheduling = wanted

    CpuPlatform.check_and_update_config = staticmethod(update_all_else)
