"""A shared cache for LLM attention state.

    with kvtarn.local_pool() as pool:
        client = kvtarn.Client(pool.address)
        keys = kvtarn.group_keys(kvtarn.chunk_keys(token_ids))
        cached = client.restore(keys, buffers).count
        ...  # Compute the chunks from `cached` on.
        client.publish(keys[cached:], buffers[cached:], prefix=keys[:cached])

docs/python.md is the guide. The adapters for inference engines are in kvtarn.engines.
"""

from kvtarn._async_client import AsyncClient
from kvtarn._call import Call, Completions
from kvtarn._client import Client
from kvtarn._keys import chunk_keys, group_keys, namespace_for
from kvtarn._layout import Layout
from kvtarn._native import MAX_KEYS_PER_CALL, MAX_OBJECT_BYTES, Rejected
from kvtarn._native import VERSION as __version__
from kvtarn._pool import LocalPool, local_pool
from kvtarn._types import Buffer, Key, PutResult, ReadResult, RestoreReport, StopReason

__all__ = [
    "MAX_KEYS_PER_CALL",
    "MAX_OBJECT_BYTES",
    "AsyncClient",
    "Buffer",
    "Call",
    "Client",
    "Completions",
    "Key",
    "Layout",
    "LocalPool",
    "PutResult",
    "ReadResult",
    "Rejected",
    "RestoreReport",
    "StopReason",
    "__version__",
    "chunk_keys",
    "group_keys",
    "local_pool",
    "namespace_for",
]
