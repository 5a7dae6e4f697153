"""Adapters for inference engines: lmcache, sglang and vllm. Each engine loads its own by configuration."""
