"""What the scheduler and the workers tell each other."""

from dataclasses import dataclass

from vllm.distributed.kv_transfer.kv_connector.v1.base import (
    KVConnectorHandshakeMetadata,
    KVConnectorMetadata,
)


@dataclass(frozen=True)
class Geometry:
    """A chunk is a whole number of vLLM's blocks. Each worker stores its part of a chunk as one object."""

    block_tokens: int
    chunk_blocks: int
    hash_tokens: int  # How many tokens each of a request's block hashes adds.

    @property
    def chunk_tokens(self) -> int:
        return self.block_tokens * self.chunk_blocks


@dataclass
class WorkerTag(KVConnectorHandshakeMetadata):
    """Names a worker's part of the state. A key is a chunk's hash and then this."""

    tag: bytes
    facts: dict[str, str]


@dataclass
class Chunk:
    hash: bytes
    blocks: list[int]
    # Which of the chunk's blocks comes first in `blocks`. A load may want only part of a chunk.
    offset: int = 0


@dataclass
class Plan(KVConnectorMetadata):
    """The transfers to start in one step: for each request, its chunks in prompt order."""

    namespace: str
    loads: dict[str, list[Chunk]]
    saves: list[list[Chunk]]
