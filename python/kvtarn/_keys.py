"""Names for attention state. Processes share an object only if they derive the same namespace and key."""

import hashlib
import json
import re
import struct
from collections.abc import Iterable, Sequence

from kvtarn import _native
from kvtarn._types import Key

# The grouped keys of one group begin with the same so many bytes.
GROUP_HEAD_BYTES = 24


def chunk_keys(tokens: Sequence[int], chunk_tokens: int = 256, *, salt: str | bytes = b"") -> list[bytes]:
    """One key for each whole chunk of a prompt. Tokens after the last whole chunk get none.

    A chunk's state depends on every token before it, so each key is the SHA-256 of the key before it and
    the chunk's token ids. Prompts share keys exactly as far as they share a prefix, on any machine.

    Args:
        tokens: Token ids: a list, or a one-dimensional array or tensor.
        salt: Whatever else decides this prompt's state, or who may share it: an adapter, an image, a user.
    """
    if chunk_tokens < 1:
        raise ValueError("chunk_tokens must be at least 1")
    ids = tokens.tolist() if hasattr(tokens, "tolist") else tokens
    if len(ids) > 0 and not hasattr(ids[0], "__index__"):
        raise TypeError("tokens must be a flat sequence of integers")
    chunk = struct.Struct(f"<{chunk_tokens}q")
    key = hashlib.sha256(
        b"kvtarn chunk keys 1:" + (salt.encode() if isinstance(salt, str) else salt)
    ).digest()
    keys = []
    for end in range(chunk_tokens, len(ids) + 1, chunk_tokens):
        key = hashlib.sha256(key + chunk.pack(*ids[end - chunk_tokens : end])).digest()
        keys.append(key)
    return keys


def group_keys(keys: Iterable[Key]) -> list[bytes]:
    """As many keys, of which neighbours share a metadata server, so that a call needs fewer messages.

    A prefix of the input gives a prefix of the output. A grouped key is the plain key behind 24 more bytes,
    and names another object than the plain key does. Every call takes grouped keys, singly too. Bytes that
    are appended to one give another key of the same group.

    Args:
        keys: A prompt's chained keys, from its first.
    """
    return _native.group_keys(keys)


def namespace_for(
    model: str,
    *,
    revision: str,
    dtype: object,
    layout: str,
    rank: int = 0,
    world_size: int = 1,
    tenant: str = "default",
    **more: object,
) -> str:
    """A namespace that changes with everything that changes the bytes of a key.

    It reads like "chat/Llama-3.1-8B/bfloat16/0of2/3f9c...": the start is for people, and the end is a hash
    of all the arguments but the tenant.

    Args:
        revision: Which weights, such as a commit of the model's repository.
        dtype: The type of the stored state, as a name or as NumPy's or PyTorch's dtype.
        layout: How an object's bytes are arranged.
        rank: Which part of the state this process holds, out of `world_size`.
        tenant: The namespace's first part. A token or a quota for "TENANT/*" covers it.
        more: Anything else that matters, such as quantization. Values must be JSON-serializable.
    """
    dtype_name = getattr(dtype, "__name__", str(dtype)).removeprefix("torch.")
    facts = json.dumps([model, revision, dtype_name, layout, rank, world_size, more], sort_keys=True)
    digest = hashlib.sha256(facts.encode()).hexdigest()[:32]
    check_tenant(tenant)
    return "/".join([tenant, readable(model), readable(dtype_name), f"{rank}of{world_size}", digest])


def check_tenant(tenant: str) -> None:
    """A tenant's name is never tidied up, since two tenants could then become one."""
    if not isinstance(tenant, str) or not re.fullmatch(r"[A-Za-z0-9._-]{1,64}", tenant):
        raise ValueError(f"kvtarn: a tenant is 1 to 64 letters, digits, '.', '_' or '-', not {tenant!r}")


def readable(name: str) -> str:
    """The end of a name or a path, fit to be one part of a namespace."""
    return re.sub(r"[^A-Za-z0-9._-]", "_", name.rstrip("/").rpartition("/")[2][:48])
