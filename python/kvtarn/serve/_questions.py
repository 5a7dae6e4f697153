"""What a request's body asks, within bounds."""

import dataclasses
import itertools
import json
from http import HTTPStatus
from typing import Any, NamedTuple

from kvtarn import MAX_KEYS_PER_CALL
from kvtarn.engines.keys import VllmKeys

_MOST_BRACKETS = 4096  # A request needs four. Each takes thirty times its size once it is parsed.
_MOST_HASHES = 16 * MAX_KEYS_PER_CALL
_MOST_HASH_BYTES = 64
_MOST_SUFFIX_BYTES = 256


class Refusal(Exception):
    def __init__(self, status: HTTPStatus, reason: str) -> None:
        super().__init__(reason)
        self.status = status


class Question(NamedTuple):
    namespace: str
    chunks: list[bytes]
    suffixes: list[bytes]  # A chunk has a key for each. The first stands for the rest in a probe.

    def keys(self, chunks: int) -> list[bytes]:
        every = (chunk + suffix for chunk in self.chunks[:chunks] for suffix in self.suffixes)
        return list(itertools.islice(every, MAX_KEYS_PER_CALL))


def _check(keys: VllmKeys, cache_salt: object) -> None:
    """Each of these would give keys that no server has, and look like a miss."""
    if keys.algorithm not in ("sha256", "sha256_cbor"):
        raise ValueError('algorithm must be "sha256" or "sha256_cbor"')
    if not 0 < keys.hash_tokens <= keys.chunk_tokens or keys.chunk_tokens % keys.hash_tokens:
        raise ValueError("hash_tokens must be positive, and chunk_tokens a multiple of it")
    if not isinstance(keys.suffixes, list) or not keys.suffixes:
        raise ValueError("suffixes must be a list of at least one")
    if not isinstance(cache_salt, str | None):
        raise TypeError("cache_salt must be a string")


def _about_prompt(keys: VllmKeys, tokens: object, cache_salt: Any) -> Question:
    if not isinstance(tokens, list) or not all(type(token) is int for token in tokens):
        raise TypeError("tokens must be a list of whole numbers")
    _check(keys, cache_salt)
    if len(tokens) // keys.chunk_tokens > MAX_KEYS_PER_CALL or len(tokens) // keys.hash_tokens > _MOST_HASHES:
        raise ValueError(f"a prompt has at most {MAX_KEYS_PER_CALL} chunks and {_MOST_HASHES} hashes")
    if len(keys.first_hash) > 2 * _MOST_HASH_BYTES:
        raise ValueError(f"first_hash has at most {_MOST_HASH_BYTES} bytes")
    if len(keys.suffixes) > MAX_KEYS_PER_CALL or max(map(len, keys.suffixes)) > 2 * _MOST_SUFFIX_BYTES:
        raise ValueError(f"give at most {MAX_KEYS_PER_CALL} suffixes, of at most {_MOST_SUFFIX_BYTES} bytes")
    chunks = dataclasses.replace(keys, suffixes=[""]).of_prompt(tokens, cache_salt)
    return Question(keys.namespace, [chunk for (chunk,) in chunks], list(map(bytes.fromhex, keys.suffixes)))


def parse(body: bytearray) -> Question:
    try:
        if body.count(b"[") + body.count(b"{") > _MOST_BRACKETS:
            raise ValueError("it has too many brackets")
        fields = json.loads(body)
        if isinstance(fields, dict) and fields.keys() == {"namespace", "keys"}:
            if not isinstance(fields["namespace"], str) or not isinstance(fields["keys"], list):
                raise TypeError("the namespace must be a string, and keys a list")
            if len(fields["keys"]) > MAX_KEYS_PER_CALL:
                raise ValueError(f"give at most {MAX_KEYS_PER_CALL} keys")
            return Question(fields["namespace"], list(map(bytes.fromhex, fields["keys"])), [b""])
        if isinstance(fields, dict) and fields.keys() - {"cache_salt"} == {"vllm", "tokens"}:
            return _about_prompt(VllmKeys(**fields["vllm"]), fields["tokens"], fields.get("cache_salt"))
    except (TypeError, ValueError, ArithmeticError, ImportError, RecursionError) as error:
        raise Refusal(HTTPStatus.BAD_REQUEST, f"cannot read the request: {error}") from None
    raise Refusal(HTTPStatus.BAD_REQUEST, 'give {"namespace", "keys"}, or {"vllm", "tokens"}')
