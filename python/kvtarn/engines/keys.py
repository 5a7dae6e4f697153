"""The keys under which the adapters store a prompt, for a router. This module needs no engine."""

import dataclasses
import hashlib
import importlib
import json
import pickle
import re
from collections.abc import Sequence
from typing import Self

from kvtarn import group_keys

__all__ = ["VllmKeys"]

_LOGGED = "kvtarn: a prompt's keys follow from "


@dataclasses.dataclass(frozen=True)
class VllmKeys:
    """How the vLLM servers of one namespace name a prompt of text, under their first weights."""

    namespace: str
    chunk_tokens: int
    hash_tokens: int
    algorithm: str  # vLLM's --prefix-caching-hash-algo. "sha256_cbor" needs the package cbor2.
    first_hash: str  # In hex, as are the next.
    suffixes: list[str]

    @classmethod
    def from_log(cls, text: str) -> Self:
        """Reads the line that a server logs at its first request. Of several, it takes the last."""
        if not (lines := re.findall(re.escape(_LOGGED) + r"(\{.*\})", text)):
            raise ValueError(f"the log has no line {_LOGGED + '...'!r}")
        return cls(**json.loads(lines[-1]))

    def log_line(self) -> str:
        return _LOGGED + json.dumps(dataclasses.asdict(self))

    def of_prompt(self, tokens: Sequence[int], cache_salt: str | None = None) -> list[list[bytes]]:
        """For each whole chunk, the keys of the objects that every hit needs. One can stand for the rest.

        The windows and recurrent states of a hybrid model, which only a hit's end needs, are left out.
        """
        step = self.chunk_tokens // self.hash_tokens
        chunks = group_keys(self.block_hashes(tokens, cache_salt)[step - 1 :: step])
        return [[chunk + bytes.fromhex(suffix) for suffix in self.suffixes] for chunk in chunks]

    def block_hashes(self, tokens: Sequence[int], cache_salt: str | None = None) -> list[bytes]:
        """vLLM's own. A server logs its line only if its hashes of a sample agree with these."""
        hashes = [bytes.fromhex(self.first_hash)]
        extra = (("cache_salt", cache_salt),) if cache_salt else None
        for end in range(self.hash_tokens, len(tokens) + 1, self.hash_tokens):
            block = hashes[-1], tuple(map(int, tokens[end - self.hash_tokens : end])), extra
            hashes.append(hashlib.sha256(self._encode(block)).digest())
            extra = None
        return hashes[1:]

    def _encode(self, block: object) -> bytes:
        if self.algorithm == "sha256_cbor":
            return bytes(importlib.import_module("cbor2").dumps(block, canonical=True))
        return pickle.dumps(block, protocol=5)
