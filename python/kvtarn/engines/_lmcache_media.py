"""Makes LMCache's keys name the whole of each medium.

LMCache hashes tokens only, and puts 31 bits of a medium's identifier in place of each of its tokens. A chunk
that has only a few of those would share its key with other media. So the first tokens of the chunk in which a
medium begins are replaced too, by a hash of themselves and of the identifier. That chunk's state depends on
the medium anyway, so no hit is lost, and each later key covers this one.
"""

from collections import defaultdict
from collections.abc import Sequence
from typing import Any

from lmcache.integration.vllm.utils import mm_hash_to_token_values

_HASH_TOKENS = 8  # 248 bits.


def can_name_media(features: Sequence[Any], prompt_tokens: int, chunk_tokens: int) -> bool:
    """Whether each such chunk has room for the hash. An answer's tokens cannot be replaced."""
    starts = _by_chunk(features, chunk_tokens)
    return all(min(chunk_tokens, prompt_tokens - start) >= _HASH_TOKENS for start in starts)


def name_media(features: Sequence[Any], tokens: list[int], chunk_tokens: int) -> None:
    """Changes the prompt's `tokens`, which are those that LMCache will hash."""
    assert can_name_media(features, len(tokens), chunk_tokens)
    for start, media in _by_chunk(features, chunk_tokens).items():
        head = slice(start, start + _HASH_TOKENS)
        tokens[head] = mm_hash_to_token_values(ascii((tokens[head], media)), _HASH_TOKENS)


def _by_chunk(features: Sequence[Any], chunk_tokens: int) -> dict[int, list[tuple[int, str]]]:
    """The media that begin in each chunk, by that chunk's first token."""
    media = defaultdict(list)
    for feature in features:
        offset = int(feature.mm_position.offset)
        media[offset - offset % chunk_tokens].append((offset, feature.identifier))
    return media
