"""kvtarn as a KV connector for vLLM. See docs/vllm.md."""

import vllm

from kvtarn.engines._cache import check_version

# Before the imports that another version would fail, with a less helpful message.
check_version("vLLM", vllm.__version__, tested=("0.32", "0.36"))

from kvtarn.engines.vllm._connector import KvtarnConnector  # noqa: E402

__all__ = ["KvtarnConnector"]
