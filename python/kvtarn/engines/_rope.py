"""The kinds of RoPE whose frequencies depend on a length. The rule:

    A token's frequencies must follow from the namespace, and never from what is computed beside it.

An engine may take that length from its settings, as it builds the model. The namespace must then have it. Or
it may take the longest sequence of each batch. No key can name that, so such a server must stay within the
length at which the frequencies first change. Each adapter says which kinds follow the batch in its engine.
"""

from collections.abc import Callable, Iterator, Mapping
from typing import Any, Literal

Kind = Literal["LongRoPE", "dynamic RoPE", "PhiMoE's scale"]


def scalings(config: Mapping[str, Any]) -> Iterator[tuple[Kind, int]]:
    """Each such kind in a model's configuration, with the length beyond which its frequencies change."""
    parameters = config.get("rope_parameters") or config.get("rope_scaling") or {}
    # A model may have parameters for each kind of layer.
    for rope in (parameters, *(inner for inner in parameters.values() if isinstance(inner, Mapping))):
        kind = rope.get("rope_type") or rope.get("type") or ""
        limits = [place.get("original_max_position_embeddings") for place in (rope, config)]
        original = min(filter(None, limits), default=0)
        if rope.get("short_mscale") != rope.get("long_mscale"):  # Beside any kind of RoPE.
            yield "PhiMoE's scale", original
        if kind in ("longrope", "su"):
            yield "LongRoPE", original
        elif "dynamic" in kind:
            yield "dynamic RoPE", config.get("max_position_embeddings", 0)
    for part in config.values():
        if isinstance(part, Mapping):
            yield from scalings(part)


def refusal(
    config: Mapping[str, Any], follows_batch: Callable[[Kind], bool], flag: str, length: int
) -> str | None:
    """Why a server breaks the rule, if it does. `flag` sets `length`, that of its longest sequence."""
    passed = [limit for kind, limit in scalings(config) if length > limit and follows_batch(kind)]
    if not passed:
        return None
    return (
        f"scales RoPE by the longest sequence in each batch, once that passes {min(passed)} tokens. "
        f"Add {flag} {min(passed)}"
    )
