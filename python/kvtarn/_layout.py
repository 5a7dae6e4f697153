"""How attention state lies in a buffer, so that the client can pack it."""

import operator
from dataclasses import KW_ONLY, dataclass

from kvtarn._native import MAX_OBJECT_BYTES

_VALUE_BYTES = 2


@dataclass(frozen=True, slots=True)
class Layout:
    """Says that each published buffer is an array of blocks x planes x block_tokens x row values.

    It is then packed without loss to 23/32 of its size. Buffers keep their raw size, and a reader needs no
    layout. What does not pack is stored as it is, so a wrong layout costs only the saving. docs/packing.md is
    the guide.

    Attributes:
        dtype: "bfloat16", the only type that packs.
        planes: The product of a block's axes before the tokens, such as layers and heads.
        block_tokens: The length of the axis of tokens.
        row: The product of the axes after the tokens, such as a head's size.
    """

    dtype: str
    _: KW_ONLY
    planes: int
    block_tokens: int
    row: int

    def __post_init__(self) -> None:
        if not isinstance(self.dtype, str):
            raise TypeError(f"a layout's dtype must be the str 'bfloat16', not {self.dtype!r}")
        if self.dtype != "bfloat16":
            raise ValueError(f"only 'bfloat16' packs, not {self.dtype!r}; for other types, give no layout")
        for name in ("planes", "block_tokens", "row"):
            object.__setattr__(self, name, _length(name, getattr(self, name)))
        if self.block_bytes > MAX_OBJECT_BYTES:
            raise ValueError(
                f"this layout's block has {self.block_bytes} bytes, and an object at most {MAX_OBJECT_BYTES}"
            )

    @property
    def block_bytes(self) -> int:
        """A buffer packs only if its size is a multiple of this."""
        return self.planes * self.block_tokens * self.row * _VALUE_BYTES


def dimensions_of(layout: Layout | None) -> tuple[int, int, int] | None:
    """As the native module takes a layout."""
    if layout is None:
        return None
    if not isinstance(layout, Layout):
        raise TypeError(f"layout must be a kvtarn.Layout or None, not {type(layout).__name__}")
    return layout.planes, layout.block_tokens, layout.row


def _length(name: str, value: int) -> int:
    if isinstance(value, bool) or not hasattr(value, "__index__"):
        raise TypeError(f"a layout's {name} must be a whole number, not {value!r}")
    if value < 1:
        raise ValueError(f"a layout's {name} must be at least 1, not {value}")
    return operator.index(value)
