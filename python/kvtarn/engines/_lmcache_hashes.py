"""Has LMCache's server name each chunk that it loads or stores by the tokens that came with that call.

It keeps a request's hashes under the request's id, and would give them to any other with that id.
"""

import functools

from lmcache.v1.distributed.api import ObjectKey, ipc_key_to_object_keys
from lmcache.v1.multiprocess.custom_types import IPCCacheServerKey
from lmcache.v1.multiprocess.engine_context import MPCacheServerContext


@functools.cache
def hash_every_call() -> None:
    resolve = MPCacheServerContext.resolve_obj_keys

    @functools.wraps(resolve)
    def from_tokens(
        context: MPCacheServerContext, key: IPCCacheServerKey, object_group_ids: list[int]
    ) -> list[list[ObjectKey]]:
        resolve(context, key, object_group_ids)  # For its checks, and its record of the request.
        hashes = context.token_hasher.compute_packed_chunk_hashes(key.token_bytes, None, key.start, key.end)
        return ipc_key_to_object_keys(key, hashes, object_group_ids)

    MPCacheServerContext.resolve_obj_keys = from_tokens
