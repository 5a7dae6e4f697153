"""The connector that goes to LMCache, with the fault of failing_step.py."""

import failing_step  # noqa: F401
from kvtarn.engines.lmcache_vllm import GuardedLMCacheConnector

__all__ = ["GuardedLMCacheConnector"]
