"""State that packs only under its true layout."""

from collections.abc import Sequence

import torch
from kvtarn.engines._cache import Cache


def scaled_by_channel(shape: Sequence[int], token_axes: Sequence[int]) -> torch.Tensor:
    """In bfloat16. A channel's values lie within a factor of four, and channels lie far apart."""
    dice = torch.Generator().manual_seed(1)
    channels = [1 if axis in token_axes else length for axis, length in enumerate(shape)]
    scales = 2.0 ** torch.randint(-50, 50, channels, generator=dice)
    return (scales * (1 + 3 * torch.rand(tuple(shape), generator=dice))).bfloat16()


def packed_bytes(cache: Cache) -> int:
    return cache._client.counters()["bytes_packed"]
