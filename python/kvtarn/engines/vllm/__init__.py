"""kvtarn as a KV connector for vLLM. See docs/vllm.md."""

import vllm

from kvtarn.engines._versions import check_version

# Before the imports that another version would fail, with a less helpful message.
check_version("vLLM", vllm.__version__)

from kvtarn.engines.vllm._connector import KvtarnConnector  # noqa: E402

__all__ = ["KvtarnConnector"]
