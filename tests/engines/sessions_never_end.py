"""The connector that goes to LMCache, whose server then never hears that a request has ended."""

from kvtarn.engines.lmcache_vllm import GuardedLMCacheConnector
from lmcache.integration.vllm.vllm_multi_process_adapter import LMCacheMPSchedulerAdapter

__all__ = ["GuardedLMCacheConnector"]

LMCacheMPSchedulerAdapter.end_session = lambda *_: None
