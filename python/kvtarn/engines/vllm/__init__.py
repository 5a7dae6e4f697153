"""kvtarn as a KV connector for vLLM. See docs/vllm.md."""

import vllm

from kvtarn.engines._cache import check_version
from kvtarn.engines._vllm_media import TESTED_VERSIONS

# Before the imports that another version would fail, with a less helpful message.
check_version("vLLM", vllm.__version__, tested=TESTED_VERSIONS)

from kvtarn.engines.vllm._connector import KvtarnConnector  # noqa: E402

__all__ = ["KvtarnConnector"]
